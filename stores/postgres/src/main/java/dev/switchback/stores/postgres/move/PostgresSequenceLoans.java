package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.SequenceLoans;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Calls the functions of move_loans.sql and move_blocks.sql. */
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

    void tend(int link, Standing own, Standing ofOld) {
        SqlTemplate template = datasetShard.names().template();
        String near = ask(
                datasetShard,
                template.render("move/move_blocks#hear_and_tend"),
                link,
                own.peerSequences(),
                ofOld.sequences());
        String shared = near.equals(NONE) ? NONE : ask(peer, template.render("move/move_blocks#still_drawn"), near);
        if (!shared.equals(NONE)) {
            call("return_to_blocks(?::text[])", shared);
        }
    }

    /** An earlier release's functions name none. */
    private static String ask(DatasetShard store, String query, Object... parameters) {
        try (Session session = store.server().background()) {
            return session.isTrue(
                            "SELECT to_regproc(?) IS NOT NULL", store.names().code() + ".tend_sequences")
                    ? session.texts(query, parameters).getFirst()
                    : NONE;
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
