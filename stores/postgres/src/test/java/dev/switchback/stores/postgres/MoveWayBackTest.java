package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Slicing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move's rollback first gives the old store what has reached only the new one. */
class MoveWayBackTest {
    private static final String STAFF = """
            CREATE TABLE staff (id int PRIMARY KEY, pay int) PARTITION BY RANGE (id);
            CREATE TABLE early PARTITION OF staff FOR VALUES FROM (0) TO (10);
            CREATE TABLE late PARTITION OF staff DEFAULT;
            INSERT INTO staff VALUES (1, 100), (2, 100), (11, 100);""";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupsLoadArrivesWhateverOrderItsKeysNeed(boolean removing) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(
                "CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff); INSERT INTO staff VALUES (0), (1)")) {
            rig.start().fill().cutOver().next.getFirst().alter("""
                    BEGIN; ALTER TABLE staff DISABLE TRIGGER USER;
                    INSERT INTO staff SELECT n, 600 FROM generate_series(2, 600) n; UPDATE staff SET boss = 600; DELETE FROM staff WHERE id = 0;
                    ALTER TABLE staff ENABLE TRIGGER USER; COMMIT""");

            (removing ? rig.beginDetach(true) : rig.beginHandoff(true)).awaitRoutes();

            assertThat(rig.old.texts("SELECT boss FROM staff")).hasSize(600).containsOnly("600");
        }
    }

    @Test
    void anOpenLoadIsAwaitedAndMayTradeUniqueValues() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(
                        "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE NOT NULL); INSERT INTO items SELECT n, n FROM generate_series(1, 600) n");
                Connection loader = rig.start().fill().cutOver().next.getFirst().connectOwner()) {
            Database.execute(
                    loader,
                    "BEGIN;" + WayBackTest.load("items", "code = -code")
                            + WayBackTest.load("items", "code = 601 - id"));

            rig.beginHandoff(true).awaitWaiting("with our triggers off");
            Database.execute(loader, "COMMIT");

            assertThat(rig.awaitRoutes().old.texts("SELECT id + code FROM items"))
                    .containsOnly("601");
        }
    }

    @Test
    void aRollbackThatComesAsAReadmitCarriesItToo() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(
                "CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE NOT NULL); INSERT INTO items SELECT n, n FROM generate_series(1, 5100) n")) {
            rig.start()
                    .fill()
                    .cutOver()
                    .next
                    .getFirst()
                    .alter(WayBackTest.load("items", "code = -code") + WayBackTest.load("items", "code = 5101 - id"));

            rig.backUp(rig.next.getFirst()).restore();
            assertThat(rig.beginHandoff(true).readmit().awaitRoutes().old.texts("SELECT DISTINCT id + code FROM items"))
                    .containsOnly("5101");
        }
    }

    @ParameterizedTest
    @CsvSource({"5100, 0", "1800, 10000"})
    void aTradeOfManyUniqueValuesArrivesByAReadmitIfNoTransactionHoldsIt(int rows, int width) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE NOT NULL, note text);
                INSERT INTO items SELECT n, n, repeat('x', %d) FROM generate_series(1, %d) n""".formatted(width, rows))) {
            rig.start()
                    .fill()
                    .cutOver()
                    .next
                    .getFirst()
                    .alter(WayBackTest.load("items", "code = -code")
                            + WayBackTest.load("items", "code = " + rows + " - id"));

            rig.beginHandoff(true);
            if (width > 0) {
                rig.readmitUntilOpen();
            }

            assertThat(rig.awaitRoutes().old.texts("SELECT DISTINCT id + code FROM items"))
                    .containsExactly(String.valueOf(rows));
        }
    }

    @Test
    void aLoadAfterTheLastLookStopsTheClose() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(STAFF)) {
            rig.start().fill().cutOver().stopAgent();
            rig.side(false).loads().orElseThrow().noteSeen();
            rig.next.getFirst().alter(WayBackTest.load("early", "pay = 7"));

            assertThatThrownBy(() -> rig.side(false)
                            .fences()
                            .close(Collections.nCopies(Slicing.BUCKETS, new Epoch(99)), Rig.PATIENT))
                    .hasMessageContaining("has just begun");
            assertThat(rig.startAgent().rollBack().old.texts("SELECT pay FROM early"))
                    .containsOnly("7");
        }
    }

    @Test
    void aLoadThatNoRollbackCouldCarryOutlastsItsTables() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(STAFF)) {
            Database next = rig.start().fill().cutOver().next.getFirst();
            next.alter(WayBackTest.load("early", "pay = 7"));
            rig.remove();

            assertThat(next.texts("SELECT fields ->> 'pay' FROM switchbackkept_" + Fixtures.DATASET + ".rows"))
                    .contains("7");
        }
    }

    @Test
    void aRecordThatTheOldStoreRefusesIsServedUntilItIsChanged() throws SQLException {
        try (MoveRig rig = new MoveRig(STAFF, Json.MAPPER.readTree("{\"staff\": [\"id\"]}"))) {
            rig.start().fill().cutOver().old.alter("ALTER TABLE early ADD CHECK (pay < 150)");
            rig.next.getFirst().alter(WayBackTest.load("early", "pay = 110 * id") + "DROP TABLE late");

            rig.beginHandoff(true).awaitWaiting("the old store refuses 1 of the records");
            try (HeldSession session = rig.begin("UPDATE staff SET pay = pay - 100 WHERE id = 2")) {
                session.commit();
            }

            assertThat(rig.awaitRoutes().old.texts("SELECT pay FROM staff ORDER BY id"))
                    .containsExactly("110", "120");
        }
    }
}
