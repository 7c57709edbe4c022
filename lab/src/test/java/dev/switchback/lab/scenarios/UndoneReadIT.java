package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A wrapped transaction reads a write that the old store goes on to reject. */
class UndoneReadIT extends MoveScenario {
    /** In the same link. */
    private static final long ANNS_NEIGHBOUR = ANN + 6_000_000;

    @Test
    void aReaderAboveReadCommittedIsToldToRunAgain() {
        readWhatIsUndone(Connection.TRANSACTION_REPEATABLE_READ, _ -> {});
    }

    @Test
    void aWriterIsToldToRunAgainAndLeavesNothing() {
        readWhatIsUndone(
                Connection.TRANSACTION_READ_COMMITTED,
                writer -> writer.run(
                        "INSERT INTO employees SELECT (json_populate_record(e, '{\"id\": %d}')).* FROM employees e WHERE id = %d"
                                .formatted(ANNS_NEIGHBOUR, ANN)));
        records.get(ANNS_NEIGHBOUR).expect(404);
    }

    /** A clock that is set back makes the server's short sleep a long one. */
    @Test
    void aWriterWhoseServerOversleepsIsToldToRunAgainAndLetsGoOfTheFence() {
        records.put(ANN, employee(history(1))).expect(201);
        startWithAuthority(Side.NEW);
        try (SqlSession owner = new SqlSession(cluster.shards(Side.NEW.store), 0)) {
            owner.run("""
                    CREATE OR REPLACE FUNCTION switchbacksql_employees.reads_stand(_placement text, _mark bigint)
                    RETURNS boolean LANGUAGE sql AS 'SELECT pg_sleep(1500) IS NULL'""");
        }

        try (SqlSession writer = wrapped(Side.values()).begin(ANN, Connection.TRANSACTION_READ_COMMITTED)) {
            writer.run("DELETE FROM employees WHERE id = " + ANN);
            assertThatThrownBy(writer::commit).hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
            run("rollback");
        }
        expectPayInBothStores(ANN, "1");
    }

    private void readWhatIsUndone(int isolation, Consumer<SqlSession> then) {
        records.put(ANN, employee(history(1))).expect(201);
        startWithAuthority(Side.NEW);
        WrappedSql application = wrapped(Side.values());
        sql.run("ALTER TABLE employees ADD CHECK (id <> %d OR pay_history -> 0 ->> 'gross' <> '2') NOT VALID"
                .formatted(ANN));
        sql.run("BEGIN; LOCK employees IN SHARE MODE");
        CompletableFuture<Void> writer = inBackground(() -> records.put(ANN, employee(history(2))));
        await("the new store has committed it", () -> payIn(Side.NEW, ANN).contains("2"));

        try (SqlSession reader = application.begin(ANN, isolation)) {
            assertThat(reader.texts(selectPay(ANN))).containsExactly("2");
            then.accept(reader);
            sql.run("COMMIT");
            writer.join();
            assertThatThrownBy(reader::commit).hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
        }
        expectPayInBothStores(ANN, "1");
    }
}
