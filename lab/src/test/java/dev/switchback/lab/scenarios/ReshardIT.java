package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Three shards become five, under load. */
class ReshardIT extends MoveScenario {
    private final Map<String, List<Integer>> listings = new LinkedHashMap<>();

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(3, 2, 2, Map.of(Side.NEW.store, 5));
    }

    @Test
    void withACanaryThroughContractAndTheResultCanBeMigratedAgain() {
        startLoad();
        Rung.COPYING.climb(this);
        list("copying");
        run("throttle", "--max-rate", "unlimited");
        awaitRestAt(Phase.VERIFIED);
        inspect("verified", Layouts.BOTH);

        run("cutover", "--percent", "25");
        assertThat(status().phase()).isEqualTo(Phase.CANARY);
        assertThat(IntStream.rangeClosed(1, 48)
                        .mapToObj(id -> records.put(ANN + id, employee(history(id)))
                                .expect(201)
                                .layout()))
                .contains(ORIGINAL, migration);
        inspect("canary", Layouts.BOTH);
        run("rollback");
        inspect("rolled back", Layouts.BOTH);
        run("cutover");
        inspect("cut over", Layouts.BOTH);
        finish();
        inspect("contracted", Layouts.NEW);
        assertThat(cluster.shards().sum("SELECT count(to_regclass('employees'))"))
                .isZero();

        String split = migration + "-split";
        String plan = examplePlan("quillmark/split-pay-history.yaml")
                .replace(migration, split)
                .replace("store: main", "store: other");
        operator.run("start", cluster.file("split.yaml", plan), "--wait");
        operator.run("cutover", split);
        list("split");
        expectPromisesKept(Layouts.NEW);
        expectNoRequestFailed();
        expectEveryListingWasComplete();

        List<JsonNode> beforeContract = records.list();
        operator.run("verify", split);
        operator.run("approve", split);
        await(
                "no gate refuses contract",
                () -> operator.status(split).blockers().isEmpty());
        operator.run("contract", split, "--yes");
        assertThat(records.list()).isEqualTo(beforeContract);
    }

    private void inspect(String step, Layouts layouts) {
        letWritesThrough();
        list(step);
        load.checkpoint(layouts);
        DirectShards shards = cluster.shards(Side.NEW.store);
        assertThat(shards.inParallel(
                        1,
                        (connection, shard, _) -> DirectShards.number(
                                connection, "SELECT count(*) FROM employees WHERE id % 5 <> ?", shard)))
                .as("rows on the wrong shard when %s", step)
                .containsOnly(0L);
    }

    private void list(String step) {
        listings.put(
                step,
                records.list().stream()
                        .map(entry -> entry.get("record").get("id").asInt())
                        .toList());
    }

    private void expectEveryListingWasComplete() {
        Set<Integer> thereThroughout =
                IntStream.rangeClosed(1, EMPLOYEES.count()).boxed().collect(Collectors.toSet());
        load.exchanges().stream()
                .filter(exchange -> exchange.kind() == Operation.Kind.DELETE)
                .forEach(exchange -> thereThroughout.remove(exchange.key()));
        listings.forEach((step, ids) -> assertThat(ids)
                .as("the list when %s", step)
                .doesNotHaveDuplicates()
                .containsAll(thereThroughout));
    }
}
