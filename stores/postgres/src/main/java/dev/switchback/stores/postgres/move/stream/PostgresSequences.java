package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Sequences;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.util.Optional;

/** Calls the functions of move_ceilings.sql and move_handed.sql. A store has none of them until its upgrade from 0.6. */
public record PostgresSequences(DatasetShard datasetShard, int link, boolean isOnlyLink) implements Sequences {
    @Override
    public Optional<Ceilings> offer() {
        return askIfUpgraded("offer_ceilings(?)", link).map(Ceilings::new);
    }

    @Override
    public void note(Ceilings ceilings) {
        askIfUpgraded("note_offer(?, ?)", link, ceilings.text());
    }

    @Override
    public void grant(Ceilings ceilings) {
        askIfUpgraded("grant_offer(?)", ceilings.text());
    }

    @Override
    public Optional<Places> giveUp(Epoch handoff) {
        if (!isOnlyLink) {
            return Optional.empty();
        }
        askIfUpgraded("give_up_sequences(?)", handoff.value());
        return askIfUpgraded("rest_sequences(?)", handoff.value()).map(Places::new);
    }

    @Override
    public void takeUp(Epoch handoff, Places places) {
        askIfUpgraded("take_up_sequences(?, ?)", handoff.value(), places.text());
    }

    private Optional<String> askIfUpgraded(String function, Object... parameters) {
        return Errors.unlessUndefined(true, () -> ask(function, parameters), Optional::empty);
    }

    private Optional<String> ask(String function, Object... parameters) {
        try (Session session = datasetShard.server().foreground()) {
            return session.query(
                            "SELECT " + datasetShard.names().code() + "." + function,
                            row -> Optional.ofNullable(row.getString(1)),
                            parameters)
                    .getFirst();
        }
    }
}
