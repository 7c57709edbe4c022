package dev.switchback.stores.postgres.move;

import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.BlockFit;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Runs low_blocks.sql, for the groups whose sequences 0.5 bounded by an unrelated table's key. */
record LowBlocks(Names names, Server old, Server next) {
    /** Safe to repeat after a failure, though the ids then jump further. */
    void raiseIfNeedless(MoveSchema.Sequence sequence) {
        Long start = sequence.start();
        if (start == null) {
            return;
        }
        SqlTemplate values = new Skips(names)
                .template()
                .with("name", sequence.name())
                .with("literal", Sql.literal(sequence.name()))
                .with("start", start);
        String lastGiven = values.fill("SELECT coalesce(pg_sequence_last_value(${literal}), 0)");
        long held;
        try (Session session = old.background()) {
            if (!session.isTrue(values.render("move/low_blocks#is_tight"))) {
                return;
            }
            session.begin("").execute("SET LOCAL search_path = ''");
            held = SequenceState.heldInAGroup(session, sequence.name(), start);
        }
        try (Session session = next.background()) {
            long ownMax = session.number(values.render("move/low_blocks#own_max"));
            long limit = Math.min(held, ownMax);
            if (limit <= sequence.limit()) {
                return;
            }
            long top = Math.max(session.number(lastGiven), start);
            long raised = top + SequenceBlock.gap(top, limit);
            if (!fitsTheRules(sequence, top, raised)) {
                return;
            }
            values = values.with("ownMax", ownMax);
            session.begin("").execute(values.render("move/low_blocks#hold"));
            long given = session.number(lastGiven);
            raised = Math.max(raised, given + 1);
            values = values.with("given", given).with("raised", raised).with("cap", raised - 1);
            session.commit(values.fill("SELECT setval(${literal}, ${raised});"));
        }
        try (Session session = old.background()) {
            session.begin("").commit(values.render("move/low_blocks#raise_cap"));
        }
    }

    /** The old store has all of them, and is given each value. */
    private boolean fitsTheRules(MoveSchema.Sequence sequence, long present, long raised) {
        try (Session session = old.background()) {
            session.begin("").execute("SET LOCAL search_path = ''");
            return new BlockFit(session)
                    .obstacles(SequenceState.Holder.fedBy(session, sequence.name()), present, List.of(raised))
                    .isEmpty();
        }
    }
}
