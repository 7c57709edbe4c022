package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.SequenceLoans;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;

/** Calls the functions of move_loans.sql. */
record PostgresSequenceLoans(DatasetShard datasetShard, boolean isOld) implements SequenceLoans {

    @Override
    public Places giveUp(Epoch handoff) {
        return new Places(call(isOld ? "lend_sequences(?)" : "give_back_sequences(?)", handoff.value()));
    }

    @Override
    public void takeUp(Epoch handoff, Places places) {
        if (places.text().equals("{}")) {
            return;
        }
        if (isOld) {
            call("take_back_sequences(?, ?)", handoff.value(), places.text());
        } else {
            call("note_loans(?, ?)", handoff.value(), places.text());
            call("borrow_sequences(?)", handoff.value());
        }
    }

    private String call(String function, Object... parameters) {
        try (Session session = datasetShard.server().foreground()) {
            return session.texts("SELECT " + datasetShard.names().code() + "." + function, parameters)
                    .getFirst();
        }
    }
}
