package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Direct SQL in both layouts of a split. Where two writers each hold what the other wants, that of the new layout gives way. */
class TwoLayoutsWritersTest {
    private final Rig rig = new Rig("""
            CREATE TABLE orders (id serial PRIMARY KEY, total integer, note text);
            GRANT USAGE ON orders_id_seq TO PUBLIC;
            INSERT INTO orders (total) VALUES (10), (20)""", Json.MAPPER.readTree("{\"orders\": [\"id\"]}")).adopt();

    TwoLayoutsWritersTest() throws SQLException {
        rig.migrate(rig.draft("ALTER TABLE orders SPLIT (total) INTO totals"));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void aWriterOfTheOldLayoutThatIsAboutToLookForADeadlockFindsNone() throws Exception {
        try (Connection old = rig.database.connectApplication();
                Connection next = rig.database.connectApplication()) {
            // So that the write below need not be planned first.
            Database.execute(next, "UPDATE totals SET total = 21 WHERE total = 20");
            Database.execute(next, "BEGIN; SELECT FROM totals WHERE total = 10 FOR UPDATE");
            Future<?> waiting = waiting(old, "UPDATE orders SET total = 11 WHERE id = 1", "600 ms");

            assertThatThrownBy(() -> Database.execute(next, "UPDATE totals SET total = 12 WHERE total = 10"))
                    .hasFieldOrPropertyWithValue("SQLState", "40001");

            waiting.get();
        }
        assertThat(rig.database.texts("SELECT total FROM totals")).containsExactlyInAnyOrder("11", "21");
    }

    @Test
    void lastvalIsTheOldTablesId() throws SQLException {
        assertThat(lastvalAfterAnInsert()).containsExactly("3");
    }

    @Test
    void aSerialThatTheNewTableGainsChangesItAsAnyTriggersDrawDoes() throws SQLException {
        rig.database.alter(
                "ALTER TABLE totals ADD place serial; GRANT USAGE ON totals_place_seq TO PUBLIC; SELECT setval('totals_place_seq', 50)");

        assertThat(lastvalAfterAnInsert()).containsExactly("51");
        assertThat(rig.database.texts("SELECT last_value FROM orders_id_seq")).containsExactly("3");
    }

    private List<String> lastvalAfterAnInsert() throws SQLException {
        rig.database.write(
                "INSERT INTO orders (total) VALUES (30); UPDATE orders SET note = lastval() WHERE total = 30");
        return rig.database.texts("SELECT note FROM orders WHERE id = 3");
    }

    private Future<?> waiting(Connection connection, String statement, String since) throws Exception {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            Database.execute(connection, statement);
            return true;
        });
        Thread.startVirtualThread(task);
        while (!task.isDone() && rig.database.texts("""
                SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE datname = current_database() AND waitstart < clock_timestamp() - interval '%s'""".formatted(since)).isEmpty()) {
            Thread.sleep(5);
        }
        return task;
    }
}
