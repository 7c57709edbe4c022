package dev.switchback.core;

import static dev.switchback.core.Scenario.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Views;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Details;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import java.util.List;
import java.util.stream.Stream;

/** What must hold across every step of a simulation. */
final class Invariants {
    private static final int KEYS = 48;

    private Invariants() {}

    /** What holds of the orders and routes, whatever the stores are. */
    static void checkViews(State before, State after) {
        if (before.equals(after)) {
            return;
        }
        assertThat(after.at()).isAfterOrEqualTo(before.at());
        assertThat(counter(after)).isGreaterThanOrEqualTo(counter(before));
        Orders oldOrders = Views.orders(before);
        Orders orders = Views.orders(after);
        assertThat(orders.revision() > oldOrders.revision())
                .isEqualTo(!orders.datasets().equals(oldOrders.datasets())
                        || !orders.indexes().equals(oldOrders.indexes()));
        RoutingTable oldTable = Views.routing(before);
        RoutingTable table = Views.routing(after);
        assertThat(table.revision() > oldTable.revision())
                .isEqualTo(!table.datasets().equals(oldTable.datasets())
                        || !table.indexes().equals(oldTable.indexes()));
        DatasetRoutes routes = table.datasets().get(DATASET);
        if (routes != null) {
            DatasetRoutes oldRoutes = oldTable.datasets().getOrDefault(DATASET, routes);
            assertThat(routes.epoch()).isGreaterThanOrEqualTo(oldRoutes.epoch());
            for (int key = 0; key < KEYS; key++) {
                Route was = routeOf(oldRoutes, key);
                Route route = routeOf(routes, key);
                assertThat(route.equals(was) || route.epoch().isAfter(was.epoch()))
                        .as("a key's route only rises")
                        .isTrue();
                assertThat(routes.layouts().stream()
                                .anyMatch(layout -> layout.id().equals(route.authority())))
                        .as("the authority is listed")
                        .isTrue();
            }
        }
    }

    static void check(State before, State after, List<ModelShard> stores) {
        checkViews(before, after);
        DatasetRoutes routes = Views.routing(after).datasets().get(DATASET);
        if (routes != null && !before.equals(after)) {
            RoutingTable oldTable = Views.routing(before);
            Orders orders = Views.orders(after);
            if (oldTable.datasets().containsKey(DATASET)) {
                stores.forEach(store -> checkLooks(
                        before.dataset(DATASET).shards().get(store.number).seen(),
                        after.dataset(DATASET).shards().get(store.number).seen()));
            }
            stores.forEach(store ->
                    checkSlices(routes, orders.datasets().getFirst().shards().get(store.number), store));
        }
    }

    private static void checkSlices(DatasetRoutes after, ShardOrders intent, ModelShard store) {
        for (int bucket = 0; bucket < intent.routes().size(); bucket++) {

            Route route = after.shards().get(store.number).routes().get(bucket);
            Route fence = store.routes.get(bucket);
            Route wanted = intent.routes().get(bucket);

            assertThat(route.equals(fence) || fence.epoch().isAfter(route.epoch()))
                    .as("a route is a fence that the store has had")
                    .isTrue();
            assertThat(route.equals(wanted) || wanted.epoch().isAfter(after.epoch()))
                    .as("the table's epoch covers its intents")
                    .isTrue();
        }
    }

    private static Route routeOf(DatasetRoutes routes, int key) {
        SliceId slice = routes.slicing().sliceOfPlacement(Integer.toString(key));
        return routes.shards().get(slice.shard()).routes().get(slice.bucket());
    }

    private static void checkLooks(Sighting before, Sighting after) {
        if (before.facts().boot().equals(after.facts().boot())) {
            assertThat(after.look()).as("a late look replaces no newer one").isGreaterThanOrEqualTo(before.look());
        }
    }

    private static Epoch counter(State state) {
        return state.datasets().containsKey(DATASET)
                ? state.dataset(DATASET).epoch()
                : state.releasedEpochs().get(DATASET);
    }

    /** The console, the metrics and the alarms rest on these, in whatever state. */
    static void checkShown(Scenario scenario) {
        ClusterStatus cluster = scenario.statuses().cluster(null);
        Details details = new Details(scenario.state, scenario.progress(), scenario.now);
        assertThat(Stream.concat(cluster.migrations().stream(), cluster.indexes().stream()))
                .allSatisfy(status -> assertThat(details.of(status).status()).isEqualTo(status));
    }
}
