package dev.switchback.lab.scenarios;

import dev.switchback.lab.history.Snapshot.Layouts;
import java.io.IOException;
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
