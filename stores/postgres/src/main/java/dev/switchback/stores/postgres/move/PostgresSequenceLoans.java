package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.SequenceLoans;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;

/** Calls the functions of move_loans.sql. */
record PostgresSequenceLoans(DatasetShard datasetShard, DatasetShard peer, boolean isOld) implements SequenceLoans {
    private static final String NONE = "{}";

    @Override
    public Places giveUp(Epoch handoff) {
        return new Places(call(isOld ? "lend_sequences(?)" : "give_back_sequences(?)", handoff.value()));
    }

    @Override
    public void takeUp(Epoch handoff, Places places) {
        if (places.text().equals(NONE)) {
            return;
        }
        if (isOld) {
            learnRaisedBlocks();
            call("take_back_sequences(?, ?)", handoff.value(), places.text());
        } else {
            call("note_loans(?, ?)", handoff.value(), places.text());
            call("borrow_sequences(?)", handoff.value());
        }
    }

    void learnRaisedBlocks() {
        String table = peer.names().move() + ".raised_blocks";
        String raised;
        try (Session session = peer.server().foreground()) {
            raised = session.hasRelation(table)
                    ? session.texts("SELECT ARRAY(SELECT r FROM " + table + " r)::text")
                            .getFirst()
                    : NONE;
        }
        if (!raised.equals(NONE)) {
            call("raise_blocks(?::" + table + "[])", raised);
        }
    }

    /** An earlier release has some of the functions only for a whole database, and any step may be left out. */
    private String call(String function, Object... parameters) {
        String call = datasetShard.names().code() + "." + function;
        try (Session session = datasetShard.server().foreground()) {
            return session.isTrue("SELECT to_regproc(split_part(?, '(', 1)) IS NOT NULL", call)
                    ? session.texts("SELECT " + call, parameters).getFirst()
                    : NONE;
        }
    }
}
