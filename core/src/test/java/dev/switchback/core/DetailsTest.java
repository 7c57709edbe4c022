package dev.switchback.core;

import static dev.switchback.core.Scenario.APPROVE;
import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.SPLIT;
import static dev.switchback.core.Scenario.START;
import static dev.switchback.core.Scenario.VERIFY;
import static dev.switchback.core.Scenario.WINDOW;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.query.Progress;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.status.Details;
import dev.switchback.core.status.Outages;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Basis;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationDetail.Authority;
import dev.switchback.protocol.operator.MigrationDetail.ShardDetail;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.ShardProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DetailsTest {
    @Test
    void gatesOpenInTurnAndAHealthyMigrationNeverCallsForAnOperator() {
        Scenario scenario = Scenario.adopted();
        List<String> verdicts = new ArrayList<>();
        for (Command command : List.of(START, CUTOVER, VERIFY, APPROVE, CONTRACT)) {
            assertThat(detail(heard(scenario.run(command)), SPLIT).attention()).isEmpty();
            MigrationDetail settled = detail(heard(scenario.settle().pass(WINDOW)), SPLIT);
            assertThat(settled.attention()).isEmpty();
            verdicts.add(settled.gates().stream()
                    .filter(gate -> gate.verdict() == MigrationDetail.Verdict.OPEN)
                    .map(MigrationDetail.Gate::command)
                    .collect(Collectors.joining(" ")));
        }

        assertThat(verdicts).containsExactly("cutover", "rollback", "rollback approve", "rollback contract", "");
    }

    @Test
    void aCommandIsHeldToWhatWasShown() {
        Scenario scenario =
                Scenario.verified().run(CUTOVER).settle().run(VERIFY).settle();
        Basis shown = detail(scenario, SPLIT).basis();
        assertThat(outcomes(scenario, shown, APPROVE, VERIFY)).containsOnly("accepted");

        scenario.run(APPROVE);
        assertThat(outcomes(scenario, shown, VERIFY)).containsOnly("changed_since_shown");
        scenario.run(VERIFY).settle();
        assertThat(outcomes(scenario, shown, APPROVE, CUTOVER, CONTRACT)).containsOnly("changed_since_shown");
        assertThat(outcomes(scenario, shown, ROLLBACK, new Command.Pause(SPLIT)))
                .containsOnly("accepted");

        scenario.run(new Command.Rollback(SPLIT, true, false, false, false, false))
                .settle();
        scenario.run(START).settle();
        assertThat(outcomes(scenario, shown, ROLLBACK, CUTOVER)).containsOnly("changed_since_shown");
    }

    private static List<String> outcomes(Scenario scenario, Basis shown, Command... commands) {
        return Stream.of(commands)
                .map(command -> scenario.send(new CommandRequest("try", "bob", true, command, null, shown)))
                .map(outcome -> outcome instanceof Outcome.Refused(Problem problem)
                        ? problem.blockers().getFirst().code()
                        : "accepted")
                .toList();
    }

    @Test
    void aSliceIsShownAsServedByWhatItsStoreLastReported() {
        Scenario scenario = Scenario.verified().run(CUTOVER).fence(0);
        assertThat(authorities(scenario, SPLIT)).containsExactly(Authority.NEW, Authority.TO_NEW, Authority.TO_NEW);

        scenario.settle().run(ROLLBACK).fence(1);
        assertThat(authorities(scenario, SPLIT)).containsExactly(Authority.TO_OLD, Authority.OLD, Authority.TO_OLD);
    }

    @Test
    void aSilentShardAndALaggingRouterAreNamed() {
        Scenario scenario = heard(Scenario.verified()
                .join("awake")
                .join("asleep")
                .run(CUTOVER)
                .settle()
                .confirm("awake"));
        scenario.heard.remove(2);
        MigrationDetail detail = detail(scenario, SPLIT);

        assertThat(codes(detail.attention())).containsExactly("silent", "router_unconfirmed");
        assertThat(detail.laggingRouters())
                .singleElement()
                .matches(router -> router.name().equals("asleep"));
        assertThat(detail.shards())
                .map(shard -> codes(shard.waiting()))
                .containsExactly(List.of("slowed"), List.of("slowed"), List.of("silent"));
    }

    @Test
    void aGateThatAwaitsAReportNamesTheOutageThatKeepsItAway() {
        Scenario scenario = heard(Scenario.adopted().run(START));
        scenario.input(new Input.EnrolAgent("a", "http://a", List.of()));
        scenario.heard.clear();

        assertThat(codes(detail(scenario, SPLIT).gates().getFirst().blockers()))
                .startsWith("silent")
                .contains("intent_unreported");
    }

    @Test
    void anOutageThatShutsAGateRefusesItsCommandToo() {
        Scenario scenario = heard(Scenario.verified());
        scenario.input(new Input.EnrolAgent("a", "http://a", List.of()));
        scenario.heard.clear();
        List<Blocker> outages = Outages.against(CUTOVER, scenario.state, scenario.progress());
        Input command = new Input.OperateUnseen(new Input.Operate(scenario.request(CUTOVER), null), List.of(), outages);

        assertThat(Rules.decide(scenario.state, command, scenario.now).outcome())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.problem().blockers())
                                .isEqualTo(detail(scenario, SPLIT)
                                        .gates()
                                        .getFirst()
                                        .blockers()));
        assertThat(Outages.against(ROLLBACK, scenario.state, scenario.progress()))
                .isEmpty();
    }

    @Test
    void aMoveIsShownByLink() {
        MoveScenario world = MoveScenario.cutOver();
        assertThat(detail(world.rules, MoveScenario.MOVE).shards())
                .hasSize(world.links().size())
                .allMatch(link -> link.name().contains("→") && link.phase() == Phase.VERIFIED);
        assertThat(authorities(world.rules, MoveScenario.MOVE)).containsOnly(Authority.NEW);

        world.run(MoveScenario.DETACH).settle();
        assertThat(codes(detail(world.rules, MoveScenario.MOVE).attention())).contains("detached");
        assertThat(authorities(world.rules, MoveScenario.MOVE)).containsOnly(Authority.OLD);
    }

    @Test
    void aRebuildSwitchesAsAWholeAndItsIndexHasNoGatesOrSlices() {
        IndexScenario world = IndexScenario.verified();
        assertThat(authorities(world.rules, IndexScenario.REBUILD)).containsOnly(Authority.OLD);
        assertThat(authorities(world.run(IndexScenario.CUTOVER).rules, IndexScenario.REBUILD))
                .containsOnly(Authority.TO_NEW);
        assertThat(authorities(world.settle().rules, IndexScenario.REBUILD)).containsOnly(Authority.NEW);

        MigrationDetail index = detail(world.rules, IndexScenario.INDEX);
        assertThat(index.gates()).isEmpty();
        assertThat(index.shards()).hasSize(3).flatMap(ShardDetail::slices).isEmpty();
    }

    private static Scenario heard(Scenario scenario) {
        Progress.Heard well = new Progress.Heard(
                scenario.state.dataset(Scenario.DATASET).epoch(),
                new ShardProgress(10, 5, 0, 1, 0, "at the rate limit", null),
                true,
                Progress.Reach.ALL,
                Duration.ZERO);
        List.of(0, 1, 2).forEach(shard -> scenario.heard.put(shard, well));
        return scenario;
    }

    private static MigrationDetail detail(Scenario scenario, String name) {
        return new Details(scenario.state, scenario.progress(), scenario.now)
                .of(scenario.statuses().migration(name));
    }

    /** For each shard, those that its slices have. */
    private static List<Authority> authorities(Scenario scenario, String name) {
        return detail(scenario, name).shards().stream()
                .flatMap(shard -> shard.slices().stream().distinct())
                .toList();
    }
}
