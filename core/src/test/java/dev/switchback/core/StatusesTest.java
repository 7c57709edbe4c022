package dev.switchback.core;

import static dev.switchback.core.Scenario.APPROVE;
import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.REPAIR;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.SPLIT;
import static dev.switchback.core.Scenario.START;
import static dev.switchback.core.Scenario.VERIFY;
import static dev.switchback.core.Scenario.WINDOW;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.query.Progress;
import dev.switchback.core.status.Details;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.ShardProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusesTest {
    private static final Blocker RENAMED =
            Blocker.of("schema_changed", "a was renamed to b", "run amend, or undo the change and run verify");

    @Test
    void eachCommandIsBusyUntilTheStoresHaveReportedIt() {
        Scenario scenario = Scenario.adopted();
        List<String> lines = new ArrayList<>();
        for (Command command :
                List.of(START, new Command.Cutover(SPLIT, 25), ROLLBACK, CUTOVER, VERIFY, APPROVE, CONTRACT)) {
            lines.add(line(scenario.run(command)) + " -> "
                    + line(scenario.settle().pass(WINDOW)));
        }

        assertThat(lines)
                .containsExactly(
                        "EXPAND busy -> VERIFIED switchback cutover split",
                        "CUTOVER busy -> CANARY switchback cutover split",
                        "ROLLBACK busy -> VERIFIED switchback cutover split",
                        "CUTOVER busy -> WINDOW switchback verify split",
                        "WINDOW busy -> WINDOW switchback approve split",
                        "WINDOW switchback contract split -> WINDOW switchback contract split",
                        "CONTRACT busy -> CONTRACTED null");
    }

    @Test
    void aSilentRouterKeepsItBusyOnlyBriefly() {
        Scenario scenario = Scenario.verified()
                .join("awake")
                .join("silent")
                .run(CUTOVER)
                .settle()
                .confirm("awake");

        assertThat(scenario.status().busy()).isTrue();
        assertThat(scenario.pass(Duration.ofSeconds(3)).status().busy()).isFalse();
        assertThat(scenario.status().routersConfirmed()).isEqualTo(1);
    }

    @Test
    void aPauseEndsTheWaitOnlyOnceCopyAndVerifyAreAllThatIsLeft() {
        Scenario scenario = Scenario.adopted().run(START).run(new Command.Pause(SPLIT));

        assertThat(line(scenario)).isEqualTo("EXPAND busy");
        assertThat(line(scenario.settle())).isEqualTo("BACKFILL switchback resume split");
    }

    @Test
    void aFailedStepEndsTheWaitOnlyUnderTheCurrentOrders() {
        Scenario scenario = Scenario.adopted().run(START);
        ShardProgress failed =
                new ShardProgress(0, 0, 0, 0, 0, null, Blocker.of("step_failed", "no right to create", ""));

        scenario.heard.put(1, new Progress.Heard(new Epoch(1), failed, true, Progress.Reach.ALL, Duration.ZERO));
        assertThat(scenario.status().busy()).isTrue();

        scenario.heard.put(1, new Progress.Heard(new Epoch(2), failed, true, Progress.Reach.ALL, Duration.ZERO));
        assertThat(scenario.status().busy()).isFalse();
        assertThat(scenario.status().blockers().getFirst().message()).isEqualTo("main-1: no right to create");
    }

    @Test
    void aContractThatAStoreHoldsBackWaitsForARepair() {
        Scenario scenario = Scenario.approved().run(CONTRACT);
        scenario.shards.get(0).faults = List.of(Blocker.of("differences", "1 record differs", ""));

        assertThat(line(scenario.settle())).isEqualTo("CONTRACT switchback repair split");
        assertThat(codes(scenario.status().blockers())).containsExactly("differences");
        assertThat(line(scenario.run(REPAIR))).isEqualTo("CONTRACT busy");
        assertThat(line(scenario.settle())).isEqualTo("CONTRACTED null");
    }

    @Test
    void amendIsLeftToTheBlockerBecauseOnlyTheStoresCanSayWhetherTheyWouldTakeIt() {
        Scenario scenario = Scenario.verified();
        scenario.shards.get(0).faults = List.of(RENAMED);

        assertThat(scenario.settle().status().next()).isNull();
        assertThat(scenario.status().blockers()).extracting(Blocker::next).containsExactly(RENAMED.next());
    }

    @Test
    void nothingAdvisesAmendOnceContractIsCommitted() {
        Scenario scenario = Scenario.approved().run(CONTRACT);
        scenario.shards.get(0).faults = List.of(RENAMED);

        assertThat(line(scenario.settle())).isEqualTo("CONTRACT null");
        assertThat(scenario.status().blockers())
                .extracting(Blocker::next)
                .containsExactly("undo the change and run verify");
        scenario.run(VERIFY);
    }

    @Test
    void theSlowestShardSetsTheEtaAndEachDelayNamesItsShard() {
        Scenario scenario = Scenario.adopted().run(START).fence(0).fence(1).fence(2);
        scenario.heard.put(
                0,
                new Progress.Heard(
                        new Epoch(2),
                        new ShardProgress(1000, 500, 0, 100, 1, null, null),
                        true,
                        Progress.Reach.ALL,
                        Duration.ZERO));
        scenario.heard.put(
                1,
                new Progress.Heard(
                        new Epoch(2),
                        new ShardProgress(1000, 100, 0, 10, 24, "p99 24 ms", null),
                        true,
                        Progress.Reach.ALL,
                        Duration.ZERO));
        MigrationStatus status = scenario.status();

        assertThat(List.of(status.copiedRecords(), status.recordsPerSecond(), status.etaSeconds()))
                .containsExactly(600L, 110L, 90L);
        assertThat(status.waiting())
                .containsExactly("main-1: p99 24 ms", "main-2: no agent is reporting; check that an agent is running");
    }

    @Test
    void noRouterIsBlamedForACutoverThatAShardHoldsUp() {
        Scenario scenario = Scenario.verified().join("healthy").confirm("healthy");
        scenario.run(CUTOVER).pass(Duration.ofSeconds(20));
        MigrationStatus status = scenario.status();

        assertThat(codes(status.blockers())).contains("intent_unreported").doesNotContain("router_unconfirmed");
        assertThat(status.toString()).doesNotContain("retire");
        assertThat(new Details(scenario.state, scenario.progress(), scenario.now)
                        .of(status)
                        .laggingRouters())
                .isEmpty();
        assertThat(scenario.statuses().cluster(null).routers()).allMatch(router -> router.current());

        assertThat(scenario.settle().status().toString())
                .contains("healthy confirmed")
                .doesNotContain("retire");
        assertThat(scenario.pass(Duration.ofSeconds(3)).status().toString()).contains("restart it or retire it");
    }

    @Test
    void noStepIsAdvisedWhileAShardIsDownOrItsGateIsShut() {
        Scenario scenario = Scenario.verified();
        assertThat(scenario.status().next()).isEqualTo("switchback cutover split");
        ShardProgress down = new ShardProgress(0, 0, 0, 0, 0, null, Blocker.of("store_unreachable", "no answer", ""));
        scenario.heard.put(1, new Progress.Heard(new Epoch(2), down, true, Progress.Reach.NONE, Duration.ZERO));
        assertThat(scenario.status().next()).isNull();

        Scenario approved = Scenario.approved();
        assertThat(approved.status().next()).isEqualTo("switchback contract split");
        assertThat(approved.join("late").pass(Duration.ofSeconds(3)).status().next())
                .isNull();
    }

    private static String line(Scenario scenario) {
        MigrationStatus status = scenario.status();
        return status.phase() + " " + (status.busy() ? "busy" : status.next());
    }

    @Test
    void aMovesContractStaysBusyThoughItVoidsItsOwnVerdict() {
        MoveScenario move = MoveScenario.cutOver().approve(MoveScenario.MOVE).run(MoveScenario.CONTRACT);
        move.links()
                .forEach(link ->
                        link.faults = List.of(Blocker.of("verdict_void", "row security was turned on", "run verify")));

        assertThat(move.report().status().busy()).isTrue();
        assertThat(move.status().blockers()).isEmpty();
    }

    @Test
    void noDetachIsAdvisedWhileTheOldStoreIsDownToo() {
        MoveScenario move = MoveScenario.cutOver();
        move.leave.forEach(move::kill);
        assertThat(move.hear(Duration.ofMinutes(1)).status().next()).contains("--detach");

        move.main.forEach(move::kill);
        assertThat(move.hear(Duration.ofMinutes(1)).status().toString()).doesNotContain("--detach");
    }
}
