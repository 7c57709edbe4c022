package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Verdict;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A deferred trigger posts two lines to a ledger that stays behind, and a deferred rule wants them to balance. */
class DeferredRulesTest {
    private static final String SCHEMA = """
            CREATE TABLE payments (id int PRIMARY KEY, cents int);
            CREATE TABLE ledger (cents int);
            CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO ledger VALUES (NEW.cents); INSERT INTO ledger VALUES (-5); RETURN NULL;
            END $$;
            CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              IF (SELECT sum(cents) FROM ledger) <> 0 THEN RAISE check_violation; END IF; RETURN NULL;
            END $$;
            CREATE CONSTRAINT TRIGGER post AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
            CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced()""";

    @Test
    void theRuleWaitsForBothLinesInARoutedWriteAndInALanding() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"payments\": [\"id\"]}"))) {
            Rig.served(rig.send(Operation.Kind.PUT, "1", "{\"cents\": 5}"));
            rig.start().fill().cutOver();
            Rig.served(rig.send(Operation.Kind.PUT, "2", "{\"cents\": 5}"));
            try (HeldSession session = rig.begin("INSERT INTO payments VALUES (3, 5), (4, 5)")) {
                assertThat(session.commit()).isInstanceOf(Verdict.Yes.class);
            }
            try (HeldSession session = rig.begin("INSERT INTO payments VALUES (5, 6)")) {
                assertThat(session.commit()).hasFieldOrPropertyWithValue("sqlState", "23514");
            }
            assertThat(rig.old.texts("TABLE ledger")).hasSize(8);

            try (PortSession session = new PortSession(rig.next.getFirst(), "next")) {
                assertThat(session.enter().get("fires_in_turns").asBoolean()).isFalse();
                rig.next.getFirst().alter("""
                        CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                        CREATE TABLE notes ();
                        CREATE CONSTRAINT TRIGGER noted AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION noted()""");
                assertThat(session.enter().get("fires_in_turns").asBoolean()).isTrue();
                rig.next
                        .getFirst()
                        .alter("CREATE FUNCTION writer() RETURNS xid LANGUAGE sql AS 'SELECT xmin FROM notes'");
                assertThat(session.enter().get("fires_in_turns").asBoolean()).isFalse();
            }
        }
    }

    @Test
    void soDoesAKeyIfTheTriggerWritesThroughAFunctionInSql() throws SQLException {
        String schema = """
                CREATE TABLE payments (id int PRIMARY KEY, cents int);
                CREATE TABLE parents (id int PRIMARY KEY);
                CREATE TABLE children (parent int REFERENCES parents INITIALLY DEFERRED);
                CREATE FUNCTION add_child(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO children VALUES (id)';
                CREATE FUNCTION add_both() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM add_child(NEW.id); INSERT INTO parents VALUES (NEW.id); RETURN NULL;
                END $$;
                CREATE CONSTRAINT TRIGGER add_both AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_both()""";
        try (MoveRig rig = new MoveRig(schema, Json.MAPPER.readTree("{\"payments\": [\"id\"]}"))) {
            Rig.served(rig.send(Operation.Kind.PUT, "1", "{\"cents\": 5}"));
            rig.start().fill().cutOver();

            try (HeldSession session = rig.begin("INSERT INTO payments VALUES (2, 5)")) {
                assertThat(session.commit()).isInstanceOf(Verdict.Yes.class);
            }
            assertThat(rig.old.texts("TABLE children")).containsExactlyInAnyOrder("1", "2");
        }
    }

    /** The block that has locked the table waits for that write to settle, so the two would wait for each other. */
    @Test
    void whatADeferredTriggerWroteAtThePortIsCarriedThoughItsTableHasBeenLockedSince() throws SQLException {
        assertCarriedPastALock(10);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLargeRowThatADeferredTriggerWroteIsCarriedThoughItsTableHasBeenLockedSince() throws SQLException {
        assertCarriedPastALock(40_000);
    }

    private static void assertCarriedPastALock(int rowBytes) throws SQLException {
        String schema = """
                CREATE TABLE pay (id int PRIMARY KEY, n int, seen int, note text); INSERT INTO pay VALUES (1, 0, 0, repeat('x', %d));
                CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE pay SET seen = seen + 1; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER late AFTER UPDATE OF n ON pay INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()""".formatted(rowBytes);
        try (MoveRig rig = MoveRig.ofGroup(schema).start().fill();
                PortSession writer = new PortSession(rig.old, "main");
                PortSession locker = new PortSession(rig.old.connectOwner(), "main", Fixtures.DATASET)) {
            rig.stopAgent();
            writer.begin().run("UPDATE pay SET n = 1").call("before_commit()");
            writer.run("COMMIT");
            locker.begin().run("LOCK pay");

            assertThatCode(() -> rig.side(false)
                            .outbox()
                            .land(rig.side(true).outbox().take(List.of()).parcel()))
                    .doesNotThrowAnyException();
            assertThat(rig.next.getFirst().texts("SELECT seen FROM pay")).containsExactly("1");
        }
    }
}
