package dev.switchback.protocol.operator;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.ServiceSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster, read through the log by {@code GET} on {@link #PATH}.
 *
 * @param troubles every node and shard that is unwell: what that stalls, and what to do
 */
public record ClusterStatus(
        @Nullable String leader,
        List<DatasetStatus> datasets,
        List<MigrationStatus> migrations,
        List<RouterStatus> routers,
        List<AgentStatus> agents,
        List<ServiceSpec> services,
        List<MigrationStatus> indexes,
        List<Blocker> troubles) {
    public static final String PATH = "/v1/status";

    public ClusterStatus(
            @Nullable String leader,
            List<DatasetStatus> datasets,
            List<MigrationStatus> migrations,
            List<RouterStatus> routers,
            List<AgentStatus> agents,
            List<ServiceSpec> services,
            List<MigrationStatus> indexes) {
        this(leader, datasets, migrations, routers, agents, services, indexes, List.of());
    }

    public ClusterStatus withTroubles(List<Blocker> found) {
        return new ClusterStatus(leader, datasets, migrations, routers, agents, services, indexes, found);
    }

    /**
     * One dataset. It leaves the list once released.
     *
     * @param busy an intent is not yet reported by every shard, or a router that is calling in has yet to confirm it
     */
    public record DatasetStatus(
            String name,
            String store,
            DatasetOrders.Stage stage,
            String layout,
            Epoch epoch,
            int shards,
            boolean busy,
            List<Blocker> blockers) {}

    /**
     * One router on the roll.
     *
     * @param current it has confirmed the current epoch of every dataset
     */
    public record RouterStatus(String name, String url, Map<String, Epoch> confirmed, boolean current) {}

    /** One agent, and the shards that it works on. */
    public record AgentStatus(String name, String url, boolean live, List<String> shards) {}
}
