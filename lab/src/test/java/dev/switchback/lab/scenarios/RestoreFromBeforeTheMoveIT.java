package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The old store comes back on a disk that knows nothing of the move, and an application reaches it before any agent. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class RestoreFromBeforeTheMoveIT extends OperationsScenario {
    RestoreFromBeforeTheMoveIT(boolean suspend) {
        moves = true;
        suspends = suspend;
    }

    @Test
    void wrappedSqlWaitsUntilItHasCaughtUp() {
        restoreWithTheAgentsFrozen(Side.OLD);
        WrappedSql application = wrapped(Side.values());
        assertThatThrownBy(() -> application.inTransaction(ANN, selectPay(ANN))).hasMessageContaining("readmit");

        cluster.thaw("agent-0", "agent-1");
        firstAnswer(() -> records.get(ANN)).expect(200);
        assertThat(application.inTransaction(ANN, selectPay(ANN))).containsExactly("2");
    }

    @Test
    void whatPlainSqlWritesMeanwhileIsKept() {
        restoreWithTheAgentsFrozen(Side.NEW);
        session(0).run(insert(BOB, history(3)) + "; DELETE FROM employees WHERE id = " + ANN);
        cluster.thaw("agent-0", "agent-1");

        assertThat(awaitBlocker("step_failed").message()).contains("--accept-disks");
        records.get(ANN).expect(503);
        run("resume", "--accept-disks");
        firstAnswer(() -> records.get(BOB)).expect(200);
        expectPayInBothStores(BOB, "3");
        expectPayInBothStores(ANN, "2");
        assertThat(awaitBlocker("displaced_writes").keys()).containsExactly(String.valueOf(ANN));
        session(0).run("DELETE FROM switchback_employees.repairs");
        awaitStatus("nothing is displaced", status -> !status.toString().contains("displaced_writes"));
    }

    @Test
    void withTheNewStoreRestoredTooItWaitsForAnOperator() {
        startWithAuthority(Side.OLD);
        records.put(ANN, employee(history(1))).expect(201);
        List<Runnable> restores = Stream.of(Side.values())
                .map(side -> cluster.snapshotDisk(side.server))
                .toList();
        putUntilAcknowledged(ANN, 2);
        run("verify");
        run("cutover");

        cluster.freeze("agent-0", "agent-1");
        restores.forEach(Runnable::run);
        cluster.restartWhatIsDown();
        cluster.thaw("agent-0", "agent-1");

        awaitStatus("both disks are doubted", status -> status.toString().contains("both stores are back on disks"));
        records.get(ANN).expect(503);
        run("resume", "--accept-disks");
        firstAnswer(() -> records.get(ANN)).expect(200);
        expectPayInBothStores(ANN, "1");
    }

    @Test
    void aDiskFromASplitThatWasRemovedIsReadmitted() {
        records.put(ANN, employee(history(1))).expect(201);
        String split = migration + "-split";
        String plan = examplePlan("quillmark/split-pay-history.yaml").replace(migration, split);
        operator.run("start", cluster.file("split.yaml", plan), "--wait");
        operator.run("cutover", split);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        operator.run("rollback", split, "--all");
        startWithAuthority(Side.OLD);
        records.put(ANN, employee(history(2))).expect(200);

        restore.run();
        cluster.restartWhatIsDown();

        putUntilAcknowledged(BOB, 3);
        expectPayInBothStores(ANN, "2");
        run("verify", "--wait");
        run("cutover");
    }

    private void restoreWithTheAgentsFrozen(Side authority) {
        records.put(ANN, employee(history(1))).expect(201);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        startWithAuthority(authority);
        records.put(ANN, employee(history(2))).expect(200);

        cluster.freeze("agent-0", "agent-1");
        restore.run();
        cluster.restartWhatIsDown();
    }
}
