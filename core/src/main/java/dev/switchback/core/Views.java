package dev.switchback.core;

import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Layout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What agents and routers are told. */
public final class Views {
    /** Enough for a router to fail over, and few enough that the table does not grow as shards times agents. */
    private static final int AGENTS_PER_SHARD = 4;

    private Views() {}

    public static Orders orders(State state) {
        return new Orders(
                state.revisions().orders(),
                state.datasets().values().stream()
                        .map(dataset -> orders(state, dataset))
                        .toList(),
                List.of());
    }

    public static RoutingTable routing(State state) {
        Map<String, DatasetRoutes> datasets = new TreeMap<>();
        routed(state).forEach(dataset -> datasets.put(dataset.name(), routes(state, dataset)));
        return new RoutingTable(state.revisions().routing(), datasets, state.services(), Map.of());
    }

    static Stream<Dataset> routed(State state) {
        return state.datasets().values().stream().filter(dataset -> dataset.stage() == DatasetOrders.Stage.ACTIVE);
    }

    static List<Layout> layouts(Dataset dataset) {
        return dataset.migration() == null
                ? List.of(dataset.layout())
                : List.of(dataset.layout(), dataset.migration().orders().layout());
    }

    private static DatasetOrders orders(State state, Dataset dataset) {
        List<ShardOrders> shards = dataset.shards().stream()
                .map(shard -> {
                    List<Agent> agents = Agents.ranked(state, dataset, shard);
                    Intent intent = shard.intent();
                    return new ShardOrders(
                            agents.isEmpty() ? null : agents.getFirst().name(),
                            intent.epoch(),
                            intent.routes(),
                            intent.readmit() == null ? null : intent.readmit().boot(),
                            intent.readmit() != null && intent.readmit().epoch().equals(intent.epoch()));
                })
                .toList();
        return new DatasetOrders(
                dataset.name(),
                dataset.stage(),
                dataset.store(),
                dataset.slicing(),
                dataset.layout(),
                dataset.migration() == null ? null : dataset.migration().orders(),
                shards,
                dataset.shapedAt(),
                dataset.ending() == null ? null : dataset.ending().leftovers());
    }

    private static DatasetRoutes routes(State state, Dataset dataset) {
        return new DatasetRoutes(
                dataset.reported().epoch(),
                dataset.slicing(),
                layouts(dataset).stream()
                        .map(layout -> new DatasetRoutes.LayoutName(layout.id(), layout.name(), layout.store()))
                        .toList(),
                dataset.shards().stream()
                        .map(shard -> new DatasetRoutes.ShardRoutes(
                                Agents.ranked(state, dataset, shard).stream()
                                        .limit(AGENTS_PER_SHARD)
                                        .map(Agent::url)
                                        .toList(),
                                shard.seen().routes()))
                        .toList(),
                dataset.shapedAt());
    }
}
