package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.junit.jupiter.api.Test;

/** Production does not wait for a suspended store because the old one has restarted. */
class RestartDuringSuspensionIT extends MoveScenario {
    @Override
    String plan() {
        return super.plan() + SUSPENDING;
    }

    @Test
    void theOldStoreServesAgainAndTheNewOneCatchesUpLater() {
        start("--wait");
        records.put(ANN, employee(history(1))).expect(201);
        cluster.freeze(Side.NEW.server);
        putUntilAcknowledged(ANN, 2);
        await("the old store goes on alone", this::isAlone);

        cluster.kill(Side.OLD.server);
        cluster.restartWhatIsDown();
        assertThat(firstAnswer(() -> records.get(ANN)).json().findValuesAsString("gross"))
                .containsExactly("2");
        putUntilAcknowledged(BOB, 3);
        session(Side.OLD).run("DELETE FROM employees WHERE id = " + ANN);

        cluster.thaw(Side.NEW.server);
        awaitStatus("it has caught up", status -> status.notes().stream().noneMatch(note -> note.contains("one copy")));
        awaitRestAt(Phase.VERIFIED);
        expectPayInBothStores(ANN);
        expectPayInBothStores(BOB, "3");
    }

    private boolean isAlone() {
        return sql.text("SELECT bool_and(alone)::text FROM \"switchbackmv_" + DATASET + "\".fences WHERE link = 0")
                .equals("true");
    }
}
