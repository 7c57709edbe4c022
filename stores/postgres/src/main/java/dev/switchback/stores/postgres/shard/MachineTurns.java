package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.ShardUrl;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.jdbc.WorkQueue;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Making a shard's functions keeps a processor busy for about half a second, and then has its sessions plan anew. Where many
 * of a store's shards share a machine, they take turns at that, or together they would leave none for the application.
 */
public final class MachineTurns {
    private static final int SHARDS_THAT_NEED_NO_TURNS = 8;
    private static final int MOST_WAVES = 16;
    private static final Duration LONGEST_TURN = Duration.ofSeconds(2);
    private static final Map<String, WorkQueue> BY_HOST = new ConcurrentHashMap<>();

    private MachineTurns() {}

    static void inTurn(StoreSpec store, int shard, Runnable step) {
        String host = hostOf(store.shards().get(shard));
        if (store.shards().stream().filter(url -> hostOf(url).equals(host)).count() <= SHARDS_THAT_NEED_NO_TURNS) {
            step.run();
        } else {
            BY_HOST.computeIfAbsent(host, _ -> new WorkQueue(1, MOST_WAVES, LONGEST_TURN))
                    .inTurn(step);
        }
    }

    public static String hostOf(String url) {
        return ShardUrl.parse(url).hosts().replaceAll(":\\d+(?=,|$)", "");
    }
}
