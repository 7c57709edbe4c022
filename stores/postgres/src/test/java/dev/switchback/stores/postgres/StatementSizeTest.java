package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** During a migration, the triggers have a way for one row and a way for many. Each gives what the ordinary way does. */
class StatementSizeTest {
    private static final String SCHEMA = """
            CREATE TABLE items (id integer PRIMARY KEY, name text, code text);
            INSERT INTO items VALUES (0, 'first', '0')""";
    private static final String PLAN = """
            dataset: {items: [id]}
            to:
              %s
              tables: {codes: {record_key: [id], rows: "SELECT id, code::integer FROM record"}%s}
              record: SELECT i.id, i.name, c.code::text FROM %s i LEFT JOIN codes c USING (id)
            """;
    private static final String SPLIT = PLAN.formatted("""
            keep: [items]
              drop_at_contract: [items.code]
              create: CREATE TABLE codes (id integer PRIMARY KEY REFERENCES items, code integer UNIQUE)""", "", "items");
    private static final String MOVE = PLAN.formatted(
            "create: CREATE TABLE names (id integer PRIMARY KEY, name text); CREATE TABLE codes (id integer PRIMARY KEY, code integer)",
            ", names: {record_key: [id]}",
            "names");
    private static final String INSERT = "INSERT INTO items SELECT i, 'n', i FROM generate_series(1, 1100) i";
    private static final String CODES = "SELECT concat_ws(' ', count(*), min(id), max(id), max(code)) FROM codes";

    @ParameterizedTest
    @EnumSource
    void aLargeStatementGoesInBatches(Way way) throws SQLException {
        try (Migrating run = way.start(SCHEMA, way == Way.SPLIT ? SPLIT : MOVE).fill()) {
            assertThat(calls(run.old(), INSERT)).contains("bump 3");
            assertThat(run.newTexts(CODES)).containsExactly("1101 0 1100 1100");
            // The new keys sort first, and want the codes that the old ones have.
            run.write("UPDATE items SET id = -id WHERE id > 0");
            assertThat(run.newTexts(CODES)).containsExactly("1101 -1100 0 1100");
            run.write(
                    "UPDATE items SET code = CASE id WHEN -700 THEN 'no number' ELSE (code::integer + 2000)::text END");
            assertThat(run.newTexts(CODES)).containsExactly("1100 -1100 0 3100");
            assertThat(run.verify().faultyKeys("misfits")).containsExactly("-700");
            run.write("DELETE FROM items WHERE id < 0");
            assertThat(run.newTexts(CODES)).containsExactly("1 0 0 2000");
            assertThat(run.old()
                            .texts("SELECT concat_ws(' ', sign(k1), counter, count(*)) FROM switchback_things.versions"
                                    + " WHERE k1 <> 0 GROUP BY sign(k1), counter ORDER BY sign(k1)"))
                    .containsExactly("-1 3 1100", "1 2 1100");
            run.verify().cutOver();
        }
    }

    @Test
    void aLargeStatementOnTheNewTablesIsMirroredBack() throws SQLException {
        try (Migrating run =
                Way.SPLIT.start(SCHEMA + ";" + INSERT, SPLIT).fill().cutOver()) {
            assertThat(calls(run.old(), "UPDATE codes SET code = -1 - code")).contains("mirror_back 3");
            assertThat(run.old().texts("SELECT count(*) FROM items WHERE code = (-1 - id)::text"))
                    .containsExactly("1101");
        }
    }

    @Test
    void anUpdateOfOneRowTakesTheShortWayUnlessItChangesTheKey() throws SQLException {
        try (Migrating run = Way.SPLIT.start(SCHEMA, SPLIT).fill().cutOver()) {
            Database database = run.old();
            String oldSideWritten = "SELECT is_called FROM switchback_things.old_layout_written_at";
            assertThat(calls(database, "UPDATE items SET name = 'shared'"))
                    .contains("mirror_one 1")
                    .doesNotContain("enter 1");
            assertThat(database.texts(oldSideWritten)).containsExactly("f");
            assertThat(calls(database, "UPDATE items SET code = '7'")).doesNotContain("enter 1");
            assertThat(database.texts(oldSideWritten)).containsExactly("t");
            assertThat(run.newTexts(CODES)).containsExactly("1 0 0 7");

            assertThat(calls(database, "UPDATE items SET id = 5")).contains("enter 1");
            assertThat(run.newTexts(CODES)).containsExactly("1 5 5 7");
            assertThat(database.texts("""
                            SELECT concat_ws(' ', k1, counter, v.epoch = f.epoch, mirrored = f.authority)
                            FROM switchback_things.versions v JOIN switchback_things.fences f ON slice = k1 ORDER BY k1""")).containsExactly("0 3 t t", "5 1 t t");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "false, 600", "true, 2", "true, 600"})
    void rowsThatLeaveTheirPartitionAndAreNotTakenInCountToo(boolean splitting, int size) throws SQLException {
        String schema = """
                CREATE TABLE items (id integer PRIMARY KEY, name text, code text) PARTITION BY RANGE (id);
                CREATE TABLE kept PARTITION OF items FOR VALUES FROM (1) TO (1000);
                CREATE TABLE discarded PARTITION OF items DEFAULT;
                CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER discard BEFORE INSERT ON discarded FOR EACH ROW EXECUTE FUNCTION discard();
                INSERT INTO items SELECT i, 'n', i FROM generate_series(1, %d) i""".formatted(size);
        try (Migrating run = Way.SPLIT.adopt(schema, SPLIT.replace(" REFERENCES items", ""))) {
            if (splitting) {
                run.start().fill();
            }
            run.write("UPDATE items SET id = CASE id WHEN 1 THEN 1 ELSE -id END");
            assertThat(run.old().texts("SELECT count(*) FROM switchback_things.versions WHERE counter = 1"))
                    .containsExactly(String.valueOf(size));
            if (splitting) {
                assertThat(run.newTexts(CODES)).containsExactly("1 1 1 1");
            }
        }
    }

    /** Each function that the statement called, and how often. */
    private static List<String> calls(Database database, String statement) throws SQLException {
        database.alterAsSuperuser("BEGIN; SET LOCAL track_functions = 'pl';" + statement + """
                ;DROP TABLE IF EXISTS calls;
                CREATE TABLE calls AS SELECT funcname || ' ' || calls FROM pg_stat_xact_user_functions;
                GRANT SELECT ON calls TO PUBLIC;
                COMMIT""");
        return database.texts("TABLE calls");
    }
}
