package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.router.sql.numbers.TableNumbers;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an application or an operator does with no fault, and the port must not get in the way of. */
class OrdinaryWorkTest extends PortFixture {
    private static final String REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

    @Test
    void aStandbyThatIsAddedToTheAddressEndsNoSession() {
        Destination before = store.at("127.0.0.1");
        List<Destination.Host> hosts =
                List.of(before.server().hosts().getFirst(), new Destination.Host("localhost", StandInStore.PORT));
        try (RawClient client = client()) {
            client.ask("SELECT pg_advisory_lock(7); BEGIN; INSERT INTO notes VALUES (1)");

            router.detachTo(new Destination(
                    store.name,
                    new Destination.Server(hosts, store.name, "prefer", ""),
                    before.enterSql(),
                    before.typeNames()));
            assertSilent(client);

            assertThat(client.ask("COMMIT; SELECT pg_advisory_unlock(7)")).isEqualTo("C:COMMIT T D:t C:SELECT 1 Z:I");
        }
    }

    @Test
    void aSessionWhosePasswordHasChangedEndsAtAHandoffSoThatItsPoolReplacesIt() throws SQLException {
        String role = "of_" + store.name;
        StandInStore.asSuperuser(store.name, "CREATE ROLE " + role + " LOGIN PASSWORD 'first'");
        String url = "jdbc:postgresql://127.0.0.1:" + port.address().getPort() + "/notes";
        try (Connection earlier = DriverManager.getConnection(url, role, "first")) {
            earlier.createStatement().execute("SELECT");
            StandInStore.asSuperuser(store.name, "ALTER ROLE " + role + " PASSWORD 'second'");
            try (var _ = DriverManager.getConnection(url, role, "second")) {
                assertThat(port.tryLogin(role, "notes", store.at("localhost")).join())
                        .isPresent();
            }
            handOff("NEW");

            assertThatThrownBy(() -> earlier.createStatement().execute("SELECT"))
                    .hasFieldOrPropertyWithValue("SQLState", "57P01");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ISOLATION LEVEL REPEATABLE READ            | READ ONLY                                 | 0
            ISOLATION LEVEL SERIALIZABLE, READ ONLY    | ''                                        | 0
            ISOLATION LEVEL REPEATABLE READ, READ ONLY | READ WRITE                                | 1
            ISOLATION LEVEL REPEATABLE READ            | READ ONLY, ISOLATION LEVEL READ COMMITTED | 1
            ISOLATION LEVEL READ COMMITTED             | READ ONLY                                 | 1""")
    void aReportHoldsNoGateWhereverItsModesWereSet(String ofSession, String ofBlock, int gatesHeld) {
        store.turn("OLD");
        try (RawClient client = client()) {
            client.ask("BEGIN READ ONLY; TABLE notes; COMMIT");
            client.ask("SET SESSION CHARACTERISTICS AS TRANSACTION " + ofSession);

            assertThat(client.ask("BEGIN " + ofBlock + "; SELECT count(*) FROM pg_locks"
                            + " WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'"))
                    .contains("D:" + gatesHeld);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT pg_advisory_lock(7); %s; TABLE notes", "%s; SELECT pg_try_advisory_xact_lock(7)"})
    void butOneWithAnAdvisoryLockDoes(String form) {
        store.turn("OLD");
        try (RawClient client = client()) {
            List.of(form.formatted(REPORT).split(";", -1)).forEach(client::ask);

            assertThatThrownBy(() -> store.execute("BEGIN; LOCK gate_2.gate IN SHARE MODE NOWAIT"))
                    .hasMessageContaining("could not obtain lock");
        }
    }

    @Test
    void andItGetsNoneOnceTheHandoffHasPassedIt() {
        store.turn("OLD");
        try (RawClient client = client()) {
            client.ask(REPORT + "; TABLE notes");
            handOff("NEW");

            assertThat(client.ask("TABLE notes")).endsWith("Z:T");
            assertThat(client.ask("SELECT pg_try_advisory_xact_lock(7)")).isEqualTo("T E:40001 Z:E");
        }
    }

    @Test
    void aSessionThatWritesInAStoreWithNoAuthorityIsMadeKnownToContract() {
        store.turn("OLD");
        router.leftBehind = true;
        try (RawClient client = client()) {
            client.ask("TABLE notes; DELETE FROM late");
            assertThat(port.sessions().getFirst().anchor()).isNull();
            client.ask("INSERT INTO late VALUES (1)");
            assertThat(port.sessions().getFirst().anchor()).isEqualTo(PortSessions.WRITES_WHAT_STAYS);
        }
    }

    @Test
    void aProcedureMayCommitAsOftenAsItLikes() {
        store.turn("OLD");
        try (RawClient client = client()) {
            assertThat(client.ask("""
                    DO $$ BEGIN FOR n IN 1..1200 LOOP
                      RAISE INFO SQLSTATE 'SB001' USING MESSAGE = json_build_object('dataset', 'notes', 'transaction', n);
                      COMMIT;
                    END LOOP; END $$""")).isEqualTo("C:DO Z:I");
        }
        assertThat(router.calls).contains("settle");
    }

    @Test
    void andWhatItHasCommittedIsKeptAndSettledEvenIfItThenFails() {
        store.turn("OLD");
        router.aroundProcedure = new Entry.AroundProcedure(
                "SELECT count(*)::text FROM notes", "INSERT INTO notes VALUES ($1::text::int)");
        try (RawClient client = client()) {
            assertThat(client.ask("DO $$ BEGIN COMMIT; END $$")).isEqualTo("C:DO Z:I");
            assertThat(router.calls).contains("settle");
            assertThat(client.ask("DO $$ BEGIN COMMIT; RAISE 'no'; END $$")).isEqualTo("E:P0001 Z:I");
            assertThat(client.ask("VACUUM notes")).isEqualTo("C:VACUUM Z:I");
            assertThat(store.ids()).containsExactly("0", "1");

            router.aroundProcedure = new Entry.AroundProcedure("SELECT 1 / 0", "SELECT 1 / length($1)");
            assertThat(client.ask("DO $$ BEGIN COMMIT; END $$")).endsWith("E:08007 Z:I");
            assertThat(client.ask("SELECT 1")).endsWith("Z:I").doesNotContain("E:");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 2_000_000})
    void andMayHaveALongArgument(int bytes) {
        store.execute("""
                CREATE PROCEDURE keep(given bytea) LANGUAGE plpgsql AS $$ BEGIN
                  INSERT INTO notes VALUES (length(given));
                  COMMIT;
                END $$""");
        try (RawClient client = client()) {
            client.send(parse("", "CALL keep($1)")
                    .andThen(bindAndRun("", new byte[bytes]))
                    .andThen(SYNC));

            assertThat(client.read()).isEqualTo("1 2 C:CALL Z:I");
        }
        assertThat(store.ids()).containsExactly(String.valueOf(bytes));
    }

    @Test
    void afterCutoverADeferredRuleWaitsForAllThatADeferredTriggerWrites() {
        store.execute("""
                CREATE TABLE ledger (cents int);
                CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  RAISE NOTICE 'posting';
                  INSERT INTO ledger VALUES (NEW.id); INSERT INTO ledger VALUES (-1); RETURN NULL;
                END $$;
                CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF (SELECT sum(cents) FROM ledger) <> 0 THEN RAISE check_violation; END IF; RETURN NULL;
                END $$;
                CREATE CONSTRAINT TRIGGER post AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
                CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced()""");
        router.firesInTurns = true;
        store.turn("NEW");
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO notes VALUES (1)")).isEqualTo("N:00000 C:INSERT 0 1 Z:I");
            assertThat(client.ask("INSERT INTO notes VALUES (2)")).isEqualTo("N:00000 E:23514 Z:I");
        }
        assertThat(store.texts("TABLE ledger")).containsExactly("1", "-1");
    }

    @Test
    void alsoIfItWritesThroughAFunctionInSql() {
        store.execute("""
                CREATE TABLE parents (id int PRIMARY KEY);
                CREATE TABLE children (parent int REFERENCES parents INITIALLY DEFERRED);
                CREATE FUNCTION add_child(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO children VALUES (id)';
                CREATE FUNCTION add_both() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  PERFORM add_child(NEW.id); INSERT INTO parents VALUES (NEW.id); RETURN NULL;
                END $$;
                CREATE CONSTRAINT TRIGGER add_both AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_both()""");
        router.firesInTurns = true;
        store.turn("NEW");
        try (RawClient client = client()) {
            assertThat(client.ask("INSERT INTO notes VALUES (1)")).isEqualTo("C:INSERT 0 1 Z:I");
        }
    }

    @ParameterizedTest
    @CsvSource({"UTF8, true", "utf8, false"})
    void r2dbcIsNotTakenForPgjdbc(String encoding, boolean isPgjdbc) {
        Map<String, String> login = Map.of("client_encoding", encoding, "DateStyle", "ISO", "TimeZone", "UTC");

        assertThat(new TableNumbers(login).areWatched()).isEqualTo(isPgjdbc);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"NOTIFY jobs", "SELECT pg_catalog.pg_notify('jobs', '')", "DO $$ BEGIN NOTIFY jobs; END $$"})
    void theStoreIsToldOfAWriterThatNotifies(String sql) {
        store.turn("NEW");
        try (RawClient client = client()) {
            client.ask("INSERT INTO notes VALUES (1)");
            assertThat(router.calls).doesNotContain("sealNotifying");
            client.ask("DELETE FROM notes; " + sql);
            assertThat(router.calls).contains("sealNotifying");
        }
    }
}
