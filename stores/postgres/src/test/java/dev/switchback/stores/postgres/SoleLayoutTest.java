package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain SQL on tables that are only adopted. The sizes lie on both sides of each limit at which a trigger changes its way. */
class SoleLayoutTest {
    private static final String VERSIONS = "switchback_things.versions";

    /** The application's own functions and operators, which come before the server's on its search path. */
    private static final String NAMESAKES = """
            CREATE SCHEMA own;
            GRANT USAGE ON SCHEMA own TO application;
            CREATE TYPE own.text AS (unused integer);
            DO $$
            DECLARE
              f record;
            BEGIN
              FOR f IN SELECT proname, oidvectortypes(proargtypes) AS types, prorettype::regtype AS result, oprname, oprleft::regtype, oprright::regtype
                       FROM pg_proc p LEFT JOIN pg_operator ON oprcode = p.oid
                       WHERE proname IN ('current_setting', 'current_query', 'pg_trigger_depth', 'pg_advisory_xact_lock_shared', 'pg_postmaster_start_time',
                                         'md5', 'get_byte', 'texteq', 'textne', 'int4eq', 'int8eq', 'oideq', 'timestamptz_eq', 'int4pl', 'int84pl', 'int84div', 'int8and')
              LOOP
                EXECUTE format('CREATE FUNCTION own.%I(%s) RETURNS %s LANGUAGE plpgsql AS %L', f.proname, f.types, f.result, 'BEGIN RAISE ''a namesake ran''; END');
                CONTINUE WHEN f.oprname IS NULL;
                EXECUTE format('CREATE OPERATOR own.%s (FUNCTION = own.%I, LEFTARG = %s, RIGHTARG = %s)', f.oprname, f.proname, f.oprleft, f.oprright);
              END LOOP;
            END $$""";

    @ParameterizedTest
    @CsvSource({"1, READ COMMITTED", "2, SERIALIZABLE", "100, READ COMMITTED", "101, REPEATABLE READ"})
    void eachStatementRaisesTheVersionOfEachOfItsRecordsOnce(int size, String level) throws SQLException {
        String schema = """
                CREATE TABLE orders (region varchar(9), id integer, note text, PRIMARY KEY (region, id));
                CREATE TABLE lines (line integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, region text, id integer);
                INSERT INTO orders VALUES ('untouched', 1)""";
        String tables = "{\"orders\": [\"region\", \"id\"], \"lines\": [\"region\", \"id\"]}";
        try (Rig rig = new Rig(schema, Json.MAPPER.readTree(tables)).adopt()) {
            Database database = rig.database;
            assertThat(database.texts("""
                            SELECT proconfig IS NULL FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgname = 'switchback_update'""")).containsExactly("t", "t");
            // Each slice has an epoch of its own.
            database.alter("UPDATE switchback_things.fences SET epoch = 100 + slice");
            String summary = "SELECT concat_ws(' ', k2 > 0, counter, count(*)) FROM " + VERSIONS
                    + " GROUP BY k2 > 0, counter ORDER BY 1";
            List<String> seen = new ArrayList<>();
            for (String statement : List.of(
                    "INSERT INTO orders SELECT 'r' || i, i FROM generate_series(1, " + size + ") i",
                    "UPDATE orders SET note = 'changed' WHERE region <> 'untouched'",
                    "UPDATE orders SET note = 'none' WHERE false",
                    "INSERT INTO lines (region) VALUES (NULL)",
                    "INSERT INTO lines (region, id) SELECT region, id FROM orders, generate_series(1, 2) WHERE note = 'changed'",
                    "DELETE FROM lines",
                    "UPDATE orders SET id = -id WHERE note = 'changed'",
                    "DELETE FROM orders WHERE id < 0")) {
                database.write("BEGIN ISOLATION LEVEL " + level + ";" + statement + "; COMMIT");
                seen.add(String.join(", ", database.texts(summary)).replace(" " + size + ",", " all,"));
            }
            assertThat(seen)
                    .map(each -> each.replaceAll(" " + size + "$", " all"))
                    .containsExactly(
                            "t 1 all",
                            "t 2 all",
                            "t 2 all",
                            "t 2 all",
                            "t 3 all",
                            "t 4 all",
                            "f 1 all, t 5 all",
                            "f 2 all, t 5 all");
            List<String> versions = database.texts("SELECT v::text FROM " + VERSIONS + " v ORDER BY 1");
            // The general way of raising versions would give each the same epoch.
            database.alter("UPDATE " + VERSIONS + " SET epoch = 0, counter = counter - 1;"
                    + "SELECT switchbackfn_things.bump(array_agg(ROW(k1, k2)::switchbackfn_things.key), 1) FROM "
                    + VERSIONS);
            assertThat(database.texts("SELECT v::text FROM " + VERSIONS + " v ORDER BY 1"))
                    .isEqualTo(versions);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 600})
    void writesBeforeAReadmitAreNotedAndNoNamesakeOfTheWritersRuns(int size) throws SQLException {
        String schema =
                "CREATE TABLE items (id bigint PRIMARY KEY, code text); INSERT INTO items SELECT generate_series(1, "
                        + size + ");";
        try (Rig rig = new Rig(schema + NAMESAKES, Json.MAPPER.readTree("{\"items\": [\"id\"]}")).adopt()) {
            Indexed.feed(rig);
            Database database = rig.database;
            database.write("SET search_path = own, pg_catalog, public; UPDATE items SET code = 'admitted'");
            database.write("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE items SET code = 'again'; COMMIT");
            assertThat(database.texts("SELECT count(*) FROM switchback_things.unfenced"))
                    .containsExactly("0");

            database.alter("DELETE FROM switchback_things.boot");
            database.write("UPDATE items SET id = -id; DELETE FROM items");
            assertThat(database.texts("""
                            SELECT concat_ws(' ', parts[1]::bigint > 0, existed, counter, count(*)) FROM switchback_things.unfenced
                            GROUP BY parts[1]::bigint > 0, existed, counter ORDER BY 1""")).containsExactly("f f 0 " + size, "t t 2 " + size);
            assertThat(database.texts("SELECT DISTINCT counter FROM " + VERSIONS + " ORDER BY 1"))
                    .containsExactly("2", "3");
        }
    }

    @Test
    void thePortInsertsNoRowWhereItsKeyWouldNotFindIt() throws SQLException {
        try (PlanningRig shards = new PlanningRig(Json.MAPPER.readTree("""
                        {"dataset": {"t": ["id"]}, "old_shards": 2, "schema": "CREATE TABLE t (id int PRIMARY KEY);"}"""));
                PortSession port = new PortSession(shards.old.getFirst().connectOwner(), "main", Fixtures.DATASET)) {
            port.run("INSERT INTO t VALUES (2), (4)");

            assertThatThrownBy(() -> port.run("INSERT INTO t VALUES (6), (7)")).hasMessageContaining("not of main-1");
        }
    }
}
