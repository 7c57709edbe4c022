package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** No step drops a row or a value that has no other copy, and each of them still ends. */
class OnlyCopyTest {
    private static final String KEPT = Sql.identifier("switchbackkept_" + Fixtures.DATASET);
    private static final String JOBS = """
            CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
            INSERT INTO jobs VALUES (1, 0), (2, 0);""";
    private static final JsonNode OF_JOBS = Json.MAPPER.readTree("{\"jobs\": [\"id\"]}");
    private static final String INVOICES = """
            CREATE TABLE customers (id integer PRIMARY KEY);
            CREATE TABLE invoices (id integer PRIMARY KEY, customer integer REFERENCES customers ON DELETE SET NULL);
            CREATE INDEX ON invoices (customer);
            INSERT INTO customers VALUES (1), (2);
            INSERT INTO invoices VALUES (1, 1), (2, 2)""";
    private static final JsonNode OF_INVOICES =
            Json.MAPPER.readTree("{\"customers\": [\"id\"], \"invoices\": [\"customer\"]}");

    @Test
    void removingASplitKeepsTheValuesOfColumnsThatNoRecordHolds() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt().migrate(toTasks(""))) {
            rig.database.alter("ALTER TABLE tasks ADD memo text, ADD mood text");
            rig.database.write(
                    "UPDATE tasks SET memo = 'only here' WHERE id = 1; UPDATE tasks SET mood = 'sad' WHERE id = 2");

            rig.discard();

            assertThat(rig.database.tables()).containsExactly("public.jobs");
            assertThat(kept(rig.database, "fields ->> 'id', fields ->> 'mood', fields ->> 'memo'"))
                    .containsExactly("public.tasks 1 only here", "public.tasks 2 sad");
        }
    }

    @Test
    void whatAPlansOwnSqlPutThereLeavesNothingBehind() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt()) {
            List<String> before = rig.database.schema();
            rig.migrate(toTasks("CREATE TABLE moods (name text); INSERT INTO moods VALUES ('calm')"));

            assertThat(rig.discard().database.schema()).isEqualTo(before);
        }
    }

    @Test
    void removingASplitKeepsLaterRowsOfATableThatItsPlanMadeBesides() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt()) {
            rig.migrate(toTasks("CREATE TABLE moods (name text); INSERT INTO moods VALUES ('calm')"));
            rig.database.alter("INSERT INTO moods VALUES ('sad')");

            assertThat(kept(rig.discard().database, "fields ->> 'name'")).containsExactly("public.moods sad");
        }
    }

    @Test
    void afterARestoreInOneTransactionItKeepsAllOfThem() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt()) {
            rig.migrate(toTasks("CREATE TABLE moods (name text)"));
            // As pg_restore --single-transaction does, this writes the tables' types and the rows at once.
            rig.database.alter("""
                    ALTER TABLE switchback_things.versions RENAME TO dumped; ALTER TABLE switchback_things.dumped RENAME TO versions;
                    ALTER TABLE moods RENAME TO dumped; ALTER TABLE dumped RENAME TO moods; INSERT INTO moods VALUES ('sad')""");

            assertThat(kept(rig.discard().database, "fields ->> 'name'")).containsExactly("public.moods sad");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE moods ALTER id TYPE bigint; ALTER TABLE moods RENAME TO feelings; ALTER TABLE feelings RENAME TO moods",
                "DROP TABLE moods; CREATE TABLE moods (id integer); INSERT INTO moods VALUES (7)"
            })
    void aLaterTransactionThatWritesTheTablesTypeAndItsRowsIsNotTakenForThePlans(String script) throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt()) {
            rig.migrate(toTasks("CREATE TABLE moods (id integer)"));
            rig.database.alter("INSERT INTO moods VALUES (7)");
            rig.database.alter(script);

            assertThat(kept(rig.discard().database, "fields ->> 'id'")).containsExactly("public.moods 7");
        }
    }

    @Test
    void removingASplitKeepsTheNewRowsOfARecordThatDiffers() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt().migrate(toTasks("")).rollBack()) {
            rig.database.alter(pastOurTriggers("tasks", "UPDATE tasks SET tries = 7 WHERE id = 2"));

            assertThat(kept(rig.verify().discard().database, "fields ->> 'id', fields ->> 'tries'"))
                    .containsExactly("public.tasks 2 7");
        }
    }

    @Test
    void afterCutoverItGivesThoseRowsToTheOldLayoutAndSavesWhatTheyReplace() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt().migrate(toTasks(""))) {
            rig.database.alter(pastOurTriggers("tasks", "UPDATE tasks SET tries = 7 WHERE id = 2"));

            rig.verify().discard().release();

            assertThat(rig.database.texts("SELECT tries FROM jobs ORDER BY id")).containsExactly("0", "7");
            assertThat(kept(
                            rig.database,
                            "fields ->> 'label', (fields ->> 'rows')::jsonb #>> '{public.jobs, 0, tries}'"))
                    .containsExactly("switchback_things.repairs 2 0");
        }
    }

    @Test
    void releaseKeepsWhatARepairSaved() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt().migrate(toTasks(""))) {
            rig.database.alter(pastOurTriggers("jobs", "UPDATE jobs SET tries = 777 WHERE id = 2"));

            rig.repair(RepairSource.AUTHORITY).discard().release();

            assertThat(kept(rig.database, "fields ->> 'rows'"))
                    .singleElement()
                    .asString()
                    .contains("777");
        }
    }

    @Test
    void removingASplitLeavesAFunctionThatOthersHaveComeToCall() throws SQLException {
        try (Rig rig = new Rig(JOBS, OF_JOBS).adopt()) {
            rig.migrate(toTasks("""
                    CREATE FUNCTION twice(integer) RETURNS integer LANGUAGE sql AS 'SELECT 2 * $1';
                    CREATE FUNCTION spare() RETURNS integer LANGUAGE sql AS 'SELECT twice(1)'"""));
            rig.database.alter("CREATE FUNCTION four() RETURNS integer LANGUAGE sql AS 'SELECT twice(2)'");

            assertThat(rig.discard().database.texts("SELECT concat(four(), to_regproc('spare'))"))
                    .containsExactly("4");
        }
    }

    @Test
    void removingAMoveKeepsAColumnThatWasAddedToItsNewStore() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, OF_JOBS).start().fill().cutOver()) {
            Database next = rig.next.getFirst();
            next.alter("ALTER TABLE jobs ADD iban text");
            Rig.served(rig.wrapped("UPDATE jobs SET iban = 'DE02' WHERE id = 2"));

            rig.remove();

            assertThat(kept(next, "fields ->> 'id', fields ->> 'iban'")).containsExactly("public.jobs 2 DE02");
        }
    }

    @Test
    void aMovesContractKeepsWhatARepairSavedInTheOldStore() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, OF_JOBS).start().fill().cutOver()) {
            rig.old.alter(pastOurTriggers("jobs", "UPDATE jobs SET tries = 777 WHERE id = 2"));
            rig.repair(RepairSource.AUTHORITY).verify().contract();
            rig.awaitUntil(() -> isEmpty(rig.old));

            assertThat(kept(rig.old, "fields ->> 'rows'"))
                    .singleElement()
                    .asString()
                    .contains("777");
        }
    }

    @Test
    void aMovesContractKeepsAWriteThatARestoredOldStoreHasOnlyNoted() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, OF_JOBS).start().fill().cutOver()) {
            rig.old.alter(Names.of(Fixtures.DATASET)
                    .template()
                    .fill("INSERT INTO ${state}.unfenced VALUES ('{2}', 0, 0, true)"));
            rig.contract().awaitUntil(() -> isEmpty(rig.old));

            assertThat(kept(rig.old, "fields ->> 'id'")).containsExactly("public.jobs 2");
        }
    }

    @Test
    void aNewStoreRefusesARowWithANullRecordKeyUntilContract() throws SQLException {
        try (MoveRig rig = new MoveRig(INVOICES, OF_INVOICES).start().fill().cutOver()) {
            for (String write : List.of(
                    "DELETE FROM customers WHERE id = 1",
                    "UPDATE invoices SET customer = NULL WHERE id = 2",
                    "INSERT INTO invoices VALUES (3, NULL)")) {
                assertThatThrownBy(() -> rig.wrapped(write)).hasMessageContaining("null record key");
            }

            rig.contract().next.getFirst().write("INSERT INTO invoices VALUES (3, NULL)");
        }
    }

    @Test
    void removingAMoveKeepsARowWithANullRecordKey() throws SQLException {
        try (MoveRig rig = new MoveRig(INVOICES, OF_INVOICES).start().fill().cutOver()) {
            Database next = rig.next.getFirst();
            next.alter(pastOurTriggers("invoices", "INSERT INTO invoices VALUES (3, NULL)"));

            rig.remove();

            assertThat(kept(next, "concat(fields ->> 'id', ' ', substring(reason FROM 'null|triggers off'))"))
                    .containsExactlyInAnyOrder(
                            "public.invoices 3 null",
                            "public.invoices 1 triggers off",
                            "public.invoices 2 triggers off",
                            "public.invoices 3 triggers off");
        }
    }

    @Test
    void removingAMoveLeavesWhatOthersInItsNewStoreUse() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE SCHEMA shared;
                CREATE TYPE shared.mood AS ENUM ('calm');
                CREATE TYPE rank AS ENUM ('low');
                CREATE FUNCTION tidy(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT btrim($1)';
                CREATE TABLE jobs (id integer PRIMARY KEY, mood shared.mood, rank rank, note text CHECK (note = tidy(note)))""", OF_JOBS).start().fill()) {
            Database next = rig.next.getFirst();
            next.alter("""
                    CREATE TYPE entry AS (mood shared.mood);
                    CREATE FUNCTION tidied() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN tidy(' a '); END$$""");

            rig.remove();

            assertThat(next.texts("SELECT concat(ROW('calm')::entry, tidied(), to_regtype('rank'))"))
                    .containsExactly("(calm)a");
        }
    }

    private static Plan toTasks(String moreSql) {
        var to = Json.MAPPER
                .createObjectNode()
                .put("create", "CREATE TABLE tasks (id integer PRIMARY KEY, tries integer);" + moreSql)
                .put("record", "SELECT id, tries FROM tasks");
        to.putObject("tables").putObject("tasks").putArray("record_key").add("id");
        return Fixtures.plan(to);
    }

    private static String pastOurTriggers(String table, String write) {
        return "ALTER TABLE %s DISABLE TRIGGER USER; %s; ALTER TABLE %1$s ENABLE TRIGGER USER".formatted(table, write);
    }

    private static boolean isEmpty(Database store) {
        return assertDoesNotThrow(store::tables).isEmpty();
    }

    static List<String> kept(Database database, String fields) throws SQLException {
        return database.texts("SELECT concat_ws(' ', source, %s) FROM %s.rows ORDER BY 1".formatted(fields, KEPT));
    }
}
