package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** An upgrade's restarts, under load: each node in turn gets SIGTERM, and is ready again before the next. */
class RollingRestartIT {
    @Nested
    class OfASplit extends QuillmarkScenario {
        @Test
        void duringTheCopy() {
            startLoad();
            try (CopyHold copy = holdCopy()) {
                start();
                copy.awaitChunkRead();
                restartEveryNode(this);
                assertThat(status().phase()).isEqualTo(Phase.BACKFILL);
            }
            awaitRestAt(Phase.VERIFIED);
            run("cutover");
            letWritesThrough();
            run("rollback");
            expectPromisesKept(Layouts.BOTH);
        }
    }

    @Nested
    class OfAMove extends MoveScenario {
        @Override
        FleetSpec fleetSpec() {
            return Cluster.TWO_TO_TWO;
        }

        @Test
        void duringACanary() {
            startLoad();
            start("--wait");
            run("cutover", "--percent", "50");
            restartEveryNode(this);
            awaitRestAt(Phase.CANARY);
            run("cutover");
            letWritesThrough();
            run("rollback");
            expectPromisesKept(Layouts.BOTH);
        }
    }

    @Nested
    class OfAMerge extends MoveScenario {
        @Test
        void afterCutover() {
            startLoad();
            startWithAuthority(Side.NEW);
            restartEveryNode(this);
            awaitRest();
            run("rollback");
            letWritesThrough();
            expectPromisesKept(Layouts.BOTH);
        }
    }

    private static void restartEveryNode(QuillmarkScenario scenario) {
        for (String role : List.of("controller", "agent", "router")) {
            List<FleetProcess> nodes = Fleet.info(scenario.cluster.folder()).processes().stream()
                    .filter(process -> process.role().equals(role))
                    .toList();
            assertThat(nodes).hasSizeGreaterThan(1);
            for (FleetProcess node : nodes) {
                scenario.cluster.stop(node.name());
                scenario.letWritesThrough();
                scenario.cluster.restartWhatIsDown();
                scenario.letWritesThrough();
            }
        }
    }
}
