package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Puts questions to a store's shards. */
public record Inspector(BiFunction<StoreSpec, Integer, Server> servers) {
    public static final int ENOUGH_SAMPLED = 200;
    private static final int SHARDS_SAMPLED = 8;
    private static final int TRIES = 4;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(300);

    /** Asks one shard after another, until the answers cover enough records. */
    public <T> List<T> onSomeShards(StoreSpec store, BiFunction<Session, Integer, T> work, ToIntFunction<T> records) {
        List<T> answers = new ArrayList<>();
        int sampled = 0;
        while (sampled < ENOUGH_SAMPLED
                && answers.size() < Math.min(store.shards().size(), SHARDS_SAMPLED)) {
            answers.add(onShard(store, answers.size(), work));
            sampled += records.applyAsInt(answers.getLast());
        }
        return answers;
    }

    public <T> List<T> onEveryShard(StoreSpec store, BiFunction<Session, Integer, T> work) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<T>> running = IntStream.range(
                            0, store.shards().size())
                    .mapToObj(shard -> CompletableFuture.supplyAsync(() -> onShard(store, shard, work), threads))
                    .toList();
            return running.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Whatever goes wrong comes out as a refusal that names the shard. */
    public <T> T onShard(StoreSpec store, int shard, BiFunction<Session, Integer, T> work) {
        String where = store.shardName(shard) + ": ";
        try {
            return patiently(servers.apply(store, shard), session -> work.apply(session, shard));
        } catch (ProblemException e) {
            throw Refusals.reworded(e, message -> where + message);
        } catch (StoreException e) {
            throw switch (e.kind()) {
                case UNREACHABLE, LOST ->
                    ProblemException.refused(
                            "store_unreachable",
                            where + e.getMessage(),
                            "check the URL, and the password in the agents' pgpass file");
                case CONTENDED, NOT_READY ->
                    ProblemException.refused(
                            "held_up",
                            where + "a long transaction holds a table that the check must lock",
                            "try again once it has ended");
                case REJECTED, FAILED -> ProblemException.refused("bad_sql", where + e.getMessage(), "");
            };
        }
    }

    /**
     * A check gives a lock up quickly, so that writers do not queue behind it. On a busy machine a short transaction, or
     * the agent's own work, can outlast one such wait, and the server ends a session whose agent is slow to go on. No check
     * commits, so it can begin again.
     */
    private static <T> T patiently(Server server, Function<Session, T> work) {
        for (int tries = 1; ; tries++) {
            try (Session session = server.background()) {
                return work.apply(session);
            } catch (StoreException e) {
                boolean mayPass = e.kind() == StoreException.Kind.CONTENDED || e.kind() == StoreException.Kind.LOST;
                if (!mayPass || tries == TRIES) {
                    throw e;
                }
            }
            LockSupport.parkNanos(BETWEEN_TRIES.multipliedBy(tries).toNanos());
        }
    }
}
