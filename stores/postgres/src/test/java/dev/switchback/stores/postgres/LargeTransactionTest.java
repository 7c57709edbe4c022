package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GroupTest.assertEqual;
import static dev.switchback.stores.postgres.GroupTest.served;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's transaction that no parcel holds. It goes to the new store as a deposit, and is refused after cutover. */
class LargeTransactionTest {
    private static final String PAY = """
            CREATE TABLE pay (id int PRIMARY KEY, n int); INSERT INTO pay SELECT generate_series(1, 21000), 0;
            CREATE TABLE click (id int PRIMARY KEY, n int); INSERT INTO click VALUES (1, 0);""";

    private static final String RAISE = "UPDATE pay SET n = n + 1";

    @Test
    void beforeCutoverOthersGoAheadOnceItIsDepositedAndAnOldDiskGetsItAll() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill()) {
            Database next = rig.next.getFirst();
            Database.Backup before = rig.backUp(rig.old);
            rig.stopAgent();
            Outbox sender = rig.side(true).outbox();
            Outbox receiver = rig.side(false).outbox();
            Connection late = rig.old.connectApplication();
            Database.execute(late, "BEGIN; UPDATE click SET n = 1");
            rig.old.write(RAISE + "; UPDATE pay SET n = 2 WHERE id % 1000 < 2");
            rig.old.write("INSERT INTO pay VALUES (-3, 3)");
            assertThat(sender.take(List.of()).deposited()).isEmpty();

            try (Deposit deposit = receiver.beginDeposit().orElseThrow()) {
                sender.fill(deposit);
            }
            Database.execute(late, "COMMIT");
            late.close();
            rig.old.write("INSERT INTO pay VALUES (-7, 7)");
            Outbox.Taken taken = sender.take(List.of());
            receiver.land(taken.parcel());

            assertThat(taken.deposited()).hasSize(1);
            assertThat(taken.bulk()).isTrue();
            assertThat(next.texts("SELECT sum(n) FROM pay UNION ALL SELECT n FROM click"))
                    .containsExactly("10", "1");
            rig.old.write("UPDATE pay SET n = 0 WHERE id = -7");
            assertThat(sender.take(List.of()).deposited()).hasSize(1);
            rig.old.write("UPDATE pay SET n = 9 WHERE id = 9");
            assertThat(sender.take(List.of()).deposited())
                    .as("beside a write of one of its rows")
                    .isEmpty();

            rig.old.write("UPDATE pay SET n = 1 WHERE id = 9; UPDATE pay SET n = 7 WHERE id = -7");
            List<String> rows = rig.old.rowsOf(rig.old.tables());
            before.restore();
            rig.startAgent().readmit().awaitRoutes();
            assertThat(rig.old.rowsOf(rig.old.tables())).isEqualTo(rows);
        }
    }

    @Test
    void aWriteThatTakesAValueWhichItGaveUpIsInTheNewStoreOnceItIsAnswered() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup("""
                        CREATE TABLE person (id int PRIMARY KEY, email text UNIQUE);
                        INSERT INTO person SELECT n, 'e' || n FROM generate_series(0, 5000) n""").start().fill()) {
            rig.stopAgent();
            rig.old.write("UPDATE person SET email = 'x' || id WHERE id > 0");
            rig.old.write("UPDATE person SET email = 'e4999' WHERE id = 0");

            StorePair ends = StorePair.open(rig.driver, rig.orders(), 0, Thread::startVirtualThread);
            ends.settle();
            ends.retire();

            assertThat(rig.next.getFirst().texts("SELECT email FROM person WHERE id = 0"))
                    .containsExactly("e4999");
        }
    }

    @Test
    void aDepositOfImagesAndOfRowsThatHaveNoneLandsWhole() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill()) {
            served(rig, RAISE + "; TRUNCATE click");
            assertEqual(rig);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {RAISE, "INSERT INTO note SELECT generate_series(1, 20), repeat('x', 1 << 20)"})
    void afterCutoverItIsRefusedAndNeitherStoreKeepsAnyOfIt(String large) throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY + "CREATE TABLE note (id int PRIMARY KEY, body text)")
                .start()
                .fill()
                .cutOver()) {
            assertThatThrownBy(() -> rig.wrapped(large)).hasFieldOrPropertyWithValue("SQLState", "54000");

            assertThat(rig.old.texts("SELECT sum(n) FROM pay UNION ALL SELECT count(*) FROM note"))
                    .containsExactly("0", "0");
            assertEqual(rig);
        }
    }
}
