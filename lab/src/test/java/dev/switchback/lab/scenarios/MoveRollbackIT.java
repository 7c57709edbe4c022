package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.Optional;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The way back from every rung of a move, under load. */
class MoveRollbackIT {
    @Nested
    class FromTwoShardsToTwo extends WayBack {
        @Override
        FleetSpec fleetSpec() {
            return Cluster.TWO_TO_TWO;
        }

        @ParameterizedTest
        @EnumSource
        void rollbackAllAndReleaseLeaveBothStoresAsTheyWereFound(Rung rung) {
            expectNoTraceAfterRollingBackFrom(rung);
        }
    }

    /** The rungs at which the two links on the one new shard can be at different points, and the one where both serve there. */
    @Nested
    class OfAMerge extends WayBack {
        @ParameterizedTest
        @EnumSource(names = {"HALF_EXPANDED", "COPYING", "HALF_CUT_OVER", "CUT_OVER"})
        void rollbackAllAndReleaseLeaveBothStoresAsTheyWereFound(Rung rung) {
            expectNoTraceAfterRollingBackFrom(rung);
        }
    }

    abstract static class WayBack extends MoveScenario {
        final void expectNoTraceAfterRollingBackFrom(Rung rung) {
            startLoad();
            Optional<SqlSession> obstacle = rung.climb(this);
            letWritesThrough();

            run("rollback", "--all", "--no-wait");
            obstacle.ifPresent(session -> session.run("COMMIT"));
            awaitRestAt(Phase.ROLLED_BACK);

            assertThat(records.put(BOB, employee(history(1))).expect(201).layout())
                    .isEqualTo(ORIGINAL);
            sql.run(update(BOB, history(2)));
            expectPromisesKept(Layouts.OLD);
            expectNoRequestFailed();
            operator.run("release", DATASET);
            assertThat(cluster.schemas()).isEqualTo(schemasAsFound);
        }
    }
}
