package dev.switchback.core;

import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.SPLIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Amendment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AmendmentsTest {
    private static final Command AMEND = new Command.Amend(SPLIT, null);

    @Test
    void anAmendmentBeginsARoundThatNoApprovalCovers() {
        Scenario scenario = Scenario.approved();
        amend(scenario, List.of("people gained the column email"));
        assertThat(scenario.orders().migration().amendment()).isEqualTo(new Amendment(1, "{}"));
        assertThat(scenario.refusal(CONTRACT)).contains("not_verified_since_cutover", "not_approved");
    }

    @Test
    void oneAfterWhichRecordsReadDifferentlyBringsAFreshEpochThatLaterOnesKeep() {
        Scenario scenario = Scenario.approved();
        Epoch fresh = scenario.orders().shards().getFirst().epoch().next();
        amend(scenario, List.of(Amendment.REREADS));
        amend(scenario, List.of("people gained an index"));

        assertThat(scenario.orders().migration().amendment()).isEqualTo(new Amendment(2, "{}", fresh));
    }

    @Test
    void withNoChangeItChangesNothing() {
        Scenario scenario = Scenario.approved();
        amend(scenario, List.of());
        assertThat(scenario.orders().migration().amendment()).isNull();
    }

    @Test
    void withNoChangeItStillReplacesAVoidVerdict() {
        Scenario scenario = Scenario.approved();
        long round = scenario.orders().migration().verifyRound();
        scenario.shards.get(0).faults = List.of(Blocker.of("verdict_void", "audit was rewritten", "run verify"));
        amend(scenario.settle(), List.of());
        assertThat(scenario.orders().migration().verifyRound()).isEqualTo(round + 1);
    }

    @Test
    void aPlanThatDiffersInMoreThanItsQueriesIsRefused() {
        Command.Start other = (Command.Start) Scenario.start(SPLIT, "main", Duration.ofSeconds(1));
        assertThat(Scenario.verified().refusal(new Command.Amend(SPLIT, other.plan())))
                .containsExactly("plan_differs");
    }

    @Test
    void oneThatTakesALostAmendmentBackIsNumberedAfterIt() {
        Scenario scenario = Scenario.approved();
        amend(scenario, List.of("the stores had an amendment"), 3);
        assertThat(scenario.orders().migration().amendment()).isEqualTo(new Amendment(4, "{}"));
    }

    @Test
    void oneThatBringsATriggerWhichUsesOtherRecordsRulesOutACanary() {
        MoveScenario move = MoveScenario.verified();
        CommandRequest request = move.rules.request(new Command.Amend(MoveScenario.MOVE, null));
        Outcome.InspectAmendment question =
                (Outcome.InspectAmendment) move.rules.input(new Input.Operate(request, null));
        move.rules.input(new Input.Operate(
                request,
                Findings.ofAmendment(
                        question,
                        new Inspection.Amended(
                                question.inspection().next(),
                                "{}",
                                List.of("a trigger"),
                                0,
                                Blocker.of("no_canary", "", "")))));

        assertThat(move.settle().rules.refusal(new Command.Cutover(MoveScenario.MOVE, 10)))
                .containsExactly("no_canary");
    }

    private static void amend(Scenario scenario, List<String> changes) {
        amend(scenario, changes, 0);
    }

    private static void amend(Scenario scenario, List<String> changes, int follows) {
        CommandRequest request = scenario.request(AMEND);
        Outcome.InspectAmendment question = (Outcome.InspectAmendment) scenario.input(new Input.Operate(request, null));
        Inspection.Amended found = new Inspection.Amended(question.inspection().next(), "{}", changes, follows);
        assertThat(scenario.input(new Input.Operate(request, Findings.ofAmendment(question, found))))
                .isInstanceOf(Outcome.Accepted.class);
    }
}
