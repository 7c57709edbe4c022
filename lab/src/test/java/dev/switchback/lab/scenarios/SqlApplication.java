package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Plain SQL without a pause, on two connections to each shard. It retries a serialization failure, and by default no other. */
final class SqlApplication implements AutoCloseable {
    private static final int CONNECTIONS = 2 * Cluster.SHARDS;

    private final AtomicLong commits = new AtomicLong();
    private final AtomicLong retries = new AtomicLong();
    private final List<CompletableFuture<Void>> connections = new ArrayList<>();
    private volatile boolean stopped;

    /** {@code statement} gets a number that is never used again, and that modulo the shards is the shard's own. */
    SqlApplication(DirectShards shards, LongFunction<String> statement) {
        for (int i = 0; i < CONNECTIONS; i++) {
            int first = i;
            connections.add(Scenario.inBackground(() -> {
                try (SqlSession session = new SqlSession(shards, first % shards.count())) {
                    for (long number = first; !stopped; number += CONNECTIONS) {
                        attempt(session, statement.apply(number));
                    }
                }
            }));
        }
    }

    long retries() {
        return retries.get();
    }

    void awaitCommits(int more) {
        long target = commits.get() + more;
        Scenario.await("plain SQL has committed " + more + " more writes", () -> {
            connections.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            return commits.get() >= target;
        });
    }

    /** Gives the number of commits, or fails with what ended a connection. */
    long stop() {
        stopped = true;
        connections.forEach(CompletableFuture::join);
        return commits.get();
    }

    @Override
    public void close() {
        stop();
    }

    private void attempt(SqlSession session, String sql) {
        try {
            session.run(sql);
            commits.incrementAndGet();
        } catch (SqlSession.Failure failure) {
            if (!failure.getMessage().startsWith(SqlSession.SERIALIZATION_FAILURE)) {
                throw failure;
            }
            retries.incrementAndGet();
        }
    }
}
