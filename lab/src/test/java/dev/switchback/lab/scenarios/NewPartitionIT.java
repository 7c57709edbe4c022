package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job adds partitions to one store of a move, and nobody runs {@code amend}. */
class NewPartitionIT extends MoveScenario {
    private Records fees;

    @BeforeEach
    void moveFees() {
        cluster.shards().execute("""
                CREATE TABLE fees (id int PRIMARY KEY, cents int) PARTITION BY RANGE (id);
                CREATE TABLE fees_0 PARTITION OF fees FOR VALUES FROM (0) TO (100)""");
        operator.run("adopt", cluster.file("fees.yaml", """
                dataset: fees
                store: main
                tables:
                  fees: {record_key: [id]}
                placement: {column: id, rule: modulo}
                """));
        operator.run("start", cluster.file("move-fees.yaml", unchanged(migration, "fees")), "--wait");
        run("cutover");
        fees = cluster.router(0, "fees");
    }

    @Test
    void theOldStoresNextPartitionTakesWrites() {
        cluster.shards().execute("CREATE TABLE fees_1 PARTITION OF fees FOR VALUES FROM (100) TO (200)");

        await(
                "the partition takes a write",
                () -> fees.put(100, "{\"cents\": 1}").status() < 300);
    }

    @Test
    void aRollbackTakesAlongTheRowsThatCameToTheNewStore() {
        cluster.shards(Side.NEW.store).execute("""
                CREATE TABLE fees_1 (LIKE fees);
                INSERT INTO fees_1 VALUES (100, 7), (101, 7);
                ALTER TABLE fees ATTACH PARTITION fees_1 FOR VALUES FROM (100) TO (200)""");
        awaitStatus(
                "the agent has seen it",
                status -> !status.blockers().isEmpty()
                        || operator.run("history", migration).output().contains("amend"));

        run("rollback");

        for (int id : List.of(100, 101)) {
            assertThat(firstAnswer(() -> fees.get(id)).expect(200).layout()).isEqualTo(ORIGINAL);
        }
    }
}
