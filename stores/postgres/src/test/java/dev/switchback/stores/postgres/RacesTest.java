package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static dev.switchback.stores.postgres.CasesTest.NEW_ROWS;
import static dev.switchback.stores.postgres.CasesTest.TO_GOODS;
import static dev.switchback.stores.postgres.CasesTest.assertLayoutsAgree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Races with which other migration tools have failed, within one store and in a move. */
class RacesTest {
    private static final String ANY_LOCK = "true";

    @ParameterizedTest
    @EnumSource
    void aTransactionThatOpenedBeforeMirroringLandsInBothLayouts(Way way) throws Exception {
        try (Migrating run = way.adopt(ITEMS, TO_GOODS);
                Connection wrote = begin(run, "UPDATE items SET code = 'early' WHERE id = 1");
                Connection idle = begin(run, "SELECT 1")) {
            Future<Migrating> filled = inBackground(() -> run.start().fill());
            awaitOurWait(run, filled);
            wrote.commit();
            filled.get();

            Database.execute(idle, "UPDATE items SET code = 'late' WHERE id = 2");
            idle.commit();
            assertThat(run.newTexts(NEW_ROWS)).startsWith("(1,early)", "(2,late)");
            assertLayoutsAgree(run);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aCutoverWaitsForATransactionThatHasPassedTheFence(Way way) throws Exception {
        try (Migrating run = way.start(ITEMS, TO_GOODS).fill();
                Connection writer = begin(run, "UPDATE items SET code = 'late' WHERE id = 1")) {
            Future<Migrating> cutOver = inBackground(run::cutOver);
            awaitOurWait(run, cutOver);
            writer.commit();
            assertThat(cutOver.get().records().get(List.of("1"))).contains("late");
            assertLayoutsAgree(run);
        }
    }

    @ParameterizedTest
    @CsvSource({"SPLIT, false", "SPLIT, true", "MOVE, true"})
    void aWriterOfALineMayGoOnToItsOrderWhileAnotherWaitsForThat(Way way, boolean started) throws Exception {
        String schema = """
                CREATE TABLE orders (id integer PRIMARY KEY, total integer); INSERT INTO orders VALUES (1, 0);
                CREATE TABLE lines (id integer REFERENCES orders, n integer, PRIMARY KEY (id, n))""";
        String plan = """
                dataset: {orders: [id], lines: [id]}
                to: {keep: [orders], create: 'CREATE TABLE lines (id integer, n bigint, PRIMARY KEY (id, n))', tables: {lines: {record_key: [id]}}}""";
        try (Migrating run =
                way.adopt(schema, way == Way.SPLIT ? plan : "{dataset: {orders: [id], lines: [id]}, to: {}}")) {
            if (started) {
                run.start().fill();
            }
            for (String write : List.of(
                    "INSERT INTO lines VALUES (1, 0)",
                    "UPDATE lines SET n = n",
                    "INSERT INTO lines SELECT 1, generate_series(1, 200)")) {
                try (Connection first = begin(run, write)) {
                    Future<Boolean> second = inBackground(() -> {
                        run.old().write("UPDATE orders SET total = total + 1");
                        return true;
                    });
                    while (!second.isDone()
                            && run.old()
                                    .texts(
                                            "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND pg_blocking_pids(pid) <> '{}'")
                                    .isEmpty()) {
                        Thread.sleep(10);
                    }
                    Database.execute(first, "UPDATE orders SET total = total + 1");
                    first.commit();
                    second.get();
                }
            }
            assertThat(run.old().texts("SELECT total FROM orders")).containsExactly("6");
        }
    }

    @Test
    void aWriterOfALineDoesNotWaitForThoseWhoShareItsOrder() throws Exception {
        String schema = """
                CREATE TABLE orders (id integer PRIMARY KEY); INSERT INTO orders VALUES (1);
                CREATE TABLE lines (id integer REFERENCES orders, n integer, PRIMARY KEY (id, n))""";
        try (Migrating run = Way.SPLIT.adopt(schema, "{dataset: {orders: [id], lines: [id]}, to: {}}");
                Connection sharer = begin(run, "SELECT FROM orders FOR SHARE")) {
            run.write("SET LOCAL lock_timeout = '10s'; SELECT FROM orders FOR SHARE; INSERT INTO lines VALUES (1, 1)");
            Database.execute(sharer, "INSERT INTO lines VALUES (1, 2)");
            sharer.commit();
            assertThat(run.old().texts("SELECT count(*) FROM lines")).containsExactly("2");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMiddleChunkThatFailsLeavesNoHole(Way way) throws Exception {
        try (Migrating run = way.start(ITEMS, TO_GOODS)) {
            run.copyChunk(2);
            run.next().alter("""
                    CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE deadlock_detected; END';
                    CREATE TRIGGER fail AFTER INSERT ON goods FOR EACH ROW WHEN (NEW.id = 4) EXECUTE FUNCTION fail()""");
            assertThatThrownBy(() -> run.copyChunk(2)).isInstanceOf(StoreException.class);

            run.next()
                    .alter(
                            "CREATE OR REPLACE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(60); END'");
            assertThatThrownBy(() -> run.copyChunk(2)).isInstanceOf(StoreException.class);
            assertThat(run.newTexts(NEW_ROWS)).hasSize(2);

            run.next().alter("DROP FUNCTION fail CASCADE");
            while (run.copyChunk(2)) {
                // Only the copy may fill the hole, so nothing is verified before the comparison.
            }
            assertLayoutsAgree(run);
        }
    }

    @Test
    void anOutboxEntryThatCommitsOutOfTurnIsCarried() throws Exception {
        try (Migrating run = Way.MOVE.start(ITEMS, TO_GOODS).fill();
                Connection first = begin(run, "UPDATE items SET code = 'first' WHERE id = 1")) {
            run.write("UPDATE items SET code = 'second' WHERE id = 2");
            assertThat(run.newTexts(NEW_ROWS)).startsWith("(1,c1)", "(2,second)");
            first.commit();
            assertThat(run.newTexts(NEW_ROWS)).startsWith("(1,first)", "(2,second)");
        }
    }

    @Test
    void clearingAnEntryKeepsThatOfALaterWriteAndLandingTwiceChangesNothing() throws Exception {
        try (Migrating run = Way.MOVE.start(ITEMS, TO_GOODS).fill();
                Connection gate = run.next().connectApplication()) {
            MoveRig rig = ((Migrating.AcrossStores) run).rig();
            Outbox outbox = rig.side(true).outbox();
            // The agent's own courier can land nothing meanwhile, and so clears nothing.
            gate.setAutoCommit(false);
            Database.execute(gate, "LOCK goods");
            run.old().write("UPDATE items SET code = 'v7' WHERE id = 1");
            Parcel taken = outbox.take(List.of()).parcel();
            run.old().write("UPDATE items SET code = 'v8' WHERE id = 1");
            outbox.clear(taken);
            assertThat(outbox.take(List.of()).parcel().size()).isEqualTo(1);
            gate.commit();
            assertThat(run.newTexts(NEW_ROWS)).startsWith("(1,v8)");

            rig.side(false).outbox().land(taken);
            assertLayoutsAgree(run);
        }
    }

    @Test
    void aChunkWhoseReplyWasLostIsNotStoredTwice() throws Exception {
        try (Migrating run = Way.MOVE.start(ITEMS, TO_GOODS)) {
            MoveRig rig = ((Migrating.AcrossStores) run).rig();
            run.copyChunk(1);
            Ranges next = rig.side(false).ranges();
            Ranges.Range range = next.unfinished(Ranges.Pass.COPY).getFirst();
            Ranges.Chunk chunk = rig.side(true).copies().copyOut(range, 2);
            assertThat(rig.side(false).copies().copyIn(range, chunk)).isTrue();
            assertThat(rig.side(false).copies().copyIn(range, chunk)).isFalse();
            assertThat(next.unfinished(Ranges.Pass.COPY).getFirst().done()).isEqualTo(3);
            assertLayoutsAgree(run.fill());
        }
    }

    @Test
    void aMoveIsCopiedAndVerifiedThoughWritesNeverLetUp() throws Exception {
        try (Migrating run = Way.MOVE.start(ITEMS + "INSERT INTO items SELECT generate_series(7, 3000)", TO_GOODS)) {
            AtomicBoolean filled = new AtomicBoolean();
            Future<Integer> writes = inBackground(() -> {
                int count = 0;
                do {
                    run.write("UPDATE items SET code = id || '/%d' WHERE id %% 300 = %d".formatted(count, count % 300));
                    count++;
                } while (!filled.get());
                return count;
            });
            run.fill();
            filled.set(true);
            writes.get();
            assertThat(run.faultyKeys("differences")).isEmpty();
            assertLayoutsAgree(run);
        }
    }

    @Test
    void eachStepOfAMoveWaitsForALongTransactionAndOtherWritersDoNot() throws Exception {
        try (Migrating run = Way.MOVE.adopt(ITEMS, TO_GOODS)) {
            passesALongTransaction(
                    run,
                    "UPDATE items SET code = 'a' WHERE id = 1",
                    () -> run.start().fill(),
                    "UPDATE items SET code = 'b' WHERE id = 2");
            passesALongTransaction(
                    run,
                    "UPDATE items SET code = 'c' WHERE id = 1",
                    run::cutOver,
                    "UPDATE items SET code = 'd' WHERE id = 2");
            // Contract waits for readers while the old rows are still kept current, and does not close them meanwhile.
            String lastWait = "relation = 'items'::regclass AND mode = 'AccessExclusiveLock'";
            passesALongTransaction(run, "TABLE items", run::contract, lastWait, """
                    DO $$ BEGIN
                      ASSERT ARRAY(SELECT code FROM items WHERE id <= 2 ORDER BY id) = '{c,d}';
                    END $$""");
            assertThat(run.next().texts(NEW_ROWS)).startsWith("(1,c)", "(2,d)");
        }
    }

    private static void passesALongTransaction(Migrating run, String sql, Callable<Migrating> step, String other)
            throws Exception {
        passesALongTransaction(run, sql, step, ANY_LOCK, other);
    }

    /** The other statement ends while the long transaction is still open, so it cannot have queued behind our step. */
    private static void passesALongTransaction(
            Migrating run, String sql, Callable<Migrating> step, String lock, String other) throws Exception {
        try (Connection slow = begin(run, sql)) {
            Future<Migrating> done = inBackground(step);
            awaitOurWait(run, done, lock);
            run.old().write("SET lock_timeout = '1min'; " + other);
            assertThat(done).isNotDone();
            slow.commit();
            done.get();
        }
    }

    private static Connection begin(Migrating run, String sql) throws SQLException {
        Connection connection = run.old().connectApplication();
        connection.setAutoCommit(false);
        Database.execute(connection, sql);
        return connection;
    }

    private static <T> Future<T> inBackground(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofVirtual().start(task);
        return task;
    }

    private static void awaitOurWait(Migrating run, Future<?> step) throws Exception {
        awaitOurWait(run, step, ANY_LOCK);
    }

    /** Returns once a step is seen waiting for such a lock of the old store. It must not end instead. */
    private static void awaitOurWait(Migrating run, Future<?> step, String lock) throws Exception {
        String waits = "SELECT 1 FROM pg_locks JOIN pg_database d ON d.oid = database"
                + " WHERE datname = current_database() AND NOT granted AND " + lock;
        while (run.old().texts(waits).isEmpty()) {
            if (step.isDone()) {
                throw new AssertionError("it did not wait, and gave " + step.get());
            }
            Thread.sleep(1);
        }
    }
}
