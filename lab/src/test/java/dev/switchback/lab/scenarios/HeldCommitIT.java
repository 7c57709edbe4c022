package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After cutover, a routed write is held open in the new store while the old one has yet to answer. */
class HeldCommitIT extends MoveScenario {

    @Test
    void nobodySeesAWriteThatTheOldStoreGoesOnToReject() {
        cutOver();
        WrappedSql application = wrapped(Side.values());
        sql.run("ALTER TABLE employees ADD CHECK (id <> %d OR pay_history -> 0 ->> 'gross' <> '2') NOT VALID"
                .formatted(ANN));
        LinkEnd old = new LinkEnd(this, Side.OLD);
        SqlSession hold = old.holdRecord(ANN);
        CompletableFuture<Void> writer =
                inBackground(() -> records.put(ANN, employee(history(2))).expect(422));
        old.awaitBlockedBy(hold);

        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        assertThat(records.get(ANN).expect(200).json().findValuesAsString("gross"))
                .containsExactly("1");
        for (int isolation : List.of(Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ)) {
            try (SqlSession reader = application.begin(ANN, isolation)) {
                assertThat(reader.texts(selectPay(ANN))).containsExactly("1");
                reader.commit();
            }
        }
        hold.close();

        writer.join();
        expectPayInBothStores(ANN, "1");
    }

    /** A holder that is not cut off is silent, and its server must end the transaction. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommitThatIsLostAfterItsLandingIsRolledForwardAndToldOf(boolean cutOff) {
        cutOver();
        WrappedSql application = wrapped(Side.values());
        LinkEnd old = new LinkEnd(this, Side.OLD);
        LinkEnd next = new LinkEnd(this, Side.NEW);
        SqlSession hold = old.holdLanding(ANN);
        CompletableFuture<Void> writer =
                inBackground(() -> records.put(ANN, employee(history(2))).expect(504));
        old.awaitBlockedBy(hold);
        if (cutOff) {
            next.cutOffHolders();
        }
        await("the new store holds no transaction", () -> !next.hasHolders());
        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        CompletableFuture<Void> asked = inBackground(() -> {
            try (SqlSession reader = application.begin(ANN, Connection.TRANSACTION_REPEATABLE_READ)) {
                assertThat(reader.texts(selectPay(ANN))).containsExactly("2");
            }
        });
        await("the reader waits for the resolver", () -> asked.isDone() || next.hasReadersBehindAnOrphan());
        hold.close();
        writer.join();
        asked.join();

        awaitStatus(
                "it tells of the loss",
                status -> status.notes().toString().contains(Side.NEW.server + " has lost a commit"));
        expectPayInBothStores(ANN, "2");
        putUntilAcknowledged(ANN, 3);
        run("rollback");
        expectPayInBothStores(ANN, "3");
    }

    private void cutOver() {
        records.put(ANN, employee(history(1))).expect(201);
        startWithAuthority(Side.NEW);
    }
}
