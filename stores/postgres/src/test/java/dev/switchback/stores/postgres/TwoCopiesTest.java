package dev.switchback.stores.postgres;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After cutover, the port commits nothing that only the new store would have. */
class TwoCopiesTest {
    private static final String SALES = """
            CREATE TABLE sales (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
            CREATE TABLE early PARTITION OF sales FOR VALUES FROM (0) TO (10);
            CREATE TABLE late PARTITION OF sales FOR VALUES FROM (10) TO (20);
            INSERT INTO sales VALUES (1, 1), (11, 1);
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
            GRANT SELECT ON sales TO clerk""";

    private static final List<String> WITH_ONE_COPY = List.of(
            "ALTER TABLE late DISABLE TRIGGER USER; UPDATE late SET amount = 2; ALTER TABLE late ENABLE TRIGGER USER",
            "DROP TABLE late; CREATE TABLE late PARTITION OF sales FOR VALUES FROM (10) TO (20)",
            "ALTER TABLE sales DETACH PARTITION late; ALTER TABLE sales ATTACH PARTITION late FOR VALUES FROM (10) TO (20)",
            "DROP TABLE late",
            "REVOKE SELECT ON sales FROM clerk",
            "COMMENT ON TABLE sales IS 'sold'",
            "CREATE SCHEMA more; UPDATE sales SET amount = 2",
            "SAVEPOINT a; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk; RELEASE a",
            "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET work_mem = 5000', current_database()); END $$");

    private static final List<String> HARMLESS = List.of(
            "CREATE TEMP TABLE staged (id serial PRIMARY KEY, note text) ON COMMIT DROP",
            "SAVEPOINT a; CREATE SCHEMA undone; ALTER TABLE late DISABLE TRIGGER USER; ROLLBACK TO a",
            "LOCK sales; ANALYZE sales",
            "CREATE TABLE IF NOT EXISTS sales ()");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommitIsJudgedByWhatItTouched(boolean isGroup) throws SQLException {
        try (MoveRig rig =
                isGroup ? MoveRig.ofGroup(SALES) : new MoveRig(SALES, Json.MAPPER.readTree("{\"sales\": [\"id\"]}"))) {
            rig.start().fill().cutOver();
            for (String part : HARMLESS) {
                commit(rig, part + "; UPDATE sales SET amount = amount + 1");
            }
            assertSoftly(softly -> WITH_ONE_COPY.forEach(change -> softly.assertThatCode(() -> commit(rig, change))
                    .as(change)
                    .hasMessageContaining("a rollback would lose that")));
        }
    }

    @Test
    void soIsOneThatChangesWhatNoDefinitionShows() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SALES + """
                ; CREATE TABLE rate (year int); CREATE TABLE rate_next (year int); CREATE TYPE pair AS (x int);
                CREATE VIEW sold AS TABLE sales; CREATE MATERIALIZED VIEW ids AS SELECT id, 'a' AS note FROM sales;
                CREATE INDEX by_note ON ids (note); CREATE TRIGGER mine BEFORE UPDATE ON sales FOR EACH ROW EXECUTE FUNCTION stamp()""")) {
            rig.start().fill().cutOver();
            commit(rig, "CREATE OR REPLACE VIEW sold AS TABLE sales; GRANT SELECT ON sales TO clerk");
            commit(rig, "REFRESH MATERIALIZED VIEW ids; REINDEX INDEX by_note");
            commit(
                    rig,
                    "ALTER TABLE sales DISABLE TRIGGER mine; UPDATE sales SET amount = 3; ALTER TABLE sales ENABLE TRIGGER mine");
            commit(rig, "SET TRANSACTION READ ONLY; SELECT pg_current_xact_id()");
            commit(rig, """
                    CREATE FUNCTION pg_temp.put() RETURNS void LANGUAGE sql AS 'INSERT INTO rate VALUES (1)';
                    CREATE TEMP TABLE staged AS SELECT pg_temp.put()::text; DROP TABLE staged; DROP FUNCTION pg_temp.put()""");

            assertSoftly(softly -> List.of(
                            "ALTER TABLE rate RENAME TO spare; ALTER TABLE rate_next RENAME TO rate; ALTER TABLE spare RENAME TO rate_next",
                            "CREATE TRIGGER kept INSTEAD OF DELETE ON sold FOR EACH ROW EXECUTE FUNCTION stamp()",
                            "CREATE RULE kept AS ON DELETE TO sold DO INSTEAD NOTHING",
                            "CREATE UNIQUE INDEX ON ids (id)",
                            "ALTER INDEX by_note RENAME TO by_remark",
                            "ALTER VIEW sold ALTER amount SET DEFAULT 7",
                            "ALTER VIEW sold RENAME amount TO total",
                            "GRANT SELECT (amount) ON sold TO clerk",
                            "ALTER TYPE pair ADD ATTRIBUTE y int")
                    .forEach(change -> softly.assertThatCode(() -> commit(rig, change))
                            .as(change)
                            .hasMessageContaining("a rollback would lose that")));
        }
    }

    private static void commit(MoveRig rig, String sql) throws SQLException {
        try (HeldSession session = rig.begin(rig.next.getFirst().connectOwner(), sql)) {
            session.commit();
        }
    }
}
