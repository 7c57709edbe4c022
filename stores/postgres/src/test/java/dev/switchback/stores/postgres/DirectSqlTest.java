package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GateTest.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** SQL that bypasses the port: it is recorded from adoption on, named by a plan, and refused in a move. */
class DirectSqlTest {
    private static final String SCHEMA = """
            CREATE TABLE people (id integer PRIMARY KEY, n integer NOT NULL DEFAULT 0);
            INSERT INTO people VALUES (1), (2), (3)""";
    private static final Epoch READMIT = new Epoch(1000);
    private static final JsonNode PEOPLE = Json.MAPPER.readTree("{\"people\": [\"id\"]}");

    @Test
    void aMoveRefusesItUntilTheNewStoreIsDetached() throws SQLException {
        try (MoveRig move =
                        new MoveRig(SCHEMA, PEOPLE).refusingDirectSql().start().fill();
                PortSession port = new PortSession(move.old, "main")) {
            for (String write :
                    List.of("UPDATE people SET n = 1", "DELETE FROM people", "INSERT INTO people VALUES (4)")) {
                assertFails(() -> move.old.write(write), "SB421");
            }
            move.old.write("TABLE people");
            port.begin().run("UPDATE people SET n = 2 WHERE id = 2; COMMIT");
            Rig.served(move.send(Kind.DELETE, "3", null));

            move.detach();

            move.old.write("UPDATE people SET n = 1 WHERE id = 1");
            assertThat(move.old.texts("SELECT n FROM people ORDER BY id")).containsExactly("1", "2");
            assertThatThrownBy(move::inspectReattach).hasMessageContaining("application (PostgreSQL JDBC Driver)");
        }
    }

    @Test
    void whereItIsAllowedItWaitsOutTheReadmitOfTheNewStore() throws Exception {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                Connection repeatable = move.old.connectApplication();
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            Standing closed = beginReadmit(move);

            assertFails(
                    () -> Database.execute(
                            repeatable, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM people WHERE id = 2"),
                    "40001");
            Future<?> write = waitingWrite(move, threads);
            Fences old = move.side(true).fences();
            old.endReadmit(READMIT, closed);
            old.open(Collections.nCopies(16, READMIT), Fences.Occasion.READMIT, Rig.PATIENT);

            write.get();
        }
    }

    @Test
    void butItGivesWayToAReadmitThatNeedsItsLocks() throws Exception {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            beginReadmit(move);

            Future<?> beforeTheFloor = waitingWrite(move, threads);
            assertThat(move.side(true).tombstones().raiseFloor(100)).isTrue();
            assertThatThrownBy(beforeTheFloor::get).cause().hasFieldOrPropertyWithValue("SQLState", "40001");

            Future<?> beforeItsRow = waitingWrite(move, threads);
            move.old.alter("BEGIN; SET LOCAL application_name = switchback; SELECT FROM people FOR UPDATE; COMMIT");
            assertThatThrownBy(beforeItsRow::get).cause().hasFieldOrPropertyWithValue("SQLState", "40001");
        }
    }

    @Test
    void whereItIsRefusedItWaitsForNoReadmit() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).refusingDirectSql().start()) {
            beginReadmit(move);

            assertThatThrownBy(() -> move.old.write("UPDATE people SET n = 1")).hasMessageContaining("one copy");
        }
    }

    private static Standing beginReadmit(MoveRig move) throws SQLException {
        move.stopAgent();
        String run = move.old
                .texts("SELECT token FROM switchback_" + Fixtures.DATASET + ".boot")
                .getFirst();
        return move.side(true).fences().beginReadmit(READMIT, run, Rig.PATIENT);
    }

    /** Returns once the write has come to the closed fence. */
    private static Future<?> waitingWrite(MoveRig move, ExecutorService threads) throws Exception {
        Future<?> write = threads.submit(() -> {
            try (Connection writer = move.old.connectApplication()) {
                Database.execute(writer, "UPDATE people SET n = 1 WHERE id = 1");
            }
            return null;
        });
        String holders = Names.of(Fixtures.DATASET).template().fill("""
                SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND granted AND (classid::bigint, objid::bigint) = (${fenceLock})
                  AND datname = current_database() AND usename = 'application'""");
        while (!write.isDone() && move.old.texts(holders).isEmpty()) {
            Thread.sleep(5);
        }
        return write;
    }

    @Test
    void aPlanNamesEachWriterButThePortUntilItIsDeclaredGone() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                Database target = Database.newStore();
                PortSession port = new PortSession(rig.database, "main")) {
            port.begin().run("UPDATE people SET n = 1; COMMIT");
            rig.database.write("SET application_name = 'undone'; BEGIN; UPDATE people SET n = 1; ROLLBACK");
            assertThat(named(rig, target)).isEmpty();

            rig.database.write("SET application_name = 'nightly 4711'; UPDATE people SET n = 2");
            rig.database.write("SET application_name = 'nightly 4712'; DELETE FROM people WHERE false");
            rig.database.write("SET application_name = 'web'; UPDATE people SET n = 3");

            assertThat(named(rig, target)).contains("[\"application (nightly *)\",\"application (web)\"]");
            assertThat(named(rig, target, "application (web)")).contains("[\"application (nightly *)\"]");
            assertThat(named(rig, target, "application")).isEmpty();
        }
    }

    @Test
    void recordingNeitherHoldsUpNorFailsWritersOfOneName() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                Connection first = rig.database.connectApplication();
                Connection second = rig.database.connectApplication()) {
            Database.execute(second, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET lock_timeout = '1s'; SELECT 1");
            Database.execute(first, "BEGIN; UPDATE people SET n = 1 WHERE id = 1");
            Database.execute(second, "UPDATE people SET n = 1 WHERE id = 2");
            Database.execute(first, "COMMIT");
            Database.execute(second, "UPDATE people SET n = 1 WHERE id = 3; COMMIT");

            assertThat(rig.database.texts("SELECT count(*) FROM switchback_" + Fixtures.DATASET + ".direct_writers"))
                    .containsExactly("1");
        }
    }

    @Test
    void aPlanNamesTheTablesWhoseKeysOrTriggersWriteTheMovingOnes() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE firms (id integer PRIMARY KEY);
                CREATE TABLE teams (id integer PRIMARY KEY, firm integer REFERENCES firms ON DELETE CASCADE);
                CREATE TABLE grades (id integer PRIMARY KEY);
                CREATE TABLE people (id integer PRIMARY KEY, n integer REFERENCES grades, team integer REFERENCES teams ON DELETE SET NULL);
                CREATE TABLE raises (id integer);
                CREATE TABLE reports (id integer);
                CREATE FUNCTION promote() RETURNS void LANGUAGE sql AS 'UPDATE public."people" SET n = n + 1';
                CREATE FUNCTION raised() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM promote(); RETURN NULL; END';
                CREATE FUNCTION reported() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM people; RETURN NULL; END';
                CREATE TRIGGER raised AFTER INSERT ON raises EXECUTE FUNCTION raised();
                CREATE TRIGGER reported AFTER INSERT ON reports EXECUTE FUNCTION reported()""", PEOPLE).adopt();
                Database target = Database.newStore()) {
            assertThat(named(rig, target))
                    .contains("table public.raises, by the trigger raised")
                    .contains("[\"table public.firms\",\"table public.raises\",\"table public.teams\"]");
        }
    }

    private static String named(Rig rig, Database target, String... gone) {
        return rig
                .rehearseMove(
                        Fixtures.plan(Json.MAPPER.createObjectNode(), "next", null)
                                .withDirectSql(new DirectSql(false, List.of(gone))),
                        target)
                .warnings()
                .stream()
                .filter(warning -> warning.code().equals(DirectSql.BLOCKER))
                .map(Blocker::toString)
                .findFirst()
                .orElse("");
    }
}
