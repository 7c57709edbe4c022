package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A wrapped transaction reads a write that the old store goes on to reject. */
class UndoneReadIT extends MoveScenario {
    @Test
    void aReaderAboveReadCommittedIsToldToRunAgain() {
        records.put(ANN, employee(history(1))).expect(201);
        startWithAuthority(Side.NEW);
        WrappedSql application = wrapped(Side.values());
        sql.run("ALTER TABLE employees ADD CHECK (id <> %d OR pay_history -> 0 ->> 'gross' <> '2') NOT VALID"
                .formatted(ANN));
        sql.run("BEGIN; LOCK employees IN SHARE MODE");
        CompletableFuture<Void> writer = inBackground(() -> records.put(ANN, employee(history(2))));
        await("the new store has committed it", () -> payIn(Side.NEW, ANN).contains("2"));

        try (SqlSession reader = application.begin(ANN, Connection.TRANSACTION_REPEATABLE_READ)) {
            assertThat(reader.texts(selectPay(ANN))).containsExactly("2");
            sql.run("COMMIT");
            writer.join();
            assertThatThrownBy(reader::commit).hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
        }
        expectPayInBothStores(ANN, "1");
    }
}
