package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A move is removed while its new store takes another step. */
class MoveRemovalRaceTest {
    private static final String WAITING_FOR_THE_STATE = """
            SELECT pid FROM pg_stat_activity
            WHERE datname = current_database() AND wait_event = 'transactionid' AND query LIKE '%.state FOR UPDATE'""";

    @Test
    void theNewStoreIsEmptiedAllTheSame() throws SQLException, InterruptedException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY); INSERT INTO jobs VALUES (1)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Database next = rig.start().fill().detach().next.getFirst();
            try (Connection step = next.connectOwner()) {
                Database.execute(
                        step,
                        Names.of(Fixtures.DATASET)
                                .template()
                                .fill("BEGIN; UPDATE ${state}.state SET generation = generation + 1"));
                rig.commitRemoval();
                long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
                while (next.texts(WAITING_FOR_THE_STATE).isEmpty()) {
                    assertThat(deadline - System.nanoTime()).isPositive();
                    Thread.sleep(5);
                }
                Database.execute(step, "COMMIT");
            }

            rig.awaitFacts(facts -> facts.move() == null);
            assertThat(next.tables()).isEmpty();
        }
    }
}
