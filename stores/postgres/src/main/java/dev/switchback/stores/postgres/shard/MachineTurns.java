package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.ShardUrl;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.jdbc.WorkQueue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Orders reach all shards at once. Where many of a store's shards share a machine, they take turns at what keeps a processor busy, or
 * together they would leave none for the application.
 */
public final class MachineTurns {
    /** Making a shard's functions takes about half a second, and then has its sessions plan anew. */
    static final MachineTurns AT_STEPS = new MachineTurns(16, Duration.ofSeconds(2), MachineTurns::areClientsStrained);

    /** A cutover takes about ten of each shard, at 20 ms. A gate waits 2 s for two of them, and so there are fewer waves. */
    static final MachineTurns AT_LOOKS = new MachineTurns(8, Duration.ofMillis(100), () -> false);

    private static final int SHARDS_THAT_NEED_NO_TURNS = 8;

    /** Each look asks for every shard's. */
    private static final Map<String, String> HOSTS = new ConcurrentHashMap<>();

    private final Map<String, WorkQueue> byHost = new ConcurrentHashMap<>();
    private static volatile BooleanSupplier clientsAreStrained = () -> false;

    private final BooleanSupplier goesSingly;
    private final int mostWaves;
    private final Duration longestTurn;

    private MachineTurns(int mostWaves, Duration longestTurn, BooleanSupplier goesSingly) {
        this.goesSingly = goesSingly;
        this.mostWaves = mostWaves;
        this.longestTurn = longestTurn;
    }

    public static void slowStepsWhile(BooleanSupplier strained) {
        clientsAreStrained = strained;
    }

    public static boolean areClientsStrained() {
        return clientsAreStrained.getAsBoolean();
    }

    void run(StoreSpec store, int shard, Runnable work) {
        var _ = get(store, shard, () -> {
            work.run();
            return true;
        });
    }

    <T> T get(StoreSpec store, int shard, Supplier<T> work) {
        String host = hostOf(store.shards().get(shard));
        return store.shards().stream().filter(url -> hostOf(url).equals(host)).count() <= SHARDS_THAT_NEED_NO_TURNS
                ? work.get()
                : byHost.computeIfAbsent(host, _ -> new WorkQueue(1, mostWaves, longestTurn, goesSingly))
                        .inTurn(work);
    }

    public static String hostOf(String url) {
        return HOSTS.computeIfAbsent(url, _ -> ShardUrl.parse(url).hosts().replaceAll(":\\d+(?=,|$)", ""));
    }
}
