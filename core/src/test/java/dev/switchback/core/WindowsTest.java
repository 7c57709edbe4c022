package dev.switchback.core;

import static dev.switchback.core.Scenario.APPROVE;
import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.VERIFY;
import static dev.switchback.core.Scenario.WINDOW;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Recovery;
import dev.switchback.core.state.State;
import dev.switchback.protocol.operator.Command;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class WindowsTest {
    private static final Duration YEAR = Duration.ofDays(365);

    @Test
    void clocksThatJumpAheadLeaveAsMuchOfTheWindowAsThereWas() {
        requireTheRest(approved(), CONTRACT);
    }

    @Test
    void alsoOfARebuild() {
        IndexScenario world =
                IndexScenario.cutOver().run(IndexScenario.VERIFY).settle().run(IndexScenario.APPROVE);
        requireTheRest(world.rules, IndexScenario.CONTRACT);
    }

    @Test
    void clocksThatAreSetRightAgainDoNotHoldItOpen() {
        Scenario scenario = approved();
        Instant right = scenario.now;
        scenario.pass(YEAR).input(new Input.CountTime(right));
        Instant stuck = scenario.now;
        scenario.now = right;

        scenario.input(new Input.CountTime(stuck.plus(WINDOW)));

        assertThat(scenario.run(CONTRACT).actions()).contains("contract");
    }

    @Test
    void theClockOfAMachineThatRestoresABackupCountsForNothing() {
        Scenario scenario = approved();
        State restored = Recovery.begin(scenario.state, "ann", "restore", "", scenario.now.plus(YEAR));

        assertThat(restored.dataset(Scenario.DATASET).running().windowEnd())
                .isEqualTo(restored.at().plus(WINDOW));
    }

    private static void requireTheRest(Scenario scenario, Command contract) {
        Instant counted = scenario.pass(WINDOW.minusMinutes(1)).now;
        scenario.pass(YEAR).input(new Input.CountTime(counted));

        assertThat(codes(scenario.pass(Duration.ofSeconds(59)).problem(contract).blockers()))
                .containsExactly("window_open");
        assertThat(scenario.pass(Duration.ofSeconds(1)).run(contract).actions()).contains("window_moved", "contract");
    }

    private static Scenario approved() {
        return Scenario.verified().run(CUTOVER).settle().run(VERIFY).settle().run(APPROVE);
    }
}
