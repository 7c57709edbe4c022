package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.data.SqlTicket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An application that knows nothing of the move. */
class UnwrappedSqlIT extends MoveScenario {
    @Test
    void itIsCapturedListedAndHoldsUpCutoverAndThenItIsFencedOut() {
        startLoad();
        SqlApplication payroll = closedAtTheEnd(new SqlApplication(
                cluster.shards(),
                n -> "SET application_name = payroll; " + insert(-100 + n % 100, history(n))
                        + " ON CONFLICT (id) DO UPDATE SET pay_history = excluded.pay_history"));
        SqlSession newStore = session(Side.NEW);
        start("--wait");

        sql.run(insert(ANN, history(1)));
        assertThat(payByRouter(ANN)).containsExactly("1");
        expectPayInBothStores(ANN, "1");
        sql.run(insert(BOB, history(1)));
        await(
                "a write that nobody reads has reached the new store",
                () -> !payIn(Side.NEW, BOB).isEmpty());
        expectFencedOut(newStore);

        assertThat(awaitBlocker("unwrapped_writers").message()).contains("payroll");
        assertThat(refused("cutover").codes()).containsExactly("unwrapped_writers");
        payroll.stop();
        awaitStatus("no writer is listed", status -> status.blockers().isEmpty());
        run("cutover");
        expectFencedOut(sql);
        expectFencedOut(newStore);
        expectPayInBothStores(ANN, "1");

        run("rollback");
        sql.run(update(ANN, history(2)));
        awaitBlocker("unwrapped_writers");
        awaitStatus("no writer is listed", status -> status.blockers().isEmpty());
        run("cutover");
        load.checkpoint(Layouts.BOTH);
        finish();

        assertThat(payByRouter(ANN)).containsExactly("2");
        newStore.run(update(ANN, history(3)));
        assertThat(payByRouter(ANN)).containsExactly("3");
        expectPromisesKept(Layouts.NEW);
    }

    private static void expectFencedOut(SqlSession session) {
        for (String write : List.of(
                update(ANN, history(99)), insert(ANN + 4, history(99)), "DELETE FROM employees WHERE id = " + ANN)) {
            assertThatThrownBy(() -> session.run(write)).hasMessageStartingWith(SqlTicket.NOT_AUTHORITY);
        }
    }
}
