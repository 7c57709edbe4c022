package dev.switchback.router.port;

import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.router.sql.Destination;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** The datasets that are moving to each database, where other datasets' sessions can read their tables. */
final class Neighbours {
    private final PortFleet cluster;
    private final Destinations destinations;
    private final AtomicLong movesEnded = new AtomicLong();
    private Set<String> moving = Set.of();
    private volatile Map<Destination.Server, List<String>> known = new ConcurrentHashMap<>();

    /** What {@link StoreCalls#copiesRead} gives, by dataset. */
    record Read(Map<String, List<GateEntry.LinkState>> links) {}

    Neighbours(PortFleet cluster, Destinations destinations) {
        this.cluster = cluster;
        this.destinations = destinations;
        cluster.watch(this::routesChanged);
    }

    private synchronized void routesChanged() {
        Set<String> now = cluster.routes().datasets().entrySet().stream()
                .filter(each -> each.getValue().slicing().target() != null)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (!now.containsAll(moving)) {
            movesEnded.incrementAndGet();
        }
        moving = now;
        known = new ConcurrentHashMap<>();
    }

    /** Changes when a move leaves the routes, and may have left its copy behind. */
    long movesEnded() {
        return movesEnded.get();
    }

    List<String> of(String dataset, Destination.Server server) {
        return known.computeIfAbsent(server, this::movingTo).stream()
                .filter(other -> !other.equals(dataset))
                .toList();
    }

    private List<String> movingTo(Destination.Server server) {
        RoutingTable table = cluster.routes();
        return table.datasets().entrySet().stream()
                .filter(each -> movesTo(server, each.getValue(), table))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean movesTo(Destination.Server server, DatasetRoutes routes, RoutingTable table) {
        StoreSpec store = table.stores().get(routes.layouts().getLast().store());
        return routes.slicing().target() != null && store != null && destinations.isShardOf(store, server);
    }
}
