package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;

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

    @Override
    public void close() {
        session.close();
    }
}
