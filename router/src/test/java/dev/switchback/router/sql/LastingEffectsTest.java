package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rollback does not undo happens once, whatever fails. A sequence counts the runs. */
class LastingEffectsTest extends PortFixture {
    private static final String DECLARE = "DECLARE job NO SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 9)";

    @BeforeEach
    void makeCode() {
        StandInStore.asSuperuser(store.name, "CREATE EXTENSION dblink; CREATE EXTENSION pgcrypto");
        store.execute("""
                CREATE SEQUENCE runs;
                CREATE FUNCTION claim() RETURNS bool LANGUAGE sql AS 'SELECT pg_try_advisory_lock(1)';
                CREATE FUNCTION "Begin job"() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN claim(); END';
                CREATE VIEW claimed AS SELECT pg_try_advisory_lock(1);
                CREATE VIEW nested AS TABLE claimed;
                CREATE FUNCTION skip_one() RETURNS int LANGUAGE plpgsql AS $$
                  DECLARE c refcursor := 'job'; BEGIN MOVE c; RETURN 1; END $$;
                CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN PERFORM dblink_get_connections(); RETURN NULL; END $$;
                CREATE TABLE owners (id int PRIMARY KEY);
                CREATE TABLE audited (id int REFERENCES owners ON DELETE CASCADE);
                CREATE TRIGGER audit AFTER INSERT OR DELETE ON audited EXECUTE FUNCTION audit()""");
    }

    private String runs() {
        return store.texts("SELECT last_value FROM runs").getFirst();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT pg_advisory_lock(1)                | 1
            SELECT pg_advisory_unlock(1)              | 1
            SELECT "Begin job"()                      | 1
            TABLE nested                              | 1
            EXECUTE later                             | 1
            SELECT skip_one()                         | 1
            FETCH job                                 | 1
            SELECT dblink_get_connections()           | 1
            DELETE FROM owners                        | 1
            BEGIN; SELECT claim()                     | 1
            SELECT pg_advisory_xact_lock(1)           | 2
            SELECT gen_random_bytes(1) FROM notes     | 2
            BEGIN; INSERT INTO late VALUES (1)        | 2
            """)
    void aRequestThatIsNotVouchedForRunsAgainOnlyIfThatCannotShow(String sql, String runs) throws Exception {
        store.turn("NEW");
        // The count would otherwise be a write, whose landing needs no vouch.
        store.execute("ALTER SEQUENCE runs SET UNLOGGED");
        try (RawClient client = client()) {
            client.ask(DECLARE + "; PREPARE later AS SELECT claim()");
            router.hold("vouch");
            client.send(query(sql + "; SELECT nextval('runs')"));
            router.awaitHeld("vouch").complete(false);

            assertThat(client.read()).contains("D:" + runs + " C:SELECT 1 Z:").doesNotContain("E:");
            assertThat(runs()).isEqualTo(runs);
        }
    }

    @ParameterizedTest
    @CsvSource({"NEW, vouch", "OLD, settleReads"})
    void aHeldCursorIsReadThroughAnOutage(String mode, String call) {
        store.turn(mode);
        try (RawClient client = client()) {
            client.ask(DECLARE);
            store.execute("UPDATE fence SET unsettled = true");
            router.denied.add(call);

            assertThat(client.ask("FETCH 2 job")).isEqualTo("T D:1 D:2 C:FETCH 2 Z:I");
            assertThat(client.ask("MOVE job; FETCH job")).isEqualTo("C:MOVE 1 T D:4 C:FETCH 1 Z:I");
            assertThat(client.ask("CLOSE job")).isEqualTo("C:CLOSE CURSOR Z:I");
        }
    }

    @Test
    void butNotOneWhoseCommitDidNotSettle() throws Exception {
        store.turn("OLD");
        try (RawClient client = client()) {
            router.hold("settle");
            client.send(query("INSERT INTO notes VALUES (1); DECLARE job CURSOR WITH HOLD FOR TABLE notes"));
            router.awaitHeld("settle").completeExceptionally(new SqlRefusal("40001", "the new store is down"));

            assertThat(client.read()).doesNotContain("DECLARE").endsWith("E:08007 closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
    void norOneWhoseFunctionReadsAtTheCommitWhileAWriteIsUnsettled(String form) {
        store.execute(
                "CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM notes); END'");
        String declare = "DECLARE %s CURSOR WITH HOLD FOR SELECT %s";
        router.readChecks = new Entry.ReadChecks("false", "true", "false", "$1::text IS NULL");
        store.turn("OLD");
        store.execute("UPDATE fence SET unsettled = true");
        try (RawClient client = client()) {
            assertThat(client.ask(form.formatted(declare.formatted("settled", "counted()"))))
                    .doesNotContain("E:");
            router.denied.add("settleReads");
            assertThat(client.ask(form.formatted(declare.formatted("plain", "id FROM notes"))))
                    .doesNotContain("E:");

            assertThat(client.ask(form.formatted(declare.formatted("job", "counted()"))))
                    .endsWith(" closed");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            NEW | vouch       | BEGIN; TABLE notes | FETCH job                  | E:57P01 closed
            NEW | vouch       | BEGIN; TABLE notes | TABLE notes                | E:40001 Z:E
            OLD | settleReads | BEGIN; TABLE notes | FETCH job                  | E:57P01 closed
            OLD | settleReads | BEGIN; TABLE notes | SELECT claim()             | E:57P01 closed
            OLD | settleReads | TABLE notes        | SELECT pg_advisory_lock(1) | E:57P01 closed
            OLD | settleReads | TABLE notes        | SELECT claim()             | E:57P01 closed
            OLD | settleReads | BEGIN; FETCH job   | SELECT random()            | E:40001 Z:E
            """)
    void aSessionEndsRatherThanHearThatSuchARequestHadNoEffect(
            String mode, String call, String before, String sql, String told) {
        store.turn(mode);
        try (RawClient client = client()) {
            client.ask(DECLARE);
            client.ask(before);
            store.execute("UPDATE fence SET unsettled = true");
            router.denied.add(call);

            assertThat(client.ask(sql)).doesNotContain("D:").endsWith(told);
        }
    }

    @Test
    void aFunctionInCIsNotTakenAtItsWord() {
        StandInStore.asSuperuser(store.name, """
                ALTER FUNCTION dblink_get_connections STABLE;
                CREATE VIEW remote AS SELECT dblink_get_connections(); GRANT SELECT ON remote TO PUBLIC""");
        router.readChecks = new Entry.ReadChecks("true", "true", "false", "$1::text IS NULL");
        store.turn("OLD");
        store.execute("UPDATE fence SET unsettled = true");
        router.denied.add("settleReads");
        try (RawClient client = client()) {
            assertThat(client.ask("TABLE notes")).isEqualTo("T C:SELECT 0 Z:I");
            assertThat(client.ask("TABLE remote")).isEqualTo("T E:08007 Z:I");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT dblink_get_connections()", "INSERT INTO audited VALUES (NULL)"})
    void norDoesOneRunAgainWhoseServerIsLost(String sql) throws SQLException, InterruptedException {
        try (RawClient client = client();
                Connection blocker = store.connect()) {
            blocker.createStatement().execute("SELECT pg_advisory_lock(2)");
            client.send(query("BEGIN; " + sql + "; SELECT nextval('runs'), pg_advisory_xact_lock_shared(2)"));
            await(() -> store.hasSessionWaitingFor("advisory"));
            router.detachTo(otherHost());
            await(() -> router.entries.get() > 1);
            blocker.createStatement().execute("SELECT pg_advisory_unlock(2)");

            assertThat(client.read()).endsWith("E:57P01 closed");
            assertThat(runs()).isEqualTo("1");
        }
    }
}
