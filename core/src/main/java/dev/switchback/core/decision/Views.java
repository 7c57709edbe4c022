package dev.switchback.core.decision;

import dev.switchback.core.gates.FreezeGate;
import dev.switchback.core.query.AgentRanks;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.core.state.SuspendedLayout;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
                state.search().indexes().values().stream()
                        .map(index -> orders(state, index))
                        .toList(),
                null,
                state.policy().revokedKeys());
    }

    public static RoutingTable routing(State state) {
        Map<String, DatasetRoutes> datasets = new TreeMap<>();
        routed(state).forEach(dataset -> datasets.put(dataset.name(), routes(state, dataset)));
        Map<String, StoreSpec> stores = new TreeMap<>();
        routed(state).forEach(dataset -> {
            stores.put(dataset.store().name(), dataset.store());
            if (dataset.moving()) {
                StoreSpec next = dataset.running().move().store();
                stores.put(next.name(), next);
            }
        });
        Map<String, IndexRoutes> indexes = new TreeMap<>();
        for (Index index : state.search().indexes().values()) {
            Dataset dataset = state.dataset(index.dataset());
            if (!index.releasing()) {
                indexes.put(
                        index.name(),
                        new IndexRoutes(
                                agentsOf(state, dataset, dataset.shards().getFirst()), dataset.name()));
            }
        }
        return new RoutingTable(
                state.revisions().routing(),
                datasets,
                state.services(),
                indexes,
                List.copyOf(state.policy().tokens().values()),
                stores,
                null,
                state.policy().revokedKeys());
    }

    public static Stream<Dataset> routed(State state) {
        return state.datasets().values().stream().filter(dataset -> dataset.stage() == DatasetOrders.Stage.ACTIVE);
    }

    public static List<Layout> layouts(Dataset dataset) {
        return dataset.migration() == null
                ? List.of(dataset.layout())
                : List.of(dataset.layout(), dataset.migration().orders().layout());
    }

    private static DatasetOrders orders(State state, Dataset dataset) {
        List<ShardOrders> shards = dataset.shards().stream()
                .map(shard -> {
                    List<Agent> agents = AgentRanks.ranked(state, dataset, shard);
                    Intent intent = shard.intent();
                    return new ShardOrders(
                            agents.isEmpty() ? null : agents.getFirst().name(),
                            intent.epoch(),
                            intent.routes(),
                            intent.readmit() == null ? null : intent.readmit().boot(),
                            intent.readmits(),
                            intent.suspension() != null);
                })
                .toList();
        return new DatasetOrders(
                dataset.name(),
                dataset.stage(),
                dataset.store(),
                dataset.slicing(),
                dataset.layout(),
                dataset.migration() == null ? null : FreezeGate.orders(state, dataset),
                shards,
                dataset.shapedAt(),
                dataset.ending() == null ? null : dataset.ending().leftovers(),
                dataset.ending() != null && dataset.ending().cancelBlockers());
    }

    public static IndexOrders orders(State state, Index index) {
        // A layout on its way out is still written, and no longer copied or verified.
        Stream<IndexOrders.Attached> stillWritten = index.leavingAt(Leaving.Step.ATTACHED).stream()
                .map(leaving -> new IndexOrders.Attached(
                        leaving.layout(), true, Throttle.DEFAULT, 1, false, !leaving.awaited()));
        Map<Boolean, List<IndexLayout>> removable = index.leavingAt(Leaving.Step.REMOVABLE).stream()
                .collect(
                        Collectors.groupingBy(Leaving::kept, Collectors.mapping(Leaving::layout, Collectors.toList())));
        return new IndexOrders(
                index.name(),
                index.dataset(),
                state.search().storeOf(index),
                index.epoch(),
                Stream.concat(index.staying().stream().map(work -> FreezeGate.orders(state, index, work)), stillWritten)
                        .toList(),
                index.serving(),
                removable.getOrDefault(false, List.of()),
                removable.getOrDefault(true, List.of()),
                index.releasing(),
                index.suspensions().stream().map(SuspendedLayout::step).toList(),
                index.seen().getFirst().lastSwitch(),
                index.draining().orElse(null));
    }

    private static List<String> agentsOf(State state, Dataset dataset, ShardRecord shard) {
        return AgentRanks.ranked(state, dataset, shard).stream()
                .limit(AGENTS_PER_SHARD)
                .map(Agent::url)
                .toList();
    }

    private static boolean isAbandoned(Dataset dataset, Layout layout) {
        return dataset.moving()
                && dataset.isIn(MigrationOrders.Stage.DETACHED)
                && !dataset.running().move().drainFirst()
                && !layout.equals(dataset.layout());
    }

    private static DatasetRoutes routes(State state, Dataset dataset) {
        return new DatasetRoutes(
                dataset.reported().epoch(),
                dataset.slicing(),
                layouts(dataset).stream()
                        .map(layout -> new DatasetRoutes.LayoutName(
                                layout.id(), layout.name(), layout.store(), isAbandoned(dataset, layout)))
                        .toList(),
                dataset.shards().stream()
                        .map(shard -> new DatasetRoutes.ShardRoutes(
                                agentsOf(state, dataset, shard), shard.seen().routes()))
                        .toList(),
                dataset.shapedAt());
    }
}
