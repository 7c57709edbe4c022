package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The old store comes back on a disk that knows nothing of the move, and an application reaches it before any agent. */
class RestoreFromBeforeTheMoveIT extends MoveScenario {
    @Test
    void wrappedSqlWaitsUntilItHasCaughtUp() {
        records.put(ANN, employee(history(1))).expect(201);
        Runnable restore = cluster.snapshotDisk(Side.OLD.server);
        startWithAuthority(Side.OLD);
        records.put(ANN, employee(history(2))).expect(200);

        cluster.freeze("agent-0", "agent-1");
        restore.run();
        cluster.restartWhatIsDown();
        WrappedSql application = wrapped(Side.values());
        assertThatThrownBy(() -> application.inTransaction(ANN, selectPay(ANN))).hasMessageContaining("readmit");

        cluster.thaw("agent-0", "agent-1");
        firstAnswer(() -> records.get(ANN)).expect(200);
        assertThat(application.inTransaction(ANN, selectPay(ANN))).containsExactly("2");
    }
}
