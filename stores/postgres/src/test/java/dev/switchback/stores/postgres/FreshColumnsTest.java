package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.PlanPreview;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan may come before the agent has followed an ALTER TABLE. */
class FreshColumnsTest {
    @ParameterizedTest
    @ValueSource(strings = {"ADD note text DEFAULT 'n'", "RENAME label TO note"})
    void aMovesPlanWaitsForIt(String change) throws SQLException {
        try (Rig rig = new Rig(
                        "CREATE TABLE boxes (id integer PRIMARY KEY, label text); INSERT INTO boxes VALUES (1, 'a')",
                        Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"));
                Database next = Database.newStore()) {
            rig.adopt().database.alter("ALTER TABLE boxes " + change);
            String waiting = """
            SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'switchback'
              AND state = 'idle' AND query ~ 'COMMIT' AND query_start > '%s'""".formatted(rig.database.texts("SELECT now()").getFirst());
            CompletableFuture<PlanPreview> plan = CompletableFuture.supplyAsync(
                    () -> rig.rehearseMove(Fixtures.plan(Json.MAPPER.readTree("{\"keep\": [\"boxes\"]}")), next),
                    Thread::startVirtualThread);
            while (!plan.isDone() && rig.database.texts(waiting).isEmpty()) {
                Thread.onSpinWait();
            }
            rig.follow();
            assertThat(plan.join().design().structures()).contains("note");
        }
    }
}
