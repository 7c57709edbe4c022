package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** What a store tells the sessions of the routers' SQL port, and how its steps wait for them. */
class GateTest {
    private static final String SCHEMA_GONE = "3F000";
    private static final String LATCH_GONE = "42704";
    private static final String SCHEMA = """
            CREATE TYPE mood AS ENUM ('fine');
            CREATE TABLE people (id integer PRIMARY KEY, n integer NOT NULL DEFAULT 0);
            INSERT INTO people VALUES (1), (2), (3)""";
    private static final JsonNode PEOPLE = Json.MAPPER.readTree("{\"people\": [\"id\"]}");

    @Test
    void outsideAMoveOnlyAnIndexAsksForSettling() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                PortSession port = new PortSession(rig.database, "main")) {
            assertThat(port.enter().get("links")).isEmpty();
            assertThat(port.begin().run("UPDATE people SET n = 1; COMMIT").notes())
                    .isEmpty();

            Indexed.feed(rig);

            assertThat(port.begin()
                            .run("UPDATE people SET n = 2; UPDATE people SET n = 3; COMMIT")
                            .notes())
                    .singleElement()
                    .satisfies(note ->
                            assertThat(note.at("/ticket/parts/0/epochs")).hasSize(16));
            assertThat(port.begin().run("TABLE people; COMMIT").notes()).isEmpty();
        }
    }

    @Test
    void aCutoverEndsTheTransactionThatNoRouterClaimsAndWaitsForTheOthers() throws Exception {
        try (MoveRig rig = new MoveRig(SCHEMA + "; GRANT ALL ON people TO clerk", PEOPLE)
                        .start()
                        .fill();
                PortSession ofPausedRouter = new PortSession(rig.old.connectClerk(), "main", Fixtures.DATASET);
                PortSession thinking = new PortSession(rig.old, "main")) {
            String paused = ofPausedRouter
                    .begin()
                    .run("UPDATE people SET n = 1 WHERE id = 1")
                    .text("SELECT pg_backend_pid()");
            thinking.begin().run("UPDATE people SET n = 2 WHERE id = 2");
            rig.driver.endSessionsUnlessClaimed(asked -> new PortBackends(asked.names().stream()
                    .filter(name -> name.startsWith(paused + " "))
                    .collect(Collectors.toSet())));

            Future<?> cutover = CompletableFuture.runAsync(rig::cutOver, Thread::startVirtualThread);
            thinking.run("SET lock_timeout = '2min'; UPDATE people SET n = n + 2 WHERE id = 1; COMMIT");
            cutover.get();

            assertThat(rig.next.getFirst().texts("SELECT n FROM people ORDER BY id"))
                    .containsExactly("2", "2", "0");
        }
    }

    @Test
    void withNoStepAnUnclaimedTransactionThatSomebodyWaitsForIsEnded() throws Exception {
        try (MoveRig rig = new MoveRig(SCHEMA + "; GRANT ALL ON people TO clerk", PEOPLE).start();
                PortSession inTheWay = new PortSession(rig.old.connectClerk(), "main", Fixtures.DATASET);
                PortSession waiting = new PortSession(rig.old, "main")) {
            rig.driver.endSessionsUnlessClaimed(asked -> asked);
            inTheWay.begin().run("UPDATE people SET n = 1 WHERE id = 1");

            waiting.begin().run("SET lock_timeout = '2min'; UPDATE people SET n = n + 2 WHERE id = 1; COMMIT");

            assertThat(rig.old.texts("SELECT n FROM people WHERE id = 1")).containsExactly("2");
        }
    }

    @Test
    void enteringNamesTheUsersTypesAndNeitherTablesNorOurs() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt()) {
            String types = rig.database
                    .texts("SELECT type_names FROM switchbacksql_" + Fixtures.DATASET + ".enter('main', 0)")
                    .getFirst();

            assertThat(Json.MAPPER.readTree(types).values())
                    .map(hex -> new String(HexFormat.of().parseHex(hex.asString()), StandardCharsets.UTF_8))
                    .containsExactlyInAnyOrder("public.mood", "public._mood");
        }
    }

    @Test
    void aStoreThatIsAnotherShardsOrHasRestartedCannotBeEntered() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                PortSession astray = new PortSession(rig.database, "other");
                PortSession port = new PortSession(rig.database, "main")) {
            assertFails(astray::enter, "SB400");

            rig.database.alter("DELETE FROM switchback_" + Fixtures.DATASET + ".boot");

            assertFails(port::enter, "SB421");
        }
    }

    @Test
    void aMoveTurnsTheGateAtItsStartAndAtEachHandoff() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE);
                PortSession port = new PortSession(move.old, "main")) {
            port.enter();
            move.start().fill();
            assertTurned(port, SCHEMA_GONE);
            assertThat(port.enter().at("/links/0/open").asBoolean()).isTrue();
            assertThat(port.enter().at("/links/0/alone").asBoolean()).isFalse();

            move.cutOver();
            assertTurned(port, LATCH_GONE);
            assertThat(port.enter().at("/links/0/open").asBoolean()).isFalse();

            try (PortSession there = new PortSession(move.next.getFirst(), "next")) {
                assertThat(there.enter().at("/links/0/open").asBoolean()).isTrue();
                move.rollBack();
                assertTurned(there, LATCH_GONE);
            }

            move.cutOver();
            port.enter();
            move.detach();
            assertTurned(port, LATCH_GONE);
        }
    }

    @Test
    void aStartWaitsForASnapshotThatCouldNotSeeItsFences() throws Exception {
        try (MoveRig move = MoveRig.ofGroup(SCHEMA);
                PortSession port = new PortSession(move.old, "main");
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            port.begin("ISOLATION LEVEL REPEATABLE READ").run("SELECT 1");
            Future<?> start = threads.submit(() -> move.start());
            awaitGate(move, start);

            port.run("UPDATE people SET n = 1; COMMIT");

            start.get();
            assertThat(move.fill().next.getFirst().texts("SELECT DISTINCT n FROM people"))
                    .containsExactly("1");
        }
    }

    @Test
    void soDoesItsEndForOneThatWouldFindThemChanged() throws Exception {
        try (MoveRig move = MoveRig.ofGroup(SCHEMA).start().detach();
                Connection agent = move.old.connectOwner();
                PortSession port = new PortSession(move.old, "main");
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            move.stopAgent();
            port.begin("ISOLATION LEVEL REPEATABLE READ").run("SELECT 1");
            Future<?> end = threads.submit(() -> {
                Database.execute(agent, Names.of(Fixtures.DATASET).template().fill("""
                        SET lock_timeout = '2min';
                        SELECT ${code}.raise_fences(array_agg(epoch + 1), array_agg(authority), NULL, false)
                        FROM (SELECT max(epoch) AS epoch FROM ${move}.fences) latest, (SELECT authority FROM ${state}.fences) each"""));
                return null;
            });
            awaitGate(move, end);

            assertThatCode(() -> port.run("UPDATE people SET n = 1; COMMIT")).doesNotThrowAnyException();
            end.get();
        }
    }

    private static void awaitGate(MoveRig move, Future<?> step) throws SQLException, InterruptedException {
        String waitsAtGate = "SELECT pid FROM pg_locks WHERE NOT granted AND relation::regclass::text LIKE '%.gate'";
        while (!step.isDone() && move.old.texts(waitsAtGate).isEmpty()) {
            Thread.sleep(5);
        }
    }

    @Test
    void aSecondRunShowsIfAStableFunctionCallsAVolatileOne() throws SQLException {
        String functions = """
                ;CREATE FUNCTION held() RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN pg_try_advisory_lock(1); END';
                CREATE FUNCTION outer_one() RETURNS boolean STABLE RETURN held();
                CREATE VIEW holding AS SELECT outer_one();
                CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(n) FROM people'""";
        try (MoveRig move = new MoveRig(SCHEMA + functions, PEOPLE).start();
                PortSession port = new PortSession(move.old, "main")) {
            for (String read : List.of("SELECT held()", "SELECT outer_one()", "TABLE holding")) {
                assertThat(port.call("may_have_effect('" + read + "')"))
                        .as(read)
                        .isEqualTo("t");
            }
            assertThat(port.call("may_have_effect('SELECT total(), now()')")).isEqualTo("f");
        }
    }

    @Test
    void aHandoffWaitsForATransactionThatHasYetToWriteButNotForADump() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                PortSession port = new PortSession(move.old, "main");
                Connection dump = move.old.connectApplication()) {
            move.stopAgent();
            String gate = port.enter().get("gate").asString();
            Database.execute(dump, "BEGIN; SELECT pg_get_viewdef('" + gate + "'::regclass); TABLE people");
            move.old.alter("BEGIN; LOCK " + gate + " IN ACCESS SHARE MODE");
            int pid =
                    Integer.parseInt(port.begin("ISOLATION LEVEL SERIALIZABLE").text("SELECT pg_backend_pid()"));
            Runnable close = () -> move.side(true)
                    .fences()
                    .close(Collections.nCopies(16, new Epoch(1000)), new LockAttempt(0, Duration.ofMillis(50)));

            assertThatThrownBy(close::run)
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            e -> assertThat(e.holders()).map(LockHolder::pid).containsExactly(pid));

            port.run("UPDATE people SET n = 1; COMMIT");
            close.run();
            assertTurned(port, LATCH_GONE);
        }
    }

    @Test
    void aStepsSecondTryLetsWritesSettleForTheTransactionThatItWaitsFor() throws Exception {
        settleBesideAStepsTry(1);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesItsFourth() {
        assertThatCode(() -> settleBesideAStepsTry(3)).doesNotThrowAnyException();
    }

    @Test
    void inANewStoreThatServesItKeepsTheNextTransactionFromTakingATable() throws Exception {
        try (MoveRig move = MoveRig.ofGroup(
                                "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO a VALUES (1)")
                        .start()
                        .fill()
                        .cutOver();
                PortSession reader = new PortSession(move.next.getFirst(), "next");
                PortSession writer = new PortSession(move.next.getFirst(), "next")) {
            Database next = move.next.getFirst();
            move.stopAgent();
            next.alter(
                    Names.of(Fixtures.DATASET).template().fill("INSERT INTO ${code}.unfinished_keys DEFAULT VALUES"));
            writer.enter();
            reader.begin().run("TABLE b");

            Future<?> step = CompletableFuture.runAsync(
                    () -> move.side(false).fences().finishKeys(new LockAttempt(1, Duration.ofSeconds(20))),
                    Thread::startVirtualThread);
            awaitWaiters(next, 1, step);
            FutureTask<?> write = new FutureTask<>(() -> writer.begin().run("UPDATE a SET n = 1; TABLE b; ROLLBACK"));
            Thread.startVirtualThread(write);
            awaitWaiters(next, 2, write);
            reader.run("COMMIT");

            step.get();
            write.get();
        }
    }

    private void settleBesideAStepsTry(int number) throws Exception {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                PortSession port = new PortSession(move.old, "main")) {
            move.old.alter("GRANT SELECT ON people TO PUBLIC");
            move.inspectAmendment().stopAgent();
            port.begin().run("UPDATE people SET n = 1 WHERE id = 1; COMMIT");
            port.begin().run("UPDATE people SET n = n + 1 WHERE id = 1");

            Future<?> amending = CompletableFuture.runAsync(
                    () -> move.refit(true, new LockAttempt(number, Duration.ofSeconds(20))),
                    Thread::startVirtualThread);
            awaitWaiters(move.old, 1, amending);

            // The port withholds the second update's answer until the first has settled.
            assertThat(move.side(true).outbox().take(List.of()).parcel().size()).isOne();
            port.run("COMMIT");
            amending.get();
            assertTurned(port, SCHEMA_GONE);
        }
    }

    @Test
    void aReaderIsToldOfOthersWritesThatTheNewStoreLacks() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                PortSession writer = new PortSession(move.old, "main");
                PortSession reader = new PortSession(move.old, "main")) {
            move.stopAgent();
            writer.begin().run("UPDATE people SET n = 1 WHERE id = 1; UPDATE people SET n = 1 WHERE id = 2");
            assertThat(writer.notes())
                    .singleElement()
                    .matches(note -> note.at("/ticket/parts/0/shard").asInt() == 0);
            assertThat(List.of(writer.call("unsettled('{0}')"), reader.call("unsettled('{0}')")))
                    .containsOnly("f");

            writer.run("COMMIT");

            assertThat(reader.call("unsettled('{0}')")).isEqualTo("t");
            assertThat(reader.call("unsettled('{1}')")).isEqualTo("f");
        }
    }

    @Test
    void butNotOneThatHasOnlyAlteredTheirTableAndSoKeepsThemFromSettling() throws SQLException {
        try (MoveRig move = MoveRig.ofGroup(SCHEMA).start().fill();
                PortSession writer = new PortSession(move.old, "main");
                PortSession migration = new PortSession(move.old.connectOwner(), "main", Fixtures.DATASET)) {
            move.stopAgent();
            writer.begin().run("UPDATE people SET n = 1 WHERE id = 1; COMMIT");

            for (String read :
                    List.of("TABLE people", "SAVEPOINT a; SELECT FROM people WHERE ctid = '(0,4)'; ROLLBACK TO a")) {
                migration
                        .begin()
                        .run("ALTER TABLE people ADD note text; SELECT pg_get_indexdef('people_pkey'::regclass)");
                assertThat(migration.call("unsettled('{0}')")).isEqualTo("f");
                assertThat(migration.run(read).call("unsettled('{0}')"))
                        .as(read)
                        .isEqualTo("t");
                migration.run("ROLLBACK");
            }
        }
    }

    @Test
    void theSessionOfADumpMayEnterAndRead() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start();
                PortSession dump = new PortSession(move.old, "main")) {
            dump.run(
                    "SET search_path = ''; SET row_security = off; SELECT set_config(name, 'view', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'");

            dump.begin("ISOLATION LEVEL REPEATABLE READ, READ ONLY");

            assertThat(dump.call("unsettled('{0}')")).isEqualTo("f");
            assertThat(dump.call("before_commit()")).isNull();
        }
    }

    @Test
    void aDeferredTriggersWriteOfAnotherMovingDatasetIsToldAtTheCommit() throws SQLException {
        try (MoveRig move =
                        new MoveRig(SCHEMA + """
                ; CREATE TABLE payroll (id integer PRIMARY KEY);
                CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE people SET n = n + 1; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER pay AFTER INSERT ON payroll INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pay()""", PEOPLE).refusingDirectSql().start();
                Rig payroll = new Rig(move.old, "payroll", Json.MAPPER.readTree("{\"payroll\": [\"id\"]}")).adopt();
                PortSession port = new PortSession(payroll.database, "main", "payroll")) {
            assertThat(port.begin().run("INSERT INTO payroll VALUES (1)").notes())
                    .isEmpty();

            assertThat(port.run("COMMIT").notes())
                    .map(note -> note.get("dataset").asString())
                    .containsExactly(Fixtures.DATASET);
        }
    }

    @Test
    void whatEachTransactionCallsIsNeverCompiled() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt()) {
            assertThat(rig.database.texts("SELECT proname FROM pg_proc WHERE 'jit=off' = ANY (proconfig)"))
                    .contains("enter", "unsettled", "before_commit");
        }
    }

    @Test
    void aSnapshotFromBeforeARewriteCannotCommit() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                PortSession port = new PortSession(rig.database, "main")) {
            port.begin("ISOLATION LEVEL REPEATABLE READ").run("SELECT 1");
            assertThat(port.call("before_commit()"))
                    .as("it has written nothing")
                    .isNull();

            rig.database.alter("ALTER TABLE people ALTER n TYPE integer USING n + 0");

            assertThat(port.call("before_commit()")).as("it has not used that").isNull();
            assertThat(port.text("SELECT count(*) FROM people")).isEqualTo("0");
            assertFails(() -> port.call("before_commit()"), "40001");
        }
    }

    @Test
    void anEventTriggerThatForbidsRenamingDoesNotStopTheWayBack() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill().cutOver()) {
            move.next.getFirst().alterAsSuperuser("""
                    CREATE FUNCTION frozen() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''frozen''; END';
                    CREATE EVENT TRIGGER frozen ON ddl_command_start WHEN TAG IN ('ALTER SCHEMA') EXECUTE FUNCTION frozen()""");

            move.rollBack();

            move.old.write("UPDATE people SET n = 1");
        }
    }

    @Test
    void releaseGetsThroughTransactionsThatAreAlwaysWaitingForTheTable() throws Exception {
        Database patient = new Database(SCHEMA);
        patient.alterAsSuperuser("ALTER DATABASE "
                + patient.texts("SELECT current_database()").getFirst() + " SET deadlock_timeout = '30s'");
        try (Rig rig = new Rig(patient, Fixtures.DATASET, PEOPLE).adopt();
                PortSession first = new PortSession(rig.database, "main");
                PortSession second = new PortSession(rig.database, "main");
                ExecutorService threads = Executors.newFixedThreadPool(2)) {
            second.enter();
            first.begin().run("TABLE people");
            Future<?> release = threads.submit(rig::release);
            awaitWaiters(rig.database, 1, release);
            Future<?> late =
                    threads.submit(() -> assertFails(() -> second.begin().run("TABLE people"), "3F000"));
            awaitWaiters(rig.database, 2, release);

            first.run("COMMIT");

            release.get();
            late.get();
        }
    }

    /** Any change to a schema would have every session plan everything anew. */
    @Test
    void aHandoffTurnsTheGateAndChangesNoSchema() throws SQLException {
        // Temporary schemas come, and those of spent functions go, whenever the agent gets to them.
        String schemas = """
                SELECT concat(oid, ' ', xmin) FROM pg_namespace
                WHERE nspname !~ '^(pg_(toast_)?temp|switchback(ex|gone))_' ORDER BY 1""";
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                PortSession port = new PortSession(move.old, "main")) {
            port.begin().run("COMMIT");
            List<String> before = move.old.texts(schemas);

            move.cutOver();

            assertTurned(port, LATCH_GONE);
            assertThat(move.old.texts(schemas)).isEqualTo(before);
        }
    }

    @Test
    void theFirstNumberThatAProgramWasToldIsKeptForItsRole() throws SQLException {
        String row = "told_types('[{\"program\": \"a1\", \"type_name\": \"6d\", \"number\": %d}]')";
        try (MoveRig rig = new MoveRig(
                "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE notes (id int PRIMARY KEY, mood mood)",
                Json.MAPPER.readTree("{\"notes\": [\"id\"]}"))) {
            rig.start().fill().cutOver().contract();
            try (PortSession session = new PortSession(rig.next.getFirst(), "next");
                    PortSession clerk = new PortSession(rig.next.getFirst().connectClerk(), "next", Fixtures.DATASET)) {
                session.call(row.formatted(20000));

                assertThat(session.call(row.formatted(30000))).contains("20000").doesNotContain("30000");
                assertThat(clerk.call("told_types('[]')")).isEqualTo("[]");
            }
        }
    }

    @Test
    void aSweepLeavesTheGateAlone() throws SQLException {
        try (MoveRig move = new MoveRig(SCHEMA, PEOPLE).start().fill();
                PortSession port = new PortSession(move.old, "main")) {
            port.begin().run("DELETE FROM people WHERE id = 1; COMMIT");

            move.sweep();

            port.begin();
        }
    }

    private static void awaitWaiters(Database database, int count, Future<?> unlessDone)
            throws SQLException, InterruptedException {
        while (!unlessDone.isDone()
                && database.texts(
                                        "SELECT pid FROM pg_locks WHERE NOT granted AND database = (SELECT oid FROM pg_database WHERE datname = current_database())")
                                .size()
                        < count) {
            Thread.sleep(5);
        }
    }

    private static void assertTurned(PortSession port, String sqlState) throws SQLException {
        assertFails(port::begin, sqlState);
        port.run("ROLLBACK");
    }

    static void assertFails(ThrowingCallable call, String sqlState) {
        assertThatThrownBy(call).hasFieldOrPropertyWithValue("SQLState", sqlState);
    }
}
