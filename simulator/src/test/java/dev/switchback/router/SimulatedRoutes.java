package dev.switchback.router;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import java.util.List;

/** The production router's view of the routes. */
public final class SimulatedRoutes {
    private final Routes routes = new Routes();

    public void offer(RoutingTable table) {
        routes.offer(table);
    }

    public DatasetRoutes of(String dataset) {
        return routes.of(dataset);
    }

    public void learn(String dataset, Epoch shapedAt, int shard, List<Route> inStore) {
        routes.learn(dataset, shapedAt, shard, inStore);
    }
}
