package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.Placement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two links are cut over to a server whose {@code pg_locks} fails whoever reads it. */
class SealWithoutLockTableTest {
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
    void anEverydayCommitDoesWithout() throws SQLException {
        rig.holding()
                .write(
                        Stream.of("2", "4")
                                .map(id -> rig.operation(Kind.PUT, List.of(id), "{\"n\": 7}"))
                                .toList(),
                        Duration.ofSeconds(20));
        assertThat(rig.old.texts("SELECT n FROM people")).containsExactly("7", "7");
        Rig.served(rig.wrapped(WRITE));
    }

    @Test
    void soDoesOneThatLocksRowsOrChecksAKey() throws SQLException {
        next.alter("""
                CREATE TABLE grades (id integer PRIMARY KEY); INSERT INTO grades VALUES (0), (1);
                ALTER TABLE people ADD FOREIGN KEY (n) REFERENCES grades""");

        Rig.served(rig.wrapped("SELECT FROM people FOR UPDATE; " + WRITE));
    }

    @Test
    void whateverMayHaveWrittenMoreIsLookedUp() throws SQLException {
        next.alter("CREATE TABLE notes (id integer); GRANT ALL ON notes TO PUBLIC");

        assertLooks(WRITE + "; INSERT INTO notes VALUES (1)");
        assertLooks(WRITE + "; SELECT lo_create(0)");
    }

    private void showLocks(String condition) throws SQLException {
        next.alterAsSuperuser("SET allow_system_table_mods = on;"
                + " CREATE OR REPLACE VIEW pg_catalog.pg_locks AS SELECT * FROM pg_lock_status() WHERE " + condition);
    }

    private void assertLooks(String sql) throws SQLException {
        try (HeldSession session = rig.begin(sql)) {
            assertThatThrownBy(session::seal).hasMessageContaining("division by zero");
        }
    }
}
