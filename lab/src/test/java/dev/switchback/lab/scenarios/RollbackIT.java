package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The way back from every rung, under load. */
class RollbackIT extends QuillmarkScenario {
    @ParameterizedTest
    @EnumSource
    void rollbackThenRollbackAllAndReleaseLeaveTheSchemaAsItWasFound(Rung rung) {
        startLoad();
        Optional<SqlSession> obstacle = rung.climb(this);
        letWritesThrough();

        run("rollback", "--no-wait");
        obstacle.ifPresent(session -> session.run("COMMIT"));
        awaitStatus(
                "the old layout serves every slice",
                status -> status.slicesCutOver() == 0 && status.phase() != Phase.ROLLBACK);
        assertThat(records.put(BOB, employee(history(1))).expect(201).layout()).isEqualTo(ORIGINAL);

        run("rollback", "--all");
        assertThat(status().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(payByRouter(BOB)).containsExactly("1");
        expectPromisesKept(Layouts.OLD);
        expectNoRequestFailed();

        operator.run("release", DATASET);
        assertThat(cluster.schemas()).isEqualTo(schemasAsFound);
    }

    @Test
    void rollbackAllOvertakesAnExpandThatOneShardHasNotMade() {
        SqlSession obstacle = Rung.HALF_EXPANDED.climb(this).orElseThrow();
        run("rollback", "--all", "--no-wait");
        obstacle.run("COMMIT");
        awaitRestAt(Phase.ROLLED_BACK);
        operator.run("release", DATASET);
        assertThat(cluster.schemas()).isEqualTo(schemasAsFound);
    }

    @Test
    void rollbackAllStraightFromTheWindowKeepsWhatTheNewTablesWereGivenAndThePlanCanRunAgain() {
        startLoad();
        startAndCutOver();
        sql.run("INSERT INTO employees (id, name) VALUES (%d, 'Ann')".formatted(ANN));
        sql.run("INSERT INTO pay_periods VALUES (%d, '2027-01', 4210.50)".formatted(ANN));

        run("rollback", "--all");
        assertThat(payInOldLayout(ANN)).containsExactly("4210.50");

        startAndCutOver();
        assertThat(payInNewLayout(ANN)).containsExactly("4210.50");
        expectPromisesKept(Layouts.BOTH);
        expectNoRequestFailed();
    }
}
