package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An outbox must hold few entries from deep inside savepoints, since every courier would have to climb out of each. */
class SavepointsTest {
    private static final String SCHEMA =
            "CREATE TABLE items (id integer PRIMARY KEY, code text); INSERT INTO items SELECT generate_series(1, 200)";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");

    @ParameterizedTest
    @ValueSource(strings = {"origin", "replica"})
    void anIndexGetsEachCommittedWriteOnce(String role) throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            Indexed.feed(rig);
            writeAndCheck(
                    rig.database,
                    role,
                    rig.datasetShard().names().feed(),
                    rig.datasetShard().names().feed());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"origin", "replica"})
    void soDoesANewStore(String role) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            rig.start().fill();
            Names names = Names.of(Fixtures.DATASET);
            writeAndCheck(rig.old, role, names.move(), names.code());
            assertThat(rig.old.texts("SELECT count(DISTINCT xid) FROM " + names.move() + ".outbox"))
                    .containsExactly("1");
            rig.verify().cutOver();
            assertThat(rig.newRows(List.of("items"))).isEqualTo(rig.old.rowsOf(List.of("items")));
        }
    }

    private static void writeAndCheck(Database database, String role, String outboxSchema, String lateSchema)
            throws SQLException {
        database.alterAsSuperuser(
                "DO $$ BEGIN EXECUTE format('ALTER ROLE application IN DATABASE %I SET session_replication_role = "
                        + role + "', current_database()); END $$");
        try (Connection writer = database.connectApplication()) {
            writer.setAutoCommit(false);
            Database.execute(
                    writer,
                    Sql.each(
                            ";",
                            200,
                            i -> "SAVEPOINT s%d; UPDATE items SET code = 'new' WHERE id = %1$d".formatted(i + 1)));
            Database.execute(writer, "ROLLBACK TO s151");
            writer.commit();
        }
        String outbox = outboxSchema + ".outbox";
        // The first 64 each have their own subtransaction, and the rest have the transaction itself.
        assertThat(database.texts(
                        "SELECT concat_ws(' ', count(*), count(DISTINCT k1), max(k1), count(DISTINCT xmin::text)) FROM "
                                + outbox))
                .containsExactly("150 150 150 65");
        assertThat(database.texts("SELECT count(*) FROM " + lateSchema + ".late_posts"))
                .containsExactly("0");
    }
}
