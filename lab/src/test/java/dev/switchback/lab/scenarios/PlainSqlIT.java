package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.history.Snapshot.Layouts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An old and a new version of an application count up the same records, each through its own layout. */
class PlainSqlIT extends QuillmarkScenario {
    private static final int COUNTERS = 202;

    @Test
    void everyStepSucceedsUnderThemAndNoIncrementIsLost() {
        IntStream.range(0, COUNTERS)
                .forEach(i -> records.put(ANN + i, employee(history(0))).expect(201));
        startLoad();
        SqlApplication oldVersion = application("""
                UPDATE employees SET pay_history = jsonb_set(pay_history, '{0,gross}', to_jsonb((pay_history #> '{0,gross}')::numeric + 1))
                WHERE id =""");
        start("--wait");
        assertThatThrownBy(() -> sql.run("DELETE FROM pay_periods WHERE employee_id = " + ANN))
                .hasMessageContaining("closed");
        run("cutover");
        assertThat(oldVersion.retries())
                .as("failures while it was the only version")
                .isZero();

        SqlApplication newVersion = application("UPDATE pay_periods SET gross = gross + 1 WHERE employee_id =");
        for (String step : List.of("verify", "rollback", "verify", "cutover", "verify", "approve")) {
            run(step);
            oldVersion.awaitCommits(20);
            newVersion.awaitCommits(20);
        }
        load.checkpoint(Layouts.BOTH);
        awaitBlocker("old_layout_written");

        long increments = oldVersion.stop();
        awaitContractAllowed();
        run("contract", "--yes");
        newVersion.awaitCommits(20);
        increments += newVersion.stop();

        assertThat(cluster.shards().sum("SELECT sum(gross) FROM pay_periods WHERE employee_id >= " + ANN))
                .isEqualTo(increments);
        assertThatThrownBy(() -> payInOldLayout(ANN)).hasMessageContaining("\"pay_history\" does not exist");
        expectPromisesKept(Layouts.NEW);
        expectNoRequestFailed();
    }

    @Test
    void aWriterOfTheNewLayoutGivesWayToOneThatHoldsTheRecordInTheOld() {
        sql.run(insert(ANN, history(0)));
        startAndCutOver();
        SqlSession oldVersion = closedAtTheEnd(new SqlSession(cluster.shards(), (int) (ANN % Cluster.SHARDS)));
        oldVersion.run("BEGIN; SELECT 1 FROM employees WHERE id = " + ANN + " FOR NO KEY UPDATE");
        sql.run("SET statement_timeout = '60s'");

        assertThatThrownBy(() -> sql.run("UPDATE pay_periods SET gross = 7 WHERE employee_id = " + ANN))
                .hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);

        oldVersion.run(update(ANN, history(1)) + "; COMMIT");
        expectPayEverywhere(ANN, "1");
    }

    @Test
    void theNewTablesCanBeClosedSomeTimeAfterARollback() {
        String raise = "UPDATE pay_periods SET gross = gross + 1 WHERE employee_id = " + ANN;
        sql.run(insert(ANN, history(0)));
        startAndCutOver();
        run("rollback");
        sql.run(raise);

        run("rollback", "--close");

        assertThatThrownBy(() -> sql.run(raise)).hasMessageContaining("closed");
        expectPayEverywhere(ANN, "1");
    }

    private SqlApplication application(String incrementOfId) {
        SqlApplication application =
                closedAtTheEnd(new SqlApplication(cluster.shards(), n -> incrementOfId + " " + (ANN + n % COUNTERS)));
        application.awaitCommits(20);
        return application;
    }
}
