package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.Seals;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two links are cut over to a server whose {@code pg_locks} fails whoever reads it. */
class SealWithoutLockTableTest {
    private static final String VOUCHED = "SET LOCAL switchback.at_gate = on; SET LOCAL switchback.only_writes = on; ";
    private static final String WRITE = "UPDATE people SET n = 1 WHERE id = 2";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void cutOver() throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, n integer); INSERT INTO people VALUES (%d, 0)";
        rig = new MoveRig(
                Stream.of(2, 1).map(schema::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();
        showLocks("1 / (pid - pid) = 1");
    }

    @AfterEach
    void close() throws SQLException {
        showLocks("true");
        rig.close();
    }

    @Test
    void anEverydayCommitDoesWithoutAndStillCountsAsApartOnceItIsLost() throws SQLException {
        rig.holding()
                .write(
                        Stream.of("2", "4")
                                .map(id -> rig.operation(Kind.PUT, List.of(id), "{\"n\": 7}"))
                                .toList(),
                        Duration.ofSeconds(20));
        assertThat(rig.old.texts("SELECT n FROM people")).containsExactly("7", "7");
        rig.lose(VOUCHED + WRITE);

        showLocks("true");
        Rig.served(rig.wrapped("UPDATE people SET n = 5 WHERE id = 1"));
    }

    @Test
    void whateverMayHaveLockedOrWrittenMoreIsLookedUp() throws SQLException {
        assertLooks(WRITE);
        for (var doneAndUndone : Map.of(
                        "CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'SELECT FROM people FOR KEY SHARE'",
                        "DROP FUNCTION f",
                        "CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK people; END'",
                        "DROP FUNCTION f",
                        "CREATE VIEW v AS SELECT FROM (SELECT FROM people FOR UPDATE) p",
                        "DROP VIEW v",
                        "CREATE TABLE t (); CREATE POLICY p ON t USING (EXISTS (SELECT FROM people FOR UPDATE))",
                        "DROP TABLE t",
                        "ALTER TABLE people ADD CONSTRAINT k FOREIGN KEY (n) REFERENCES people NOT VALID",
                        "ALTER TABLE people DROP CONSTRAINT k")
                .entrySet()) {
            next.alter(doneAndUndone.getKey());
            assertLooks(VOUCHED + WRITE);
            next.alter(doneAndUndone.getValue());
        }
        next.alter("CREATE TABLE notes (id integer); GRANT ALL ON notes TO PUBLIC");
        assertLooks(VOUCHED + WRITE + "; INSERT INTO notes VALUES (1)");
        assertLooks(VOUCHED + WRITE + "; SELECT lo_create(0)");

        try (HeldSession session = rig.begin(VOUCHED + WRITE)) {
            session.commit();
        }
    }

    @Test
    void aForeignKeyNeedsNoLookWhereItHasSurelyCheckedOrSurelyNot() throws SQLException {
        next.alter("""
                CREATE TABLE grades (id integer PRIMARY KEY); INSERT INTO grades VALUES (0), (1);
                ALTER TABLE people ADD FOREIGN KEY (n) REFERENCES grades""");
        String ofAnotherLink = "UPDATE people SET n = NULL WHERE id = 1";

        assertLooks(VOUCHED + WRITE);
        rig.lose(VOUCHED + "DELETE FROM people WHERE id = 2");
        showLocks("true");
        Rig.served(rig.wrapped(ofAnotherLink));
        Seals seals = rig.side(0, false).seals();
        rig.startAgent().awaitUntil(() -> seals.look().transactions().isEmpty());
        rig.stopAgent();

        showLocks("1 / (pid - pid) = 1");
        rig.lose(VOUCHED + "INSERT INTO people VALUES (4, 0)");
        showLocks("true");
        assertThatThrownBy(() -> Rig.served(rig.wrapped(ofAnotherLink)))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
    }

    @Test
    void anotherTablesKeyIsLookedUpWheneverItHasLocked() throws SQLException {
        next.alter("CREATE TABLE t (id integer REFERENCES people)");
        String deletion = "DELETE FROM people WHERE id = 2";

        assertLooks(VOUCHED + deletion);
        assertLooks(VOUCHED + "UPDATE people SET id = 4 WHERE id = 2");
        try (HeldSession session = rig.begin(VOUCHED + WRITE)) {
            assertThat(next.texts("SELECT mode FROM pg_lock_status() WHERE relation = 't'::regclass"))
                    .isEmpty();
            session.commit();
        }

        showLocks("true");
        rig.lose(VOUCHED + deletion);
        assertThatThrownBy(() -> Rig.served(rig.wrapped("UPDATE people SET n = 5 WHERE id = 1")))
                .hasFieldOrPropertyWithValue("SQLState", "40001");
    }

    private void showLocks(String condition) throws SQLException {
        next.alterAsSuperuser("SET allow_system_table_mods = on;"
                + " CREATE OR REPLACE VIEW pg_catalog.pg_locks AS SELECT * FROM pg_lock_status() WHERE " + condition);
    }

    private void assertLooks(String sql) throws SQLException {
        try (HeldSession session = rig.begin("SET LOCAL switchback.at_gate = on; " + sql)) {
            assertThatThrownBy(session::seal).hasMessageContaining("division by zero");
        }
    }
}
