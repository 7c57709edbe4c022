package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.util.function.BooleanSupplier;

/** The copy's hold point on one shard: until this is closed, each chunk stops between its read and its claim. */
final class CopyHold implements AutoCloseable {
    private static final int HOLD_LOCKS = 0x53574202;

    private final SqlSession session;

    CopyHold(DirectShards shards, int shard, String dataset) {
        session = new SqlSession(shards, shard);
        session.run("SELECT pg_advisory_lock(%d, %d)".formatted(HOLD_LOCKS, dataset.hashCode() & Integer.MAX_VALUE));
    }

    void awaitChunkRead() {
        String waiters =
                "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND classid = " + HOLD_LOCKS;
        Scenario.await(
                "a chunk has read its records", () -> !session.texts(waiters).isEmpty());
    }

    /** A held chunk keeps the locks that another link's steps need on this server. So one that is in their way is cancelled, and comes again. */
    void awaitBesideOtherLinks(String what, BooleanSupplier condition) {
        String cancel = """
                SELECT pg_cancel_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND classid = %d
                  AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity)""".formatted(HOLD_LOCKS);
        Scenario.await(what, () -> {
            boolean holds = condition.getAsBoolean();
            if (!holds) {
                session.run(cancel);
            }
            return holds;
        });
    }

    @Override
    public void close() {
        session.close();
    }
}
