package dev.switchback.core;

import static dev.switchback.core.MoveScenario.CONTRACT;
import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.query.Progress;
import dev.switchback.core.status.LostOldShards;
import dev.switchback.core.status.Outages;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.LinkMark;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WayForwardTest {
    private static final Command WITHOUT_OLD = new Command.Approve(MOVE, true, true);

    @Test
    void anApproverEndsTheWindowOfASplitUntilAnotherRoundVoidsThat() {
        Scenario split = Scenario.verified().run(Scenario.CUTOVER).settle();
        String name = split.orders().migration().plan().migration();
        Command endWindow = new Command.Approve(name, true, false);
        assertThat(split.refusal(endWindow)).containsExactly("not_verified_since_cutover");
        assertThat(split.refusal(new Command.Approve(name, true, true))).containsExactly("not_a_move");

        split.run(Scenario.VERIFY).settle().run(endWindow);
        assertThat(split.orders().migration().reversibleFor()).isZero();
        split.run(Scenario.VERIFY).settle().run(Scenario.APPROVE);
        assertThat(split.refusal(Scenario.CONTRACT)).containsExactly("window_open");
        assertThat(split.orders().migration().reversibleFor()).isEqualTo(Scenario.WINDOW);

        assertThat(split.reply(endWindow).message()).contains("ends the window");
        assertThat(split.pass(Duration.ofSeconds(1)).reply(endWindow).changed()).isFalse();
        assertThat(split.reply(Scenario.APPROVE).changed()).isFalse();
        assertThat(split.reply(Scenario.CONTRACT).changed()).isTrue();
    }

    @Test
    void andThatOfARebuild() {
        IndexScenario rebuild =
                IndexScenario.cutOver().run(IndexScenario.VERIFY).settle();
        String name = ((Command.Approve) IndexScenario.APPROVE).migration();
        assertThat(rebuild.run(IndexScenario.APPROVE).rules.refusal(IndexScenario.CONTRACT))
                .containsExactly("window_open");

        rebuild.run(new Command.Approve(name, true, false));

        assertThat(rebuild.rules.reply(IndexScenario.CONTRACT).changed()).isTrue();
    }

    @Test
    void theShardsThatStillAnswerPassEveryGate() {
        MoveScenario move = lose(MoveScenario.cutOver(), 1);
        assertThat(refusal(move, WITHOUT_OLD)).containsExactly("not_verified_since_cutover");
        hear(move.run(new Command.Verify(MOVE)).settle());
        assertThat(refusal(move, new Command.Approve(MOVE))).containsExactly("not_verified_since_cutover");

        assertThat(refusal(move, WITHOUT_OLD)).isEmpty();
        assertThat(refusal(lose(move, 2), CONTRACT))
                .as("one that nobody has given up")
                .containsExactly("store_unreachable");
        assertThat(refusal(move, WITHOUT_OLD)).isEmpty();
        assertThat(refusal(move, CONTRACT)).isEmpty();

        assertThat(move.rules.orders().migration().move().givenUp()).containsExactly(1, 2);
        assertThat(move.rules.state.audit().changes())
                .filteredOn(entry -> entry.action().equals("approve"))
                .last()
                .matches(entry -> entry.actor().equals("ann") && entry.detail().contains("without main-1, main-2"));
        assertThat(move.rules.refusal(MoveScenario.DETACH)).containsExactly("contracted");
    }

    @Test
    void aShardThatReturnsBeforeContractIsNotGivenUp() {
        MoveScenario move = lose(MoveScenario.cutOver(), 0, 1, 2);
        assertThat(refusal(move, WITHOUT_OLD)).isEmpty();

        move.main.getFirst().up = true;

        assertThat(refusal(hear(move), CONTRACT)).containsExactly("not_verified_since_cutover");
    }

    @Test
    void aDetachOrARollbackShutsTheWayForward() {
        for (Command back : List.of(MoveScenario.DETACH, MoveScenario.ROLLBACK)) {
            MoveScenario move = lose(MoveScenario.cutOver(), 0, 1, 2);
            assertThat(refusal(move, WITHOUT_OLD)).isEmpty();

            hear(move.run(back));

            assertThat(refusal(move, CONTRACT)).containsAnyOf("detached", "not_cut_over");
            assertThat(refusal(move, WITHOUT_OLD)).containsAnyOf("detached", "not_cut_over");
        }
    }

    @Test
    void soDoesACutoverThatWasNotReportedAndAVerdictThatIsVoid() {
        MoveScenario unreported = lose(MoveScenario.verified().run(MoveScenario.CUTOVER), 0, 1, 2);
        assertThat(refusal(unreported, WITHOUT_OLD)).contains("intent_unreported");

        MoveScenario voided = MoveScenario.cutOver();
        voided.links().getFirst().faults = List.of(Blocker.of("differences", "1 record differs", ""));
        assertThat(refusal(lose(voided.settle(), 0, 1, 2), WITHOUT_OLD)).containsExactly("differences");
    }

    @Test
    void theNewStoreMustBeSeenToHoldWhatWasReported() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        LinkMark earlier = link.write();
        LinkMark last = link.write();
        lose(move.settle(), 0, 1, 2);

        link.onDisks = earlier;
        assertThat(refusal(hear(move), WITHOUT_OLD)).containsExactly("new_store_behind");
        link.onDisks = last;
        assertThat(refusal(hear(move), WITHOUT_OLD)).isEmpty();
        assertThat(refusal(hear(move.kill(link.target)), CONTRACT)).containsExactly("new_store_unseen");
    }

    @Test
    void everyRouterMustHaveConfirmedTheCutover() {
        MoveScenario move = MoveScenario.verified();
        move.rules.join("router-9");
        lose(move.run(MoveScenario.CUTOVER).settle(), 0, 1, 2);

        assertThat(refusal(move, WITHOUT_OLD)).isEmpty();
        assertThat(refusal(move, CONTRACT)).containsExactly("router_unconfirmed");
    }

    @Test
    void statusAdvisesItOnlyAfterALongOutage() {
        MoveScenario move = lose(MoveScenario.cutOver(), 1);
        assertThat(codes(move.status().blockers())).doesNotContain("old_store_lost");

        move.hear(Duration.ofMinutes(1));

        assertThat(move.status().blockers().getFirst().toString())
                .contains("main-1", "approve --end-window --without-old-store move", "gives up the way back");
        assertThat(move.status().next()).isNull();
    }

    @Test
    void aRollbackIsRefusedOnceNoOldShardIsLeftToGoBackTo() {
        MoveScenario move = lose(MoveScenario.cutOver(), 0, 1, 2).hear(Duration.ofMinutes(1));
        assertThat(refusal(move, MoveScenario.ROLLBACK)).containsExactly("old_store_lost");

        move.main.getFirst().up = true;

        assertThat(refusal(move.hear(Duration.ofMinutes(1)), MoveScenario.ROLLBACK))
                .isEmpty();
    }

    private static MoveScenario lose(MoveScenario move, int... oldShards) {
        for (int shard : oldShards) {
            move.kill(move.main.get(shard));
        }
        return hear(move);
    }

    /** With what an agent that cannot reach an old server says of the new one. */
    private static MoveScenario hear(MoveScenario move) {
        move.hear(Duration.ZERO).rules.heard.replaceAll((number, heard) -> {
            ModelLink link = move.links().get(number);
            LinkMark onDisk = link.onDisks == null ? LinkMark.NONE : link.onDisks;
            return new Progress.Heard(
                    heard.ordersEpoch(),
                    heard.figures(),
                    true,
                    heard.reach(),
                    heard.lasted(),
                    link.target.up && !link.old.up ? onDisk : null,
                    Duration.ZERO);
        });
        return move;
    }

    /** Sends it as the leader would. Empty if it is accepted. */
    private static List<String> refusal(MoveScenario move, Command command) {
        Scenario rules = move.rules;
        Outcome outcome = rules.input(new Input.OperateUnseen(
                new Input.Operate(rules.request(command), null),
                List.of(),
                Outages.against(command, rules.state, rules.progress()),
                LostOldShards.doneWithoutBy(command, rules.state, rules.progress())));
        return outcome instanceof Outcome.Refused refused
                ? codes(refused.problem().blockers())
                : List.of();
    }
}
