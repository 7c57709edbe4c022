package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.router.sql.Destination;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The datasets that are moving to or from each database, where other datasets' sessions can read their tables. */
final class Neighbours {
    private final PortFleet cluster;
    private final Destinations destinations;
    private volatile Map<Guest, Moves> known = new ConcurrentHashMap<>();

    private record Guest(String dataset, Destination.Server server) {}

    /**
     * What the routes show of the other datasets' moves.
     *
     * @param epochs of all of them, wherever they are. Two addresses can lead to one database, so only its store can tell which are there.
     * @param hasUninstalled one of them may come to be there with no change of the routes
     */
    record Moves(List<String> arriving, List<String> leaving, Map<String, Epoch> epochs, boolean hasUninstalled) {}

    Neighbours(PortFleet cluster, Destinations destinations) {
        this.cluster = cluster;
        this.destinations = destinations;
        cluster.watch(() -> known = new ConcurrentHashMap<>());
    }

    Moves of(String dataset, Destination.Server server) {
        return known.computeIfAbsent(new Guest(dataset, server), this::movesBeside);
    }

    private Moves movesBeside(Guest guest) {
        RoutingTable table = cluster.routes();
        Map<String, DatasetRoutes> moving = table.datasets().entrySet().stream()
                .filter(each -> each.getValue().slicing().target() != null
                        && !each.getKey().equals(guest.dataset()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        Predicate<DatasetRoutes.LayoutName> isHere = layout -> {
            StoreSpec store = table.stores().get(layout.store());
            return store != null && destinations.isShardOf(store, guest.server());
        };
        return new Moves(
                namesOf(moving, routes -> isHere.test(routes.layouts().getLast())),
                namesOf(moving, routes -> isHere.test(routes.layouts().getFirst())),
                moving.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, each -> each.getValue().epoch())),
                moving.values().stream().anyMatch(Neighbours::awaitsItsStores));
    }

    private static List<String> namesOf(Map<String, DatasetRoutes> moving, Predicate<DatasetRoutes> test) {
        return moving.keySet().stream()
                .filter(name -> test.test(moving.get(name)))
                .sorted()
                .toList();
    }

    /** A layout's id is the epoch at which it was added. */
    private static boolean awaitsItsStores(DatasetRoutes routes) {
        return routes.epoch().value() < routes.layouts().getLast().id().value();
    }
}
