package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The functions that keep a move's two stores from giving out one number twice. */
record SequenceCode(Blueprint blueprint, Move move) {
    /** How many values a ceiling is at least ahead: as many as PostgreSQL logs ahead, and skips after a crash. */
    private static final int MARGIN = 32;

    String functions() {
        Names names = blueprint.keys().names();
        List<MoveSchema.Sequence> all = move.transplant().sequences();
        SqlTemplate values = new Skips(names)
                .addTo(blueprint.template())
                .with("blockStarts", "ARRAY[" + Sql.list(all, each -> String.valueOf(each.start())) + "]::bigint[]")
                .with("sequenceLimits", "ARRAY[" + Sql.list(all, each -> String.valueOf(each.limit())) + "]::bigint[]")
                .with(
                        "handed",
                        Sql.textArray(all.stream()
                                .filter(each -> !each.hasABlock())
                                .map(MoveSchema.Sequence::name)
                                .toList()))
                .with(
                        "convertsLoans",
                        blueprint.isOfAGroup() && all.stream().anyMatch(each -> each.changesHands() == null))
                .with("movesWhole", WholeDatabase.isHeldBy(blueprint.old().layout()))
                .with("mayStay", SequenceState.mayStay(blueprint.tableNames()))
                .with("round", Sql.literal(names.move() + ".round"))
                .with("putBackAt", Sql.literal(names.move() + ".put_back_at"))
                .with("margin", MARGIN)
                .with("epochsInAnEra", Epoch.IN_AN_ERA);
        return Sql.lines(
                List.of("sequences", "blocks", "handed", "ceilings"),
                file -> values.render("move/move_" + file + "#functions"));
    }
}
