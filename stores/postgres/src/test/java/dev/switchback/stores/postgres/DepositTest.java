package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before cutover, a transaction that no parcel can hold reaches the new store whole or not at all. */
class DepositTest {
    private static final String MONTH_END = "UPDATE accounts SET balance = 1 WHERE id <= 2500";
    private static final String TOTAL = "SELECT sum(balance) FROM accounts";

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE accounts (id integer PRIMARY KEY, balance integer, note text);
                INSERT INTO accounts SELECT generate_series(1, 2510), 0""", Json.MAPPER.readTree("{\"accounts\": [\"id\"]}"));
        next = rig.start().fill().next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void anOldStoreThatIsRestoredBetweenTwoPartsGetsAllOfIt() throws SQLException {
        Database.Backup before = rig.backUp(rig.old);
        rig.stopAgent();
        rig.old.write(MONTH_END);
        deposit();
        rig.side(false).outbox().landDeposited();
        assertThat(next.texts(TOTAL)).containsExactly("1000");

        before.restore();
        rig.startAgent().readmit().awaitRoutes();

        assertThat(rig.old.texts(TOTAL)).containsExactly("2500");
        assertThat(rig.verify().faults()).isEmpty();
    }

    @Test
    void soDoesOneThatIsLostJustAfterAnAmendment() throws SQLException {
        Database.Backup before = rig.backUp(rig.old);
        rig.stopAgent();
        rig.old.write(MONTH_END);
        deposit();
        rig.side(false).outbox().landDeposited();
        rig.old.alter("ALTER TABLE accounts ADD owner text");
        rig.inspectAmendment().refit(false);

        before.restore();
        rig.startAgent().readmit().awaitRoutes();

        assertThat(rig.old.texts(TOTAL)).containsExactly("2500");
    }

    @Test
    void anAmendmentDoesNotForgetThatTheOutboxWasThinned() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE accounts SET balance = 1 WHERE id <= 1500");
        rig.old.write("UPDATE accounts SET balance = 2 WHERE id <= 1000");
        rig.side(true).outbox().thin();

        rig.old.alter("ALTER TABLE accounts ADD owner text");
        rig.inspectAmendment().refit(true);

        assertThat(rig.side(true).outbox().take(List.of()).parcel().size()).isZero();
    }

    @Test
    void untilItIsDepositedOnlyOtherRecordsGoAhead() throws SQLException {
        rig.stopAgent();
        rig.old.write(MONTH_END);
        rig.old.write("UPDATE accounts SET balance = 2 WHERE id IN (7, 2501)");
        rig.old.write("UPDATE accounts SET balance = 3 WHERE id IN (2502, 2503)");
        List<List<String>> awaited = List.of(List.of("2501"), List.of("02501"), List.of("2502"));
        Outbox outbox = rig.side(true).outbox();

        Outbox.Taken before = outbox.take(awaited);
        deposit();
        Outbox.Taken after = outbox.take(awaited);

        assertThat(before.held()).containsExactlyInAnyOrderElementsOf(awaited.subList(0, 2));
        assertThat(before.parcel().parts().get(1)).contains("(2502)", "(2503)").doesNotContain("(2501)", "(7)", "(1)");
        assertThat(after.held()).isEmpty();
        assertThat(after.parcel().parts().get(1)).contains("(2501)");
        assertThat(rig.side(false).outbox().beginDeposit()).isEmpty();
    }

    @Test
    void aThinnedOutboxIsNotTakenApartEither() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE accounts SET balance = 1 WHERE id <= 1500");
        rig.old.write("UPDATE accounts SET balance = 2 WHERE id <= 1000");
        Outbox outbox = rig.side(true).outbox();

        outbox.thin();

        assertThat(outbox.take(List.of()).parcel().size()).isZero();
        rig.startAgent().awaitEntries(0);
        assertThat(next.texts(TOTAL)).containsExactly("2500");
    }

    @Test
    void aPartThatIsLargerThanItWasAllowedIsReadAgain() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE accounts SET balance = 1, note = repeat('x', 4000000) WHERE id <= 3");

        try (var _ = ByteBudget.FOR_COURIERS.enter()) {
            deposit();
        }

        assertThat(next.texts(
                        Names.of(Fixtures.DATASET).template().fill("SELECT keys FROM ${move}.deposits ORDER BY part")))
                .containsExactly("{(1)}", "{(2)}", "{(3)}");
    }

    @Test
    void aDepositPassesTheFenceAsALandingDoes() throws SQLException {
        rig.stopAgent();
        rig.old.write(MONTH_END);
        next.alter(Names.of(Fixtures.DATASET).template().fill("UPDATE ${move}.fences SET epoch = epoch + 1"));

        assertThatThrownBy(this::deposit).hasMessageContaining("another epoch");

        assertThat(rig.side(false).outbox().landDeposited().size()).isZero();
    }

    private void deposit() {
        try (Deposit deposit = rig.side(false).outbox().beginDeposit().orElseThrow()) {
            rig.side(true).outbox().fill(deposit);
        }
    }
}
