package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Contract drops a foreign key, and so locks a table that stays. Autovacuum is at work on that one, and would be for many minutes. */
class VacuumOfReferredTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"leave\": [\"id\"]}");
    private static final String SCHEMA = """
            CREATE TABLE staff (id integer PRIMARY KEY) WITH (
              fillfactor = 10, autovacuum_enabled = off, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
            INSERT INTO staff SELECT generate_series(1, 100000);
            CREATE TABLE leave (id integer PRIMARY KEY, staff integer REFERENCES staff, days integer);
            INSERT INTO leave VALUES (1, 1, 1)""";

    @Test
    void aMovesOldTableIsDropped() throws Throwable {
        OwnServers.run(() -> {
            try (MoveRig move = new MoveRig(SCHEMA, TABLES).start().fill().cutOver()) {
                beginVacuum(move.old);

                move.contract().awaitUntil(() -> hasNoLeave(move.old));
            }
        });
    }

    @Test
    void aColumnIsDropped() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
                rig.migrate(Fixtures.plan(Json.MAPPER.readTree("""
                        {"keep": ["leave"], "drop_at_contract": ["leave.staff"],
                         "create": "CREATE TABLE takers (id integer PRIMARY KEY REFERENCES leave, staff integer)",
                         "tables": {"takers": {"record_key": ["id"], "rows": "SELECT id, staff FROM record"}},
                         "record": "SELECT id, t.staff, days FROM leave JOIN takers t USING (id)"}""")));
                beginVacuum(rig.database);

                rig.contract();

                assertThat(rig.database.texts("SELECT to_json(l) FROM leave l"))
                        .containsExactly("{\"id\":1,\"days\":1}");
            }
        });
    }

    private static void beginVacuum(Database database) throws SQLException {
        database.alter("ALTER TABLE staff SET (autovacuum_enabled = on)");
        database.alterAsSuperuser("ALTER SYSTEM SET autovacuum = on");
        database.alterAsSuperuser("ALTER SYSTEM SET autovacuum_naptime = 1");
        database.alterAsSuperuser("SELECT pg_reload_conf()");
        database.alter("""
                DO $$ BEGIN
                  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'staff'::regclass AND mode = 'ShareUpdateExclusiveLock') LOOP
                    PERFORM pg_sleep(0.05);
                  END LOOP;
                END $$""");
    }

    private static boolean hasNoLeave(Database database) {
        try {
            return database.texts("SELECT to_regclass('leave') IS NULL").contains("t");
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
