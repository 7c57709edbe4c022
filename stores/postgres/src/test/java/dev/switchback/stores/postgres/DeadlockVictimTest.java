package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a step and a transaction each hold a table that the other wants, it is the step that gives way. */
class DeadlockVictimTest {
    private static final String TAKE_FIRST = "LOCK TABLE first IN ROW EXCLUSIVE MODE";
    private static final String WAITING = "FROM pg_locks l JOIN pg_database d ON d.oid = l.database"
            + " WHERE datname = current_database() AND NOT granted AND mode = ";

    private Rig rig;
    private Connection application;

    @BeforeEach
    void holdTheSecondTable() throws SQLException {
        rig = new Rig("""
                CREATE TABLE whole (id integer PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE first PARTITION OF whole FOR VALUES IN (1);
                CREATE TABLE second PARTITION OF whole FOR VALUES IN (2)""", Json.MAPPER.readTree("{\"whole\": [\"id\"]}")).adopt();
        application = rig.database.connectApplication();
        Database.execute(application, "BEGIN; LOCK TABLE second IN ROW EXCLUSIVE MODE");
    }

    @AfterEach
    void close() throws SQLException {
        application.close();
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"first,second", "whole"})
    void aTransactionComesAfterTheStepsOwnCheckForDeadlocks(String tables) throws Exception {
        Future<?> step = step(tables);
        awaitStepsWait(step, "1100 ms");

        Database.execute(application, TAKE_FIRST + "; COMMIT");

        assertGaveWay(step);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first,second", "whole"})
    void aTransactionBeganToWaitWhileTheStepWaitedForAnother(String tables) throws Exception {
        rig.database.write("BEGIN; " + TAKE_FIRST);
        Future<?> step = step(tables);
        awaitStepsWait(step, "0");
        Future<?> transaction = inBackground(new FutureTask<>(() -> {
            Database.execute(application, TAKE_FIRST + "; COMMIT");
            return true;
        }));
        await(transaction, "SELECT 1 " + WAITING + "'RowExclusiveLock'");
        awaitStepsWait(step, "200 ms");

        rig.database.write("COMMIT");

        transaction.get();
        assertGaveWay(step);
    }

    @Test
    void aTransactionWasWaitingAlreadyForOneThatThenWaitsForTheStep() throws Exception {
        rig.database.write("BEGIN; SELECT pg_advisory_xact_lock(1)");
        Future<?> transaction = inBackground(new FutureTask<>(() -> {
            Database.execute(application, "SELECT pg_advisory_xact_lock(1); COMMIT");
            return true;
        }));
        await(
                transaction,
                "SELECT 1 " + WAITING + "'ExclusiveLock' AND waitstart < clock_timestamp() - interval '400 ms'");
        Future<?> step = step("first,second");
        awaitStepsWait(step, "0");

        rig.database.write(TAKE_FIRST + "; COMMIT");

        transaction.get();
        assertGaveWay(step);
    }

    @Test
    void aTransactionHoldsALaterSequenceAndWaitsForAnEarlierOne() throws Exception {
        rig.database.alter(
                "CREATE SEQUENCE early; CREATE SEQUENCE late; GRANT USAGE ON SEQUENCE early, late TO PUBLIC");
        rig.database.write("BEGIN; SELECT nextval('early')");
        Database.execute(application, "SELECT nextval('late')");
        DatasetShard datasetShard = rig.datasetShard();
        List<String> tables = List.of("first");
        String lock = datasetShard.lock(
                tables,
                List.of("early", "late"),
                DatasetShard.LockMode.WRITERS,
                new LockAttempt(2, Duration.ofMillis(800)));
        Future<?> step = inBackground(new FutureTask<>(
                () -> datasetShard.step(
                        tables,
                        DatasetShard.LockMode.WRITERS,
                        session -> session.begin("").commit(lock)),
                true));
        await(step, "SELECT 1 " + WAITING + "'ShareRowExclusiveLock'");
        Future<?> transaction = inBackground(new FutureTask<>(() -> {
            Database.execute(application, "SELECT nextval('early'); COMMIT");
            return true;
        }));
        await(step, "SELECT 1 " + WAITING + "'RowExclusiveLock' AND waitstart < clock_timestamp() - interval '400 ms'");

        rig.database.write("COMMIT");

        transaction.get();
        assertGaveWay(step);
    }

    /** A slow machine can only make the step's wait longer. */
    @Test
    void aWaitingReaderDoesNotCutShortAStepThatStopsOnlyWriters() throws Exception {
        try (Connection reader = rig.database.connectApplication()) {
            rig.database.write("BEGIN; SELECT pg_advisory_xact_lock(1)");
            Future<?> reading = inBackground(new FutureTask<>(() -> {
                Database.execute(reader, "BEGIN; SELECT FROM first; SELECT pg_advisory_xact_lock(1); COMMIT");
                return true;
            }));
            await(
                    reading,
                    "SELECT 1 " + WAITING + "'ExclusiveLock' AND waitstart < clock_timestamp() - interval '400 ms'");
            long began = System.nanoTime();

            assertThatThrownBy(step("first,second", DatasetShard.LockMode.WRITERS)::get)
                    .hasCauseInstanceOf(StoreException.class);

            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(750));
            rig.database.write("COMMIT");
            reading.get();
        }
    }

    private Future<?> step(String tables) {
        return step(tables, DatasetShard.LockMode.EVERYONE);
    }

    private Future<?> step(String tables, DatasetShard.LockMode mode) {
        DatasetShard datasetShard = rig.datasetShard();
        List<String> locked = List.of(tables.split(","));
        String lock = datasetShard.lock(locked, mode, new LockAttempt(0, Duration.ofMillis(2_400)));
        return inBackground(new FutureTask<>(
                () -> datasetShard.step(
                        locked, mode, session -> session.begin("").commit(lock)),
                true));
    }

    private static Future<?> inBackground(FutureTask<?> task) {
        Thread.startVirtualThread(task);
        return task;
    }

    private void awaitStepsWait(Future<?> step, String length) throws Exception {
        await(
                step,
                "SELECT 1 %s 'AccessExclusiveLock' AND waitstart < clock_timestamp() - interval '%s'"
                        .formatted(WAITING, length));
    }

    private void await(Future<?> waiter, String query) throws Exception {
        while (!waiter.isDone() && rig.database.texts(query).isEmpty()) {
            Thread.sleep(5);
        }
    }

    /** It may also have got its locks, if the transaction was out of its way in time. */
    private static void assertGaveWay(Future<?> step) throws InterruptedException {
        try {
            step.get();
        } catch (ExecutionException failed) {
            assertThat(failed.getCause())
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.CONTENDED));
        }
    }
}
