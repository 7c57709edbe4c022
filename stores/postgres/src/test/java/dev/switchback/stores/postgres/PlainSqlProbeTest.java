package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PlainSqlProbeTest {
    private static final int MOST_WRITES = 100;

    @Test
    void theProbeSeesAWriteThatIsUnderWayAndNotATransactionThatIsIdle() throws Exception {
        try (Rig rig = new Rig(
                                "CREATE TABLE items (id serial PRIMARY KEY, note text)",
                                Json.MAPPER.readTree("{\"items\": [\"id\"]}"))
                        .adopt();
                Connection writer = rig.database.connectOwner()) {
            writer.setAutoCommit(false);
            Duration seen = Duration.ZERO;
            for (int i = 0; i < MOST_WRITES && seen.isZero(); i++) {
                FutureTask<Boolean> write = new FutureTask<>(() -> {
                    Database.execute(writer, "INSERT INTO items (note) VALUES ('a') RETURNING pg_sleep(0.3)");
                    return true;
                });
                Thread.startVirtualThread(write);
                while (!write.isDone() && seen.isZero()) {
                    seen = rig.probe();
                }
                write.get();
            }

            assertThat(seen).isPositive();
            assertThat(rig.probe()).isZero();
        }
    }
}
