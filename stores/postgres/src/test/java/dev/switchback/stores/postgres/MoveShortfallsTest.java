package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a move's stores should do for an application, and do not yet. */
class MoveShortfallsTest {
    private static final String NOTES = """
            CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, '')""";

    @Test
    void parallelWorkersReadNoOtherDatasetsCopy() throws SQLException {
        try (MoveRig rig = listed().start().fill();
                PortSession guest = new PortSession(rig.next.getFirst(), "next")) {
            guest.run("""
                    BEGIN; SELECT set_config(name, 'on', true) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query');
                    SET LOCAL enable_indexscan = off""").run("SELECT max(body) FROM notes");

            assertThatThrownBy(() -> guest.call("copies_read('{" + Fixtures.DATASET + "}')"))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");
        }
    }

    @Test
    void aRoleWithNoRightsCannotHoldUpTheWriters() throws SQLException {
        try (MoveRig rig = listed().start().fill();
                Connection writer = rig.old.connectApplication();
                Connection clerk = rig.old.connectClerk()) {
            Database.execute(writer, "BEGIN; SET LOCAL application_name = 'writer'; UPDATE notes SET body = 'a'");
            String lock = rig.old.texts("""
                            SELECT string_agg(format('SELECT pg_advisory_lock(%s)', CASE objsubid
                                     WHEN 1 THEN (classid::bigint << 32 | objid::bigint)::text
                                     ELSE classid::int || ', ' || objid::int END), ';')
                            FROM pg_locks JOIN pg_stat_activity USING (pid)
                            WHERE locktype = 'advisory' AND application_name = 'writer' AND datname = current_database()""").getFirst();
            Database.execute(writer, "COMMIT");
            Database.execute(clerk, lock);

            assertThatCode(() -> Database.execute(writer, "SET lock_timeout = 100; UPDATE notes SET body = 'b'"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSerializableWriterCanNotify() throws SQLException {
        assertCommitsAfterCutover(
                "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; UPDATE notes SET body = 'a'; NOTIFY news");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTransactionCanWriteOverTwentyThousandRows() throws SQLException {
        assertCommitsAfterCutover("INSERT INTO notes SELECT generate_series(2, 20002)");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLostCommitFailsNoWriterOfOtherRows() throws SQLException {
        try (MoveRig rig = listed().start().fill().cutOver()) {
            rig.stopAgent();
            try (HeldSession writer = rig.begin("INSERT INTO notes VALUES (2)")) {
                rig.lose("UPDATE notes SET body = 'lost' WHERE id = 1");
                rig.startAgent().awaitUntil(() -> rig.side(false).seals().look().rolledForward() > 0);

                assertThatCode(writer::commit).doesNotThrowAnyException();
            }
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLargeTableWithNoKeyTakesRowsThatDifferOnlyInXml() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE log (entry xml);
                INSERT INTO log SELECT xmlelement(name line, n, repeat('x', 1000)) FROM generate_series(1, 20000) n""")) {
            rig.start().fill().cutOver();

            assertThatCode(() -> Rig.served(rig.wrapped("INSERT INTO log VALUES ('<line/>')")))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aPartitionedTablesForeignKeyCanBeAddedAgainUnderItsName() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(NOTES + """
                ; CREATE TABLE tags (id int PRIMARY KEY, note int CONSTRAINT of_note REFERENCES notes) PARTITION BY HASH (id);
                CREATE TABLE all_tags PARTITION OF tags FOR VALUES WITH (MODULUS 1, REMAINDER 0)""")) {
            rig.start().fill().old.alter("""
                    ALTER TABLE tags DROP CONSTRAINT of_note,
                      ADD CONSTRAINT of_note FOREIGN KEY (note) REFERENCES notes ON DELETE CASCADE""");

            assertThatCode(rig::inspectAmendment).doesNotThrowAnyException();
        }
    }

    private static MoveRig listed() throws SQLException {
        return new MoveRig(NOTES, Json.MAPPER.readTree("{\"notes\": [\"id\"]}"));
    }

    private static void assertCommitsAfterCutover(String sql) throws SQLException {
        try (MoveRig rig = listed().start().fill().cutOver();
                Connection owner = rig.next.getFirst().connectOwner();
                HeldSession session = rig.begin(owner, sql)) {
            assertThatCode(session::commit).doesNotThrowAnyException();
        }
    }
}
