package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An application behind PgBouncer picks its own isolation level, and keeps writing through every step. */
class IsolationTest {
    private static final int MOST_YIELDS = 20;
    private static final String SCHEMA = """
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
            INSERT INTO accounts SELECT i, 0 FROM generate_series(0, 39) i""";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"accounts\": [\"id\"]}");
    private static final JsonNode SPLIT = Json.MAPPER.readTree("""
            {"keep": ["accounts"], "drop_at_contract": ["accounts.balance"],
             "create": "CREATE TABLE balances (id int PRIMARY KEY, balance bigint NOT NULL)",
             "tables": {"balances": {"record_key": ["id"], "rows": "SELECT id, balance FROM record"}},
             "record": "SELECT a.id, b.balance FROM accounts a LEFT JOIN balances b USING (id)"}""");

    @ParameterizedTest
    @ValueSource(strings = {"READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void aSplitLosesNoDeposit(String level) throws Throwable {
        Hosting.POOLED.run(() -> {
            try (Rig rig = new Rig(SCHEMA, TABLES)) {
                Depositors depositors = new Depositors(rig.database, level);
                depositors.around(
                        rig::adopt, () -> rig.expand(Fixtures.plan(SPLIT)), () -> copyUntilDone(rig), rig::verify);
                depositors.around(rig::cutOver, rig::rollBack);
                String deposits = depositors.stop();
                assertThat(rig.verify().mirror().faults()).isEmpty();
                assertThat(rig.database.texts(
                                "SELECT sum(balance) FROM accounts UNION ALL SELECT sum(balance) FROM balances"))
                        .containsExactly(deposits, deposits);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void aMoveLosesNoDeposit(String level) throws Throwable {
        Hosting.POOLED.run(() -> {
            try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
                rig.start();
                Depositors depositors = new Depositors(rig.old, level);
                depositors.around(rig::fill, rig::verify, () -> rig.cutOver().rollBack());
                String deposits = depositors.stop();
                List<String> tables = List.of("accounts");
                assertThat(rig.newRows(tables)).isEqualTo(rig.old.rowsOf(tables));
                assertThat(rig.old.texts("SELECT sum(balance) FROM accounts")).containsExactly(deposits);
            }
        });
    }

    /** A chunk yields to a writer that holds one of its records, and the agent then goes on from there. */
    private static void copyUntilDone(Rig rig) {
        for (int yields = 1; ; yields++) {
            try {
                rig.copy();
                return;
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED || yields == MOST_YIELDS) {
                    throw e;
                }
            }
        }
    }

    /** Each committed transaction adds one to a balance. */
    private static final class Depositors {
        private static final Set<String> TO_RETRY = Set.of("40001", "40P01", "55P03", "SB421");
        private static final int BETWEEN_STEPS = 20;

        private final AtomicLong committed = new AtomicLong();
        private final Semaphore progress = new Semaphore(0);
        private final AtomicBoolean stopped = new AtomicBoolean();
        private final List<CompletableFuture<Void>> threads;

        Depositors(Database database, String level) {
            threads = IntStream.range(0, 3)
                    .mapToObj(seed -> CompletableFuture.runAsync(
                            () -> deposit(database, level, new Random(seed)),
                            task -> Thread.ofPlatform().daemon().start(task)))
                    .toList();
        }

        void around(Runnable... steps) throws InterruptedException {
            for (Runnable step : steps) {
                step.run();
                progress.drainPermits();
                assertThat(progress.tryAcquire(BETWEEN_STEPS, 2, TimeUnit.MINUTES))
                        .as("deposits go on: %s", threads)
                        .isTrue();
            }
        }

        String stop() {
            stopped.set(true);
            threads.forEach(CompletableFuture::join);
            return committed.toString();
        }

        private void deposit(Database database, String level, Random random) {
            try (Connection connection = database.connectApplication()) {
                while (!stopped.get()) {
                    try {
                        // The snapshot is taken a round trip before the write, so a step can come between them.
                        Database.execute(connection, "BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
                        Database.execute(
                                connection,
                                "UPDATE accounts SET balance = balance + 1 WHERE id = " + random.nextInt(40));
                        Database.execute(connection, "COMMIT");
                        committed.incrementAndGet();
                        progress.release();
                    } catch (SQLException e) {
                        if (!TO_RETRY.contains(e.getSQLState())) {
                            throw e;
                        }
                        Database.execute(connection, "ROLLBACK");
                    }
                }
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
