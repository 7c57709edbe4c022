package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.LayoutStores;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A scenario that moves Quillmark's employees to another store. {@code ANN} and {@code BOB} are on the first link. */
abstract class MoveScenario extends QuillmarkScenario {
    static final String SUSPENDING = "when_down: suspend\n";

    /** Most scenarios also write straight to the old store. */
    static final String ALLOWING_DIRECT_SQL = "direct_sql: allow\n";

    static String unchanged(String migration, String dataset) {
        return byDefaults(migration, dataset) + ALLOWING_DIRECT_SQL;
    }

    static String byDefaults(String migration, String dataset) {
        return """
                migration: %s
                dataset: %s
                reversible_for: 1s
                to: {store: other}
                """.formatted(migration, dataset);
    }

    @Override
    SqlSession openTransactionThatCutoverAllows(String write) {
        return openTransaction("SET LOCAL switchback.port = on; " + write);
    }

    @Override
    String plan() {
        return unchanged(migration, DATASET);
    }

    @Override
    LayoutStores stores() {
        return LayoutStores.movingTo(cluster.fleet(), Side.NEW.store);
    }

    final void startWithAuthority(Side side) {
        start("--wait");
        if (side == Side.NEW) {
            run("cutover");
        }
    }

    final String layoutOf(Side side) {
        return side == Side.OLD ? ORIGINAL : migration;
    }

    final WrappedSql wrapped(Side... sides) {
        return closedAtTheEnd(new WrappedSql(cluster, DATASET, sides));
    }

    static String selectPay(long id) {
        return "SELECT jsonb_array_elements(pay_history) ->> 'gross' FROM employees WHERE id = " + id;
    }

    /** By plain SQL on a new connection, so the server may have restarted. */
    final List<String> payIn(Side side, long id) {
        try (SqlSession session = new SqlSession(cluster.shards(side.store), 0)) {
            return session.texts(selectPay(id));
        }
    }

    final void expectPayInBothStores(long id, String... gross) {
        for (Side side : Side.values()) {
            assertThat(payIn(side, id)).as("the %s store", side).containsExactly(gross);
        }
    }

    /** The first reply that is not "try again". */
    static Records.Reply firstAnswer(Supplier<Records.Reply> request) {
        AtomicReference<Records.Reply> reply = new AtomicReference<>();
        await(
                "a request is answered",
                () -> reply.updateAndGet(_ -> request.get()).status() != 503);
        return reply.get();
    }

    /** Writes the record again and again, whatever became of the last try, until that is acknowledged. */
    final Records.Reply putUntilAcknowledged(long id, Object... gross) {
        AtomicReference<Records.Reply> reply = new AtomicReference<>();
        await(
                "a write is acknowledged",
                () -> reply.updateAndGet(_ -> records.put(id, employee(history(gross))))
                                .status()
                        < 503);
        assertThat(reply.get().status()).as(reply.get().body()).isIn(200, 201);
        return reply.get();
    }

    final void awaitRest() {
        awaitStatus("it rests", status -> !status.busy());
    }
}
