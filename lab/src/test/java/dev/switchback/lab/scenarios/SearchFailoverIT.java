package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import org.junit.jupiter.api.Test;

/** An index with two replicas, on three nodes that die in turn. */
class SearchFailoverIT extends SearchScenario {
    @Override
    FleetSpec fleetSpec() {
        return Cluster.USUAL.withSearchNodes(3);
    }

    @Test
    void searchesKeepTheirPromisesWhilePrimariesDie() {
        String replicated = firstPlan().replace("number_of_replicas: 0", "number_of_replicas: 2");
        operator.run("start", cluster.file("first.yaml", replicated), "--wait");
        startLoad();

        for (int node = 0; node < 3; node++) {
            openSearch.call("GET", "/_cluster/health?wait_for_status=green&wait_for_nodes=3&timeout=2m", "");
            letWritesThrough();
            cluster.kill("search-" + node);
            letWritesThrough();
            records.put(ANN + node, named("Ann")).expect(201);
            assertThat(Searches.names(searches.firstAnswer("", Searches.byId(ANN + node))))
                    .containsExactly("Ann");
            cluster.restartWhatIsDown();
        }

        expectPromisesKeptBy(first);
    }
}
