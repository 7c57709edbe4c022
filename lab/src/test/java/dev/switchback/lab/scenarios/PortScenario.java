package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import java.util.List;

/** A move from one server to another, under applications that use the routers' SQL port. */
abstract class PortScenario extends Scenario {
    static final String DATASET = "app";

    private Side authority = Side.OLD;

    @Override
    final FleetSpec fleetSpec() {
        return Cluster.ONE_LINK;
    }

    /** @param tables as in a dataset's file */
    final void adopt(String schema, String tables) {
        store(Side.OLD).execute(schema);
        String dataset = "{dataset: %s, store: main, tables: %s}".formatted(DATASET, tables);
        operator.run("adopt", cluster.file("dataset.yaml", dataset), "--wait");
    }

    final void startMove() {
        operator.run("start", cluster.file("plan.yaml", MoveScenario.unchanged(migration, DATASET)), "--wait");
    }

    final Side authority() {
        return authority;
    }

    /** A cutover or a rollback, whichever is next. */
    final void handOver() {
        authority = authority.opposite();
        run(authority.handoff);
    }

    final DirectShards store(Side side) {
        return cluster.shards(side.store);
    }

    /** On the first router. */
    final DirectShards port() {
        return DirectShards.onPort(cluster.fleet(), cluster.fleet().sql().subList(0, 1), DATASET, 1);
    }

    final List<String> textsIn(Side side, String query) {
        try (SqlSession session = new SqlSession(store(side), 0)) {
            return session.texts(query);
        }
    }

    final void expectStoresAgreeOn(String table) {
        String rows = "SELECT t::text FROM " + table + " t ORDER BY 1";
        assertThat(textsIn(Side.NEW, rows)).as(table).isEqualTo(textsIn(Side.OLD, rows));
    }
}
