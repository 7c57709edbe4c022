package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.history.Snapshot.Layouts;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The pay history is split on its way to another store. */
class ReshapingMoveIT extends MoveScenario {
    @Override
    String plan() {
        return examplePlan("quillmark/split-pay-history.yaml").replace("store: main", "store: other") + "\n"
                + ALLOWING_DIRECT_SQL;
    }

    @Override
    LayoutStores stores() {
        return LayoutStores.splittingTo(cluster.fleet(), Side.NEW.store);
    }

    @Test
    void aMisfitBlocksCutoverUntilItIsCorrectedAndIsRefusedAfterwards() {
        sql.run(insert(ANN, PERIOD_TWICE));
        startLoad();

        assertThat(blockersOf(DIFFERENCES, "start", planFile(), "--wait")
                        .get("misfits")
                        .keys())
                .containsExactly(Long.toString(ANN));
        records.put(BOB, employee(PERIOD_TWICE)).expect(201);
        awaitStatus(
                "both misfits are named",
                status -> status.blockers().stream()
                        .anyMatch(blocker ->
                                blocker.keys().containsAll(List.of(Long.toString(ANN), Long.toString(BOB)))));
        assertThat(refused("cutover").codes()).contains("misfits");
        assertThat(operator.run("misfits", migration).output()).contains(ANN + " ", BOB + " ", "duplicate key");
        assertThat(payByRouter(ANN)).containsExactly("1", "2");

        records.put(ANN, employee(history("1.10", 2))).expect(200);
        records.delete(BOB).expect(204);
        awaitStatus("nothing blocks cutover", status -> status.blockers().isEmpty() && !status.busy());
        run("cutover");

        SqlSession newStore = session(Side.NEW);
        String periods = "SELECT gross FROM pay_periods WHERE employee_id = %d ORDER BY period".formatted(ANN);
        assertThat(newStore.texts(periods)).containsExactly("1.10", "2");
        records.put(ANN, employee(PERIOD_TWICE)).expect(422);
        wrapped(Side.NEW).inTransaction(ANN, "INSERT INTO pay_periods VALUES (%d, '2027-03', 3)".formatted(ANN));
        assertThat(payIn(Side.OLD, ANN)).containsExactly("1.10", "2", "3");
        load.checkpoint(Layouts.BOTH);

        run("rollback");
        letWritesThrough();
        run("cutover");
        finish();
        assertThat(payByRouter(ANN)).containsExactly("1.10", "2", "3");
        assertThat(sql.text("SELECT to_regclass('employees')")).isNull();
        expectPromisesKept(Layouts.NEW);
        expectNoRequestFailed();
    }
}
