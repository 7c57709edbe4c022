package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The last release's programs are replaced one at a time, under checked load, in the middle of each kind of migration.
 * It starts first, because its cases are the longest.
 */
@Order(0)
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class RollingUpgradeIT {
    @BeforeAll
    static void buildTheLastRelease() throws IOException, InterruptedException {
        Release.LAST.build();
    }

    @Nested
    class OfASplit extends QuillmarkScenario {
        @Override
        boolean beginsAsEarlierRelease() {
            return true;
        }

        @Test
        void duringTheCopy() {
            upgradeTablesDuringTheCopy(this);
        }

        @Test
        void inTheWindow() {
            upgradeTablesInTheWindow(this, "main-0", "main-1");
        }
    }

    @Nested
    class OfAMove extends MoveScenario {
        @Override
        boolean beginsAsEarlierRelease() {
            return true;
        }

        @Test
        void duringTheCopy() {
            upgradeTablesDuringTheCopy(this);
        }

        @Test
        void inTheWindow() {
            upgradeTablesInTheWindow(this, Side.NEW.server, Side.OLD.server);
        }
    }

    @Nested
    class OfManyLinks extends MoveScenario {
        private static final int SHARDS = 4;

        @Override
        boolean beginsAsEarlierRelease() {
            return true;
        }

        @Override
        FleetSpec fleetSpec() {
            return new FleetSpec(SHARDS, 2, 2, Map.of(Side.NEW.store, 1));
        }

        @Test
        void theyStayCutOverAndComeToOneAgent() {
            startLoad();
            new RollingUpgrade(this).stayingCutOver();

            await(
                    "one agent has every link",
                    () -> cluster.status().agents().stream()
                            .anyMatch(agent -> agent.shards().size() == SHARDS));
            load.checkpoint(Layouts.BOTH);
            finish();
            expectPromisesKept(Layouts.NEW);
        }
    }

    @Nested
    class OfAWholeDatabase extends PortScenario {
        @Override
        boolean beginsAsEarlierRelease() {
            return true;
        }

        @Test
        void itsIdsGoOn() {
            store(Side.OLD).execute("CREATE TABLE bills (id serial PRIMARY KEY)");
            operator.run(
                    "adopt",
                    cluster.file("dataset.yaml", "{dataset: " + DATASET + ", store: main, group: all}"),
                    "--wait");
            startMove();
            handOver();
            assertThat(insert()).isEqualTo(1);

            for (String role : List.of("controller", "agent", "router")) {
                cluster.fleet().processes().stream()
                        .filter(node -> node.role().equals(role))
                        .forEach(node -> {
                            cluster.stop(node.name());
                            cluster.restartWhatIsDown();
                        });
            }
            operator.use(Operator.Program.THIS_BUILD);
            run("verify", "--wait");

            assertThat(insert()).isEqualTo(2);
            handOver();
            assertThat(insert()).isEqualTo(3);
            handOver();
            port().sum("SELECT setval('bills_id_seq', 1500000000)");
            cluster.kill(Side.NEW.server);
            run("rollback", "--detach");
            assertThat(insert()).isBetween(1_500_000_001L, 1_500_002_000L);
            cluster.restartWhatIsDown();
        }

        private long insert() {
            return port().sum("INSERT INTO bills DEFAULT VALUES RETURNING id");
        }
    }

    @Nested
    class OfARebuild extends SearchScenario {
        @Override
        boolean beginsAsEarlierRelease() {
            return true;
        }

        @Test
        void duringTheCopy() {
            buildIndex();
            startLoad();
            new RollingUpgrade(this).duringTheCopy();
            expectPromisesKeptBy(first, migration);
        }

        @Test
        void inTheWindow() {
            buildIndex();
            startLoad();
            new RollingUpgrade(this, "main-0", SERVER).rollingBackAfterEachNode();
            finish();
            expectPromisesKeptBy(migration);
        }
    }

    private static void upgradeTablesDuringTheCopy(QuillmarkScenario scenario) {
        scenario.startLoad();
        new RollingUpgrade(scenario).duringTheCopy();
        scenario.expectPromisesKept(Layouts.BOTH);
    }

    private static void upgradeTablesInTheWindow(QuillmarkScenario scenario, String... servers) {
        scenario.startLoad();
        new RollingUpgrade(scenario, servers).rollingBackAfterEachNode();
        scenario.load.checkpoint(Layouts.BOTH);
        scenario.finish();
        scenario.expectPromisesKept(Layouts.NEW);
    }
}
