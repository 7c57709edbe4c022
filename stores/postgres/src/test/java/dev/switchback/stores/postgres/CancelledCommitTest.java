package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.Subjects;
import dev.switchback.stores.postgres.jdbc.Unconfirmed;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.move.stream.PostgresOutbox;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A commit whose wait for a synchronous standby is cancelled succeeds with only a warning, and acknowledges nothing. */
class CancelledCommitTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String CANCEL = "pg_cancel_backend";
    private static final String COMMITS_AT_ONCE =
            "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET synchronous_commit = local', current_database()); END $$";
    private static final String HIDING = """
            CREATE FUNCTION hush() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET client_min_messages = error; RETURN NULL; END';
            CREATE TRIGGER hush AFTER UPDATE ON items EXECUTE FUNCTION hush();
            DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET client_min_messages = error', current_database()); END $$""";

    @Test
    void aWritesOutcomeIsUnknownAndNothingTellsOfItUntilAStandbyHasIt() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS + HIDING, TABLES).adopt()) {
                for (String signal : List.of(CANCEL, "pg_terminate_backend")) {
                    waitForStandby(rig.database, true);
                    assertFails(
                            StoreException.Kind.LOST,
                            rig.database,
                            signal,
                            () -> rig.patch("1", "{\"code\": \"" + signal + "\"}"));

                    assertThat(rig.get("2").record()).contains("c2");
                    assertFails(StoreException.Kind.NOT_READY, rig.database, CANCEL, () -> rig.get("1"));
                    assertFails(StoreException.Kind.NOT_READY, rig.database, CANCEL, rig::records);
                    assertFails(
                            StoreException.Kind.NOT_READY,
                            rig.database,
                            CANCEL,
                            () -> rig.batch(rig.operation(Operation.Kind.DELETE, List.of("9"), null)));

                    waitForStandby(rig.database, false);
                    assertThat(rig.get("1").record()).contains(signal);
                }
            }
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"STOCK", "POOLED"})
    void aSessionThatIsOpenFollowsTheServersSetting(Hosting hosting) throws Throwable {
        hosting.run(() -> OwnServers.run(() -> {
            try (Database database = new Database("");
                    Server server = new Server(database.url());
                    Session session = server.apart()) {
                for (String value : List.of("local", "on", "off", "remote_write", "remote_apply", "off", "local")) {
                    database.alterAsSuperuser("ALTER SYSTEM SET synchronous_commit = " + value);
                    database.alterAsSuperuser("SELECT pg_reload_conf()");
                    while (!database.texts("SHOW synchronous_commit").contains(value)) {
                        Thread.sleep(1);
                    }
                    List<String> expected = List.of(value.equals("off") ? "on" : value);

                    assertThat(session.texts("SHOW synchronous_commit")).isEqualTo(expected);
                    // As a trigger, or another client of a pooler, may.
                    session.execute("SET synchronous_commit = off");
                    assertThat(session.begin("").texts("SHOW synchronous_commit"))
                            .isEqualTo(expected);
                    session.commit("RESET synchronous_commit;");
                }
            }
        }));
    }

    @Test
    void norDoesItKeepADatabasesValueThatHasBeenTakenBack() throws SQLException {
        try (Database database = new Database(COMMITS_AT_ONCE);
                Server server = new Server(database.url());
                Session session = server.apart()) {
            assertThat(session.texts("SHOW synchronous_commit")).containsExactly("local");

            database.alter(COMMITS_AT_ONCE.replace("SET synchronous_commit = local", "RESET synchronous_commit"));

            assertThat(session.texts("SHOW synchronous_commit")).containsExactly("on");
        }
    }

    @Test
    void anotherAgentDoesNotTellARepeatedDeleteThatTheRecordHasGone() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt();
                    PostgresDriver other = new PostgresDriver()) {
                List<Operation> delete = List.of(rig.operation(Operation.Kind.DELETE, List.of("1"), null));
                waitForStandby(rig.database, true);
                assertFails(StoreException.Kind.LOST, rig.database, CANCEL, () -> rig.group(delete.getFirst()));
                assertFails(
                        StoreException.Kind.LOST,
                        rig.database,
                        CANCEL,
                        () -> other.open(rig.orders(), 0).authority().write(delete, Rig.PATIENT.patience()));
            }
        });
    }

    @Test
    void anotherAgentShowsNothingOfItUntilAStandbyHasIt() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt();
                    PostgresDriver driver = new PostgresDriver()) {
                Authority other = driver.open(rig.orders(), 0).authority();
                waitForStandby(rig.database, true);
                assertFails(
                        StoreException.Kind.LOST, rig.database, CANCEL, () -> rig.patch("1", "{\"code\": \"new\"}"));

                assertThat(read(rig, other, "2")).contains("c2");
                assertWaits(() -> read(rig, other, "1"));
                assertWaits(() -> other.list(new ListRequest(Fixtures.DATASET, 0, List.of(), null, 10, Epoch.NONE)));
                Operation creation = new Operation(
                        Operation.Kind.PUT, List.of("1"), get(rig, "1").epoch(), "{}", null, List.of("*"));
                assertWaits(() -> other.write(List.of(creation), Rig.PATIENT.patience()));
                assertThat(readingTransactionWaits(rig)).isTrue();

                waitForStandby(rig.database, false);
                assertThat(read(rig, other, "1")).contains("new");
                while (!rig.database
                        .texts(NAMES.fill("SELECT id FROM ${state}.unconfirmed"))
                        .isEmpty()) {
                    Thread.sleep(10);
                }
            }
        });
    }

    @Test
    void foldedWritesAndTheReadsAlongWithThemWaitForAStandbyToo() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt();
                    PostgresDriver driver = new PostgresDriver()) {
                Authority own = new PostgresShard(rig.datasetShard()).authority();
                Authority other = driver.open(rig.orders(), 0).authority();
                List<Operation> patches = Collections.nCopies(
                        12, rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"code\": \"new\"}"));
                waitForStandby(rig.database, true);
                assertFails(
                        StoreException.Kind.LOST,
                        rig.database,
                        CANCEL,
                        () -> own.write(patches, Rig.PATIENT.patience()));

                // This write is stale, so the call has no commit of its own that would wait.
                Operation stale = new Operation(Operation.Kind.DELETE, List.of("2"), Epoch.NONE, null, null, null);
                assertWaits(() -> other.serve(List.of(stale), List.of(get(rig, "1")), Rig.PATIENT.patience()));

                waitForStandby(rig.database, false);
                assertThat(rig.get("1").version().counter()).isEqualTo(12);
                assertThat(rig.database.texts(NAMES.fill("SELECT ctid FROM ${state}.versions WHERE k1 = 1")))
                        .as("the one version that was ever stored")
                        .containsExactly("(0,1)");
            }
        });
    }

    @Test
    void noAgentShowsAWrappedCommitThatTheStandbysMayLack() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
                rig.database.write("UPDATE items SET code = 'earlier' WHERE id = 2");
                beat(rig);
                String id = rig.database
                        .texts("UPDATE items SET code = 'new' WHERE id = 1 RETURNING pg_current_xact_id()")
                        .getFirst();
                waitForStandby(rig.database, true);
                rig.database.write(NAMES.fill("SELECT ${sql}.doubt(" + id + ")"));

                assertThat(rig.get("2").record()).contains("earlier");
                assertWaits(() -> rig.get("1"));
                waitForStandby(rig.database, false);
            }
        });
    }

    @Test
    void aPlainCommitThatLeavesNoNoteIsNeitherReadNorIndexedUntilAStandbyHasIt() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
                Feed feed = Indexed.feed(rig);
                Authority authority = new PostgresShard(rig.datasetShard()).authority();
                rig.database.write("UPDATE items SET code = 'earlier' WHERE id = 1");
                beat(rig);
                waitForStandby(rig.database, true);
                // To everyone else, that is a commit whose wait was cancelled. A savepoint has an id of its own.
                rig.database.write("""
                        BEGIN; SET LOCAL synchronous_commit = local;
                        SAVEPOINT s; UPDATE items SET code = 'new' WHERE id = 2; RELEASE s;
                        DELETE FROM items WHERE id = 3; COMMIT""");

                assertThat(rig.get("1").record()).contains("earlier");
                assertThat(Rig.served(list(rig, authority, null).replies().getFirst()))
                        .hasSize(1);
                assertWaits(() -> rig.get("2"));
                assertWaits(() -> authority.read(List.of(get(rig, "1"), get(rig, "3"))));
                assertWaits(() -> list(rig, authority, List.of("1")));
                assertWaits(() -> list(rig, authority, List.of("2")));
                assertWaits(() -> feed.take(Indexed.LAYOUT, 10, List.of()));
                assertWaits(() -> feed.documents(Indexed.LAYOUT, List.of(List.of("2"))));

                waitForStandby(rig.database, false);
                assertThat(rig.get("2").record()).contains("new");
                assertThat(feed.take(Indexed.LAYOUT, 10, List.of()).entries()).hasSize(3);
            }
        });
    }

    /** The agent's sessions commit at once here, as they do while the standby is well. */
    @Test
    void aLongTransactionKeepsNoFreshRecordFromBeingRead() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS + COMMITS_AT_ONCE, TABLES).adopt();
                    Connection open = rig.database.connectApplication();
                    Statement statement = open.createStatement()) {
                waitForStandby(rig.database, true);
                statement.execute("BEGIN; SELECT pg_current_xact_id()");
                for (String code : List.of("first", "second")) {
                    rig.database.write(
                            "SET synchronous_commit = local; UPDATE items SET code = '" + code + "' WHERE id = 1");
                    assertThat(rig.get("1").record()).contains(code);
                }
                waitForStandby(rig.database, false);
            }
        });
    }

    private static Answers list(Rig rig, Authority authority, @Nullable List<String> after) {
        List<Epoch> epochs = Collections.nCopies(Slicing.BUCKETS, get(rig, "1").epoch());
        return authority.list(new ListRequest(Fixtures.DATASET, 0, epochs, after, 1, Epoch.NONE));
    }

    /** As an agent's does five times a second. */
    private static void beat(Rig rig) {
        ChangePoller pulse = new ChangePoller(rig.datasetShard().server());
        List<String> none = List.of();
        Subjects nothing = new Subjects(none, none, none, none, none, none, none, none, none);
        try (var _ = pulse.listen(nothing, null, () -> {})) {
            pulse.beat(Runnable::run);
        }
    }

    /** Its agent has given up, so nobody gets the warning. */
    @Test
    void aWriteThatOutlivesItsConnectionIsShownOnlyOnceAStandbyHasIt() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
                waitForStandby(rig.database, true);
                FutureTask<?> write = new FutureTask<>(() -> {
                    rig.database.write("UPDATE items SET code = 'new' WHERE id = 1");
                    return null;
                });
                Thread.ofVirtual().start(write);
                String waiting =
                        "SELECT pid FROM pg_locks WHERE locktype = 'transactionid' AND pid <> pg_backend_pid()";
                while (rig.database.texts(waiting).isEmpty()) {
                    Thread.sleep(10);
                }
                Unconfirmed.note(rig.datasetShard().server(), rig.datasetShard().names(), new String[] {"1"}, false);
                assertThat(rig.get("1").record()).contains("c1");

                while (!write.isDone()) {
                    rig.database.alterAsSuperuser(
                            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
                }
                assertWaits(() -> rig.get("1"));
                waitForStandby(rig.database, false);
            }
        });
    }

    @Test
    void aReaderOnThePortNeedsNoRightToLogMessages() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt();
                    Connection reader = rig.database.connectClerk();
                    Statement statement = reader.createStatement()) {
                rig.database.alterAsSuperuser("""
                        DO $$ DECLARE f regprocedure; BEGIN
                          FOR f IN SELECT oid FROM pg_proc WHERE proname = 'pg_logical_emit_message' LOOP
                            EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC; GRANT ALL ON FUNCTION %1$s TO %2$s',
                                           f, (SELECT proowner::regrole FROM pg_proc WHERE proname = 'before_commit'));
                          END LOOP;
                        END $$""");
                assertThatThrownBy(() -> statement.execute("SELECT pg_logical_emit_message(true, '', '')"))
                        .hasMessageContaining("permission denied");
                waitForStandby(rig.database, true);

                statement.execute(NAMES.fill("BEGIN READ ONLY; SELECT ${sql}.before_commit()"));

                ResultSet waits = statement.executeQuery("SELECT pg_current_xact_id_if_assigned() IS NOT NULL");
                assertThat(waits.next() && waits.getBoolean(1)).isTrue();
                statement.execute("ROLLBACK");
                waitForStandby(rig.database, false);
            }
        });
    }

    private static Operation get(Rig rig, String key) {
        return rig.operation(Operation.Kind.GET, List.of(key), null);
    }

    private static String read(Rig rig, Authority authority, String key) {
        return Rig.served(authority.read(List.of(get(rig, key))).replies().getFirst())
                .getFirst()
                .record();
    }

    /** Only a transaction that has an id waits for the standbys at its commit. */
    private static boolean readingTransactionWaits(Rig rig) throws SQLException {
        try (PortSession port = new PortSession(rig.database, "main")) {
            port.begin("READ ONLY").call("before_commit()");
            return port.text("SELECT pg_current_xact_id_if_assigned()") != null;
        }
    }

    private static void assertWaits(ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasFieldOrPropertyWithValue("kind", StoreException.Kind.NOT_READY)
                .hasMessageContaining("synchronous standby");
    }

    @Test
    void aStepIsNotDone() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
                waitForStandby(rig.database, true);
                assertFails(StoreException.Kind.LOST, rig.database, CANCEL, rig::release);
                assertFails(
                        StoreException.Kind.NOT_READY,
                        rig.database,
                        CANCEL,
                        () -> rig.datasetShard().installed());
            }
        });
    }

    @Test
    void aLandingCountsForNothingAndNeitherDoesItsRepetitionByAnotherAgent() throws Throwable {
        OwnServers.run(() -> {
            try (MoveRig rig = new MoveRig(ITEMS, TABLES)) {
                rig.start().fill().stopAgent();
                rig.old.write("UPDATE items SET code = 'new' WHERE id = 1");
                Parcel parcel = rig.side(true).outbox().take(List.of()).parcel();
                Database mirror = rig.next.getFirst();
                Outbox outbox = rig.side(false).outbox();
                waitForStandby(mirror, true);
                assertFails(StoreException.Kind.LOST, mirror, CANCEL, () -> landed(outbox, parcel));

                try (Server server = new Server(mirror.url())) {
                    DatasetShard datasetShard = ((PostgresSide) rig.side(false)).datasetShard();
                    Outbox other = new PostgresOutbox(
                            new DatasetShard(server, datasetShard.names(), datasetShard.slicing(), 0), 0);
                    assertFails(StoreException.Kind.LOST, mirror, CANCEL, () -> landed(other, parcel));
                    waitForStandby(mirror, false);
                    other.land(parcel);
                }
            }
        });
    }

    @Test
    void aStepWaitsForAnAbsentStandbyBeforeItLocksAnyTable() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES)) {
                waitForStandby(rig.database, true);
                FutureTask<?> step = new FutureTask<>(rig::adopt);
                Thread.ofVirtual().start(step);
                while (!step.isDone()
                        && rig.database
                                .texts("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                                .isEmpty()) {
                    Thread.sleep(10);
                }
                List<String> locks = rig.database.texts("SELECT mode FROM pg_locks WHERE relation = 'items'::regclass");
                waitForStandby(rig.database, false);
                step.get();

                assertThat(locks).isEmpty();
            }
        });
    }

    private static Parcel landed(Outbox outbox, Parcel parcel) {
        outbox.land(parcel);
        return parcel;
    }

    @Test
    void aReadersCommitWaitsUnlessTheAgentsCommitsDoNotEither() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
                waitForStandby(rig.database, true);
                assertThat(readersCommit(rig, "SET synchronous_commit = off")).isEqualTo("on true");
                assertThat(readersCommit(rig, "SET synchronous_commit = local")).isEqualTo("on true");

                String database = "DATABASE "
                        + rig.database.texts("SELECT current_database()").getFirst();
                chooseDefault(rig, database, "off");
                assertThat(readersCommit(rig, "")).isEqualTo("on true");
                chooseDefault(rig, database, "remote_apply");
                assertThat(readersCommit(rig, "SET synchronous_commit = off")).isEqualTo("remote_apply true");
                chooseDefault(rig, database, "local");
                assertThat(readersCommit(rig, "")).isEqualTo("local false");
                assertThat(readersCommit(rig, "SET synchronous_commit = on")).isEqualTo("on true");
                chooseDefault(rig, database, "on");
                chooseDefault(rig, "ROLE application", "local");
                assertThat(readersCommit(rig, "")).isEqualTo("on true");
                waitForStandby(rig.database, false);
            }
        });
    }

    private static void chooseDefault(Rig rig, String holder, String value) throws SQLException {
        rig.database.alterAsSuperuser(
                "SET synchronous_commit = local; ALTER " + holder + " SET synchronous_commit = " + value);
    }

    /** Its setting, and whether it has logged anything. */
    private static String readersCommit(Rig rig, String first) throws SQLException {
        try (Connection connection = rig.database.connectApplication();
                Statement statement = connection.createStatement()) {
            statement.execute(first);
            statement.execute(NAMES.fill("BEGIN; SELECT ${sql}.before_commit()"));
            ResultSet found = statement.executeQuery(
                    "SELECT current_setting('synchronous_commit') || ' ' || (pg_current_xact_id_if_assigned() IS NOT NULL)");
            found.next();
            return found.getString(1);
        }
    }

    private static void waitForStandby(Database database, boolean waits) throws Exception {
        String name = waits ? "absent" : "";
        database.alterAsSuperuser("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
        database.alterAsSuperuser("SELECT pg_reload_conf()");
        while (!database.texts("SHOW synchronous_standby_names").contains(name)) {
            Thread.sleep(1);
        }
        // The checkpointer is what has commits wait, and it reads its settings before a checkpoint.
        database.alterAsSuperuser("CHECKPOINT");
    }

    private static void assertFails(StoreException.Kind kind, Database database, String signal, Callable<?> call)
            throws SQLException, InterruptedException {
        FutureTask<?> task = new FutureTask<>(call);
        Thread.ofVirtual().start(task);
        while (!task.isDone()) {
            database.texts("SELECT " + signal
                    + "(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'switchback'");
            Thread.sleep(10);
        }
        assertThatThrownBy(task::get).cause().isInstanceOfSatisfying(StoreException.class, failure -> {
            assertThat(failure.kind()).isEqualTo(kind);
            assertThat(failure).hasMessageContaining("synchronous standby");
        });
    }
}
