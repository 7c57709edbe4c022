package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Suspensions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Runs the statements of feed_suspensions.sql. Writers wait for the first two calls. */
record PostgresSuspensions(FeedCalls calls, DatasetShard datasetShard, LayoutId layout) implements Suspensions {

    private static final Duration EMPTYING_LIMIT = Duration.ofMinutes(2);

    @Override
    public Optional<Standing> standing() {
        return calls
                .ifInstalled(session -> session.records(statement("standing"), Standing.class, layout.value()))
                .stream()
                .findFirst();
    }

    @Override
    public boolean take(Epoch epoch, boolean suspended) {
        update("take", epoch.value(), suspended, layout.value(), epoch.value());
        return standing().filter(now -> now.epoch().equals(epoch)).isPresent();
    }

    @Override
    public void unbar(Epoch epoch) {
        update("unbar", layout.value(), epoch.value());
    }

    @Override
    public boolean overflow(long entries) {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(EMPTYING_LIMIT);
            return !session.query(statement("overflow"), _ -> true, layout.value(), entries)
                    .isEmpty();
        }
    }

    @Override
    public void madeUpFor(long overflows) {
        update("made_up_for", overflows, layout.value());
    }

    private void update(String name, Object... values) {
        List<Boolean> _ = calls.ifInstalled(session -> session.query(statement(name), _ -> true, values));
    }

    private String statement(String name) {
        return datasetShard.names().template().render("index/feed_suspensions#" + name);
    }
}
