package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.record.RecordCode;

/** Fills in move_untriggered.sql, which judges a commit of the port that has passed our triggers. */
public record UntriggeredCode(Blueprint blueprint, RecordCode records) {
    /** The new store keeps a few hundred misfits a second. */
    private static final int MOST_ARRIVING_ROWS = 500;

    public String functions() {
        return blueprint
                .template()
                .with("pinned", records.form().pinned(blueprint.template()))
                .with("wasAlwaysCaptured", AttachedPartitions.wasAlwaysCaptured(blueprint.template()))
                .with("mostArriving", MOST_ARRIVING_ROWS)
                .with("batchSize", KeyBatches.SIZE)
                .render("move/move_untriggered#functions");
    }
}
