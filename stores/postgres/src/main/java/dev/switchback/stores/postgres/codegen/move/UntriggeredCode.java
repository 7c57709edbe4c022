package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.record.RecordCode;

/** Fills in move_untriggered.sql, which judges a commit of the port that has passed our triggers. */
public record UntriggeredCode(Blueprint blueprint, RecordCode records) {
    public String functions() {
        return blueprint
                .template()
                .with("pinned", records.form().pinned(blueprint.template()))
                .with("batchSize", KeyBatches.SIZE)
                .render("move/move_untriggered#functions");
    }
}
