package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.parse;
import static dev.switchback.router.sql.RawClient.query;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.pgwire.Wire;
import dev.switchback.protocol.routing.TypeNumbering;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** What a session holds follows it to its next server, or the session ends. It never goes on without it. */
class HandoffTest extends PortFixture {
    private static final String FUNCTIONS = """
            CREATE FUNCTION go_east() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET TIME ZONE 'Asia/Tokyo'; END $$;
            CREATE FUNCTION choose(who text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.who', who, false) $$;
            CREATE FUNCTION log_in(who text) RETURNS text LANGUAGE sql AS $$ SELECT choose(who) $$;
            CREATE FUNCTION shuffle() RETURNS void LANGUAGE sql AS $$ SELECT setseed(0.5) $$;
            CREATE FUNCTION claim(job int) RETURNS boolean LANGUAGE sql AS $$ SELECT pg_try_advisory_lock(job) $$""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SET work_mem = '5MB'                                     | SHOW work_mem       | 5MB
            set SESSION "App".who TO 'é'                             | SHOW app.who        | é
            SELECT set_config('app.größe', 'g', false)               | SHOW app.größe      | g
            SELECT set_config('app.who', 'a', false)                 | SHOW app.who        | a
            DO $$ BEGIN EXECUTE 'SET app.who = b'; END $$            | SHOW app.who        | b
            SELECT log_in('c')                                       | SHOW app.who        | c
            SELECT go_east()                                         | SHOW timezone       | Asia/Tokyo
            SET ROLE pg_database_owner                               | SELECT current_user | pg_database_owner
            INSERT INTO late VALUES (1); PREPARE p AS TABLE late     | EXECUTE p           | 1 C:SELECT 1
            """)
    void itFollows(String making, String asking, String wanted) {
        store.execute(FUNCTIONS);
        try (RawClient client = client()) {
            assertThat(client.ask(Wire.encoded(making))).doesNotContain("E:");
            String before = client.ask("SELECT pg_backend_pid()");
            handOff("NEW");

            assertThat(client.ask(Wire.encoded(asking))).contains("D:" + wanted);
            assertThat(client.ask("SELECT pg_backend_pid()")).isNotEqualTo(before);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "named"})
    void aStatementThatHasOnlyBeenPreparedHoldsNoGate(String name) {
        try (RawClient client = client()) {
            assertThat(client.send(parse(name, "SELECT 'kept'").andThen(RawClient.FLUSH))
                            .readUntil('1'))
                    .isEqualTo("1");
            assertThat(store.texts("SELECT pid FROM pg_locks WHERE relation::regclass::text LIKE 'gate%'"
                            + " AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"))
                    .isEmpty();
            handOff("NEW");

            assertThat(client.send(bindAndRun(name).andThen(SYNC)).read()).isEqualTo("2 D:kept C:SELECT 1 Z:I");
            assertThat(client.send(parse(name + "2", "TABLE absent").andThen(RawClient.FLUSH))
                            .readUntil('E'))
                    .isEqualTo("E:42P01");
            assertThat(client.send(RawClient.run("SELECT 1").andThen(SYNC)).read())
                    .isEqualTo("Z:I");
        }
    }

    @Test
    void aSettingThatAParameterNamesFollows() {
        try (RawClient client = client()) {
            client.send(parse("set", "SELECT set_config($2, $1, false)")
                            .andThen(bindAndRun("set", "a".getBytes(UTF_8), "app.who".getBytes(UTF_8)))
                            .andThen(SYNC))
                    .read();
            handOff("NEW");

            assertThat(client.ask("SHOW app.who")).contains("D:a");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '"', textBlock = """
            LISTEN news                                        | a LISTEN
            SELECT pg_advisory_lock(1)                         | an advisory lock
            SELECT setseed(0.5)                                | a seed for random()
            SET seed = 0.5                                     | a seed for random()
            CREATE TEMP TABLE notes (id int)                   | a temporary table
            DO $$ BEGIN EXECUTE format('SET app.%I = 1', 'x'); END $$ | a setting whose name its SQL does not show
            DO $$ BEGIN EXECUTE 'SET ' || 'app.x = 1'; END $$  | a setting whose name its SQL does not show
            SELECT set_config(concat('app.', 'x'), '1', false) | a setting whose name its SQL does not show
            """)
    void whatCannotFollowIsReportedAndThenEndsItsIdleSession(String making, String anchor) throws Exception {
        try (RawClient client = client()) {
            client.ask(making);
            await(() -> anchor.equals(port.sessions().getFirst().anchor()));
            handOff("NEW");

            assertThat(client.read()).isEqualTo("E:57P01 closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT claim(7)", "SELECT shuffle()"})
    void aLockThatAFunctionTookEndsItsSessionAndSoDoesItsSeed(String call) {
        store.execute(FUNCTIONS);
        try (RawClient client = client()) {
            client.ask(call);
            handOff("NEW");

            assertThat(client.ask("SELECT 1")).isEqualTo("E:57P01 closed");
        }
    }

    @Test
    void whatHasBeenGivenUpHoldsNothing() {
        try (RawClient client = client()) {
            client.ask("LISTEN news; SELECT pg_advisory_lock(1), set_config(concat('app.', 'x'), '1', false)");
            client.ask("DISCARD ALL");
            handOff("NEW");

            assertThat(client.ask("SELECT 1")).contains("D:1");
        }
    }

    @Test
    void aDriverKeepsItsStatementsAndItsTypesNumbers() throws SQLException {
        StandInStore next = new StandInStore();
        for (StandInStore each : new StandInStore[] {store, next}) {
            each.execute("CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE moods (mood mood)");
        }
        router.route(store.at("127.0.0.1"));
        try (Connection connection = jdbc(port, "prepareThreshold=1");
                PreparedStatement insert = connection.prepareStatement("INSERT INTO moods VALUES (?) RETURNING mood")) {
            PGobject glad = new PGobject();
            glad.setType("mood");
            glad.setValue("glad");
            insert.setObject(1, glad, Types.OTHER);
            insert.execute();
            String number = "SELECT 'mood'::regtype::oid";
            router.numberingsByStore.put(
                    next.name,
                    new TypeNumbering(Map.of(
                            Long.valueOf(next.texts(number).getFirst()),
                            Long.valueOf(store.texts(number).getFirst()))));
            store.turn("CLOSED");
            next.turn("NEW");
            router.route(next.at("127.0.0.1"));

            assertThat(insert.executeQuery().getMetaData().getColumnTypeName(1)).isEqualTo("mood");
        }
        assertThat(next.texts("TABLE moods")).containsExactly("glad");
    }

    @Test
    void aRequestWaitsWhileNoStoreIsOpenAndCanBeCancelled() throws Exception {
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            store.turn("CLOSED");
            client.send(query("BEGIN; INSERT INTO notes VALUES (1)"));
            await(() -> router.calls.contains("closed"));
            client.cancelAt(port.address().getPort(), 0);
            assertThat(client.read()).isEqualTo("C:BEGIN E:57014 Z:E");

            router.calls.clear();
            client.send(query("ROLLBACK; INSERT INTO notes VALUES (2)"));
            await(() -> router.calls.contains("closed"));
            handOff("NEW");
            assertThat(client.read()).isEqualTo("C:ROLLBACK C:INSERT 0 1 Z:I");
        }
        assertThat(store.ids()).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"ALONE, 0", "OLD, 0", "NEW, 1"})
    void aDumpOfTheOldStoreHoldsUpNoHandoff(String mode, String locksOnTheGate) {
        store.turn(mode);
        try (RawClient dump = client()) {
            dump.ask("BEGIN");
            dump.ask("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            dump.ask("TABLE notes");
            store.execute("INSERT INTO notes VALUES (1)");

            assertThat(store.texts("SELECT count(*) FROM pg_locks JOIN fence ON relation = gate::regclass"
                            + " JOIN pg_database d ON d.oid = database WHERE datname = current_database()"))
                    .containsExactly(locksOnTheGate);
            assertThat(dump.ask("TABLE notes")).isEqualTo("T C:SELECT 0 Z:T");
            assertThat(dump.ask("DELETE FROM notes")).isEqualTo("E:25006 Z:E");
        }
    }

    @Test
    void aLargeParameterIsNotSentBeforeTheGateIsPassed() {
        try (RawClient client = client()) {
            client.send(parse("s", "SELECT length($1::bytea)::text").andThen(SYNC))
                    .read();
            handOff("OLD");

            assertThat(client.send(bindAndRun("s", new byte[3 << 20]).andThen(SYNC))
                            .read())
                    .isEqualTo("2 D:3145728 C:SELECT 1 Z:I");
        }
    }

    @Test
    void aLargeParameterThatWaitsAtTheGateCanBeCancelled() throws Exception {
        try (RawClient client = client();
                Connection step = store.connect()) {
            client.send(parse("s", "SELECT length($1::bytea)::text").andThen(SYNC))
                    .read();
            step.setAutoCommit(false);
            step.createStatement().execute("LOCK gate_1.gate");
            client.send(bindAndRun("s", new byte[1 << 20]).andThen(SYNC));
            await(() -> store.hasSessionWaitingFor("relation"));
            client.cancelAt(port.address().getPort(), 0);

            assertThat(client.read()).isEqualTo("E:57014 Z:I");
        }
    }

    @Test
    void aTransactionOfWhichNothingWasSeenRunsAgainAfterADetach() throws Exception {
        try (RawClient client = client();
                Connection blocker = store.connect()) {
            client.ask("SET app.who = 'a'");
            blocker.createStatement().execute("SELECT pg_advisory_lock(1)");
            client.ask("BEGIN");
            client.send(query("SELECT current_setting('app.who') FROM pg_advisory_xact_lock_shared(1)"));
            await(() -> store.hasSessionWaitingFor("advisory"));
            router.detachTo(otherHost());
            await(() -> store.texts("SELECT pid FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND database"
                                    + " = (SELECT oid FROM pg_database WHERE datname = current_database())")
                            .size()
                    == 2);
            blocker.createStatement().execute("SELECT pg_advisory_unlock(1)");

            assertThat(client.read()).isEqualTo("T D:a C:SELECT 1 Z:T");
        }
    }

    @Test
    void aSettingThatChangesFasterThanItIsReadStillFollows() {
        try (RawClient client = client()) {
            for (int count = 0; count <= 300; count++) {
                client.ask("SET app.who = " + count);
            }
            handOff("NEW");

            assertThat(client.ask("SHOW app.who")).contains("D:300");
        }
    }

    @Test
    void soDoesOneThatIsTheNextStoresDefault() {
        StandInStore next = new StandInStore();
        store.execute("ALTER DATABASE " + store.name + " SET statement_timeout = '1min'");
        try (RawClient client = client()) {
            client.ask("SET statement_timeout = 0");
            for (List<StandInStore> way : List.of(List.of(store, next), List.of(next, store))) {
                way.getFirst().turn("CLOSED");
                way.getLast().turn("ALONE");
                router.route(way.getLast().at("127.0.0.1"));

                assertThat(client.ask("SELECT current_database(); SHOW statement_timeout"))
                        .contains("D:" + way.getLast().name + " ", "D:0 ");
            }
        }
    }

    @Test
    void aRequestThatComesJustAfterADetachIsNotSentToTheAbandonedStore() {
        try (RawClient client = client();
                RawClient witness = client()) {
            String before = client.ask("SELECT pg_backend_pid()");
            witness.ask("BEGIN; SELECT 1");
            router.detachTo(otherHost());
            witness.read();

            assertThat(client.ask("SELECT pg_backend_pid()")).startsWith("T D:").isNotEqualTo(before);
        }
    }

    @Test
    void aDetachCutsABlockThatHasSeenSomething() {
        try (RawClient client = client()) {
            client.ask("BEGIN; SELECT 1");
            router.detachTo(otherHost());

            assertThat(client.read()).isEqualTo("E:57P01 closed");
        }
    }

    @Test
    void aDetachLeavesACommitThatWasSentUnknown() throws Exception {
        try (RawClient client = client();
                Connection blocker = store.connect()) {
            blocker.createStatement().execute("SELECT pg_advisory_lock(1)");
            client.send(query("SELECT pg_advisory_xact_lock(1)"));
            await(() -> store.hasSessionWaitingFor("advisory"));
            router.detachTo(otherHost());

            assertThat(client.read()).isEqualTo("E:08007 closed");
        }
    }

    @ParameterizedTest
    @CsvSource({"SELECT 1, T D:1 C:SELECT 1 Z:I", "SELECT claim(7), E:57P01 closed"})
    void aServerThatIsLostUnaskedIsReplacedOnlyIfNoFunctionMayHaveChangedTheSession(String earlier, String wanted) {
        store.execute(FUNCTIONS);
        MortalHost host = new MortalHost(store, router);
        try (RawClient client = client()) {
            client.ask(earlier);
            host.shutDown();
            router.route(otherHost());

            assertThat(client.ask("SELECT 1")).isEqualTo(wanted);
        }
    }

    @ParameterizedTest
    @CsvSource({"SELECT pg_sleep(100), E:57P01 closed", "BEGIN; SELECT pg_sleep(100), C:BEGIN E:57P01 closed"})
    void aStatementThatSomeoneTerminatedIsNotRunAgain(String sql, String wanted) throws Exception {
        try (RawClient client = client().send(query(sql))) {
            await(() -> store.hasSessionWaitingFor("PgSleep"));
            store.terminateSessions();

            assertThat(client.read()).isEqualTo(wanted);
        }
    }

    @Test
    void neitherACutoverThatWasAnnouncedNorItsRollbackNeedsALogin() {
        StandInStore next = new StandInStore();
        Destination there = next.at("127.0.0.1");
        Destination here = store.at("127.0.0.1");
        try (RawClient client = client()) {
            client.ask("SET app.who = 'a'; PREPARE p AS SELECT current_database() || current_setting('app.who')");
            String first = client.ask("SELECT pg_backend_pid()");
            assertThat(port.tryLogin(StandInStore.SERVER.owner(), "notes", there)
                            .join())
                    .isEmpty();
            store.turn("CLOSED");
            next.turn("NEW");
            StandInStore.asSuperuser("postgres", "ALTER DATABASE " + next.name + " ALLOW_CONNECTIONS false");
            router.route(there);
            assertThat(client.ask("EXECUTE p")).contains("D:" + next.name + "a");

            client.ask("RESET app.who; ALTER SCHEMA gate_1 RENAME TO gate_gone");
            store.turn("OLD");
            router.route(here);
            assertThat(client.ask("EXECUTE p")).contains("D:" + store.name + " ");
            assertThat(client.ask("SELECT pg_backend_pid()")).isEqualTo(first);
        }
    }

    @Test
    void aLoginToTheNextStoreCanBeTriedBeforehand() {
        String role = StandInStore.SERVER.owner();
        StandInStore barred = new StandInStore();
        Destination there = barred.at("127.0.0.1");
        StandInStore.asSuperuser("postgres", "ALTER DATABASE " + barred.name + " ALLOW_CONNECTIONS false");
        try (RawClient _ = client()) {
            assertThat(port.tryLogin(role, "notes", otherHost()).join()).isEmpty();
            assertThat(port.tryLogin(role, "notes", there).join().orElseThrow()).contains(barred.name);
        }
    }
}
