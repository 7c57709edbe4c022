package dev.switchback.core;

import static dev.switchback.core.MoveScenario.CUTOVER;
import static dev.switchback.core.MoveScenario.DETACH;
import static dev.switchback.core.MoveScenario.LEAVE;
import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.MoveScenario.REMOVE;
import static dev.switchback.core.MoveScenario.ROLLBACK;
import static dev.switchback.core.MoveScenario.START;
import static dev.switchback.core.MoveScenario.VOUCH;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.query.Progress;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.status.Statuses;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetachesTest {
    private static MoveScenario withTheNewStoreDead() {
        MoveScenario move = MoveScenario.cutOver();
        move.leave.forEach(move::kill);
        return move.report();
    }

    @Test
    void aRollbackWaitsOutAShortOutageAndThenPointsToDetach() {
        MoveScenario move = withTheNewStoreDead().run(ROLLBACK);

        assertThat(move.hear(Duration.ofSeconds(10)).status().busy()).isTrue();
        MigrationStatus status = move.hear(Duration.ofSeconds(15)).status();
        assertThat(status.busy()).isFalse();
        assertThat(codes(status.blockers())).startsWith("mirror_unavailable").doesNotHaveDuplicates();
        assertThat(status.next()).isEqualTo("switchback rollback --detach move");
        assertThat(move.run(new Command.Verify(MOVE)).status().busy())
                .as("the store may just have come back")
                .isTrue();
    }

    @Test
    void startAttachesNoStoreThatAnAgentFindsUnfit() {
        MoveScenario move = withTheNewStoreDead();
        move.rules.run(DETACH);
        CommandRequest start = move.stepAll().rules.request(START);
        Outcome.Question question = (Outcome.InspectReattach) move.rules.input(new Input.Operate(start, null));
        Problem unfit = Problem.refused(List.of(Blocker.of("unfit_server", "it sorts otherwise", "")));

        assertThat(move.rules.input(new Input.Operate(start, Findings.refusing(question, unfit))))
                .isInstanceOf(Outcome.Refused.class);
        assertThat(move.status().phase()).isEqualTo(Phase.DETACHED);
    }

    @Test
    void aDetachOpensTheTrustedRunAloneUntilStartCatchesTheNewStoreUp() {
        MoveScenario move = withTheNewStoreDead();
        MigrationOrders first = move.rules.orders().migration();

        Epoch epoch = move.rules.reply(DETACH).epoch();

        ShardOrders link = move.rules.orders().shards().getLast();
        assertThat(link.boot()).isEqualTo("c.0/");
        assertThat(link.routes())
                .containsOnly(new Route(epoch, move.rules.orders().layout().id()));
        assertThat(move.status().phase()).isEqualTo(Phase.ROLLBACK);
        assertThat(move.rules.refusal(START)).containsExactly("intent_unreported");

        MigrationStatus status = move.stepAll().status();
        assertThat(status.phase()).isEqualTo(Phase.DETACHED);
        assertThat(status.notes()).containsExactly("each write has one copy, in store main");
        assertThat(status.next()).isEqualTo("switchback start FILE");
        assertThat(move.rules.refusal(CUTOVER)).containsExactly("detached");
        assertThat(move.rules.reply(DETACH).changed()).isFalse();
        assertThat(move.rules.reply(ROLLBACK).changed()).isFalse();

        move.restart(move.main.getFirst()).settle();
        assertThat(move.rules.orders().shards().getFirst().boot()).isEqualTo("a.1/");
        assertThat(move.status().busy()).isFalse();

        move.leave.forEach(move::restart);
        assertThat(move.run(START).rules.orders().migration().repair()).isEqualTo(MigrationOrders.RepairSource.OLD);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
        assertThat(move.rules.orders().migration().layout()).isEqualTo(first.layout());
        assertThat(move.rules.actions())
                .containsSubsequence("start", "detached", "start", "catch_up", "attach", "verified");
    }

    @Test
    void aDetachAfterTheOldServerRestartedNeedsAStatementWhichIsRecorded() {
        MoveScenario move = withTheNewStoreDead();
        List<ShardReport> beforeTheRestart = move.lookAtAll();
        move.restart(move.main.get(1)).report();
        beforeTheRestart.forEach(move.rules::deliver);

        assertThat(move.rules.problem(DETACH).detail())
                .startsWith("main-1→leave-0, main-1→leave-1: ")
                .contains("--old-store-lost-nothing");
        assertThat(move.rules.refusal(REMOVE)).containsExactly("old_store_restarted");

        assertThat(move.run(VOUCH).settle().status().phase()).isEqualTo(Phase.DETACHED);
        assertThat(move.rules.state.audit().history(MOVE).entries())
                .anyMatch(entry ->
                        entry.actor().equals("ann") && entry.detail().contains("states that store main lost nothing"));
    }

    @Test
    void aRestartedOldServerIsTrustedOnlyOnceItsReadmitHasOpenedTheLink() {
        MoveScenario move = MoveScenario.cutOver();

        move.restart(move.main.getFirst()).report().stepAll();
        assertThat(move.rules.refusal(DETACH)).containsExactly("old_store_restarted");

        assertThat(move.stepAll().run(DETACH).rules.orders().shards().getFirst().boot())
                .isEqualTo("a.1/");
    }

    @Test
    void theStatementIsNotOfferedWhileTheNewStoreCanGiveBackWhatWasLost() {
        MoveScenario move = MoveScenario.cutOver();

        move.restart(move.main.getFirst()).report();

        assertThat(move.rules.problem(REMOVE).toString() + move.status())
                .contains("old_store_restarted", "wait for the readmit")
                .doesNotContain("--old-store-lost-nothing");
    }

    @Test
    void anOldDiskThatCannotBeReadmittedIsNoReasonToRemoveTheMove() {
        MoveScenario move = MoveScenario.cutOver();
        move.restart(move.main.getFirst()).report();
        ShardProgress failed = new ShardProgress(
                0, 0, 0, 0, 0, null, Blocker.of("step_failed", "it holds another layout", "run rollback --all"));
        move.rules.heard.put(
                0,
                new Progress.Heard(
                        move.rules.orders().shards().getFirst().epoch(),
                        failed,
                        true,
                        Progress.Reach.ALL,
                        Duration.ZERO));

        assertThat(move.status().toString())
                .contains("another layout", "later backup")
                .doesNotContain("rollback --all");
    }

    @Test
    void leaveToCancelTransactionsLastsUntilTheMoveIsRemovedAndCanBeGivenLate() {
        Command cancelling = new Command.Rollback(MOVE, true, false, true, false, false);

        assertThat(untilClearing(MoveScenario.cutOver().run(cancelling)).allowCancelling())
                .isTrue();

        assertThat(untilClearing(MoveScenario.cutOver().run(DETACH).settle().run(cancelling))
                        .allowCancelling())
                .isTrue();

        MoveScenario late = MoveScenario.cutOver().run(REMOVE);
        assertThat(untilClearing(late).allowCancelling()).isFalse();
        assertThat(late.run(cancelling).rules.orders().allowCancelling()).isTrue();
        assertThat(late.settle().rules.orders().allowCancelling()).isFalse();
    }

    private static DatasetOrders untilClearing(MoveScenario move) {
        for (int round = 0; round < 10 && move.rules.orders().leftovers() == null; round++) {
            move.stepAll();
        }
        assertThat(move.rules.orders().leftovers()).isNotNull();
        return move.rules.orders();
    }

    @Test
    void aLateLookAtAPastRunDoesNotOutlastTheReadmitOfALaterOne() {
        MoveScenario move = MoveScenario.cutOver();
        ModelServer old = move.main.getFirst();
        ShardReport past = move.kill(move.leave.getFirst()).restart(old).look(move.rules.orders(), 0);
        ShardReport present = move.restart(move.leave.getFirst()).restart(old).look(move.rules.orders(), 0);

        move.rules.input(new Input.Observe(List.of(present, past), Map.of()));
        move.step(move.rules.orders(), 0);
        move.step(move.rules.orders(), 0);

        assertThat(move.settle().run(DETACH).rules.orders().shards().getFirst().boot())
                .isEqualTo("a.2/");
    }

    @Test
    void aRestartBetweenADetachAndItsReportNeedsTheNewStoreOrAStatement() {
        MoveScenario move = withTheNewStoreDead().run(DETACH);
        move.step(move.rules.orders(), 2);
        ShardReport applied = move.look(move.rules.orders(), 2);
        move.restart(move.main.getFirst()).settle().rules.deliver(applied);

        MigrationStatus status = move.settle().hear(Statuses.OUTAGE_WAIT).status();
        assertThat(move.links().getFirst().inDoubt).isTrue();
        assertThat(move.links().getLast().suspended).as("the other links go on").isTrue();
        assertThat(status.busy()).isFalse();
        assertThat(status.next()).as("the statement may well be false").isNull();
        assertThat(status.blockers().getFirst().next())
                .contains("bring the new store back", "--old-store-lost-nothing");
        assertThat(move.rules.refusal(DETACH)).containsExactly("old_store_restarted");

        assertThat(move.run(VOUCH).settle().status().phase()).isEqualTo(Phase.DETACHED);
    }

    @Test
    void withTheNewStoreBackThatServerIsReadmittedAndTheRemovalGoesOn() {
        MoveScenario move = withTheNewStoreDead().run(REMOVE);
        move.restart(move.main.getFirst()).settle();
        ModelLink link = move.links().getFirst();
        assertThat(move.rules.orders().leftovers()).isNull();

        move.leave.forEach(move::restart);

        assertThat(move.settle().settle().status().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(link.inDoubt).isFalse();
        assertThat(move.rules.actions())
                .containsSubsequence("detach_lifted", "readmit", "detach", "move_ended")
                .doesNotContain("catch_up", "writes_may_be_lost");
    }

    @Test
    void aRestartBeforeADetachIsReportedIsToldIfASuspensionHadLeftWritesWithOneCopy() {
        MoveScenario move = MoveScenario.verified();
        move.leave.forEach(move::kill);
        move.report().hear(Duration.ofSeconds(10)).tick().settle();

        assertThatARestartJustAfterADetachIsTold(move);
    }

    @Test
    void soIsOneIfAnEarlierDetachHad() {
        assertThatARestartJustAfterADetachIsTold(
                withTheNewStoreDead().run(DETACH).settle().run(START).settle());
    }

    private static void assertThatARestartJustAfterADetachIsTold(MoveScenario move) {
        move.run(DETACH).restart(move.main.getFirst()).settle();

        assertThat(move.rules.actions()).containsSubsequence("detach_lifted", "writes_may_be_lost");
        assertThat(move.status().notes())
                .anyMatch(note -> note.contains("main-0→leave-0") && note.contains("are lost"));
    }

    @Test
    void startKeepsAStoreAttachedWhoseDetachWasLifted() {
        MoveScenario move = withTheNewStoreDead().run(DETACH);
        move.restart(move.main.getFirst()).settle().run(START);

        move.leave.forEach(move::restart);

        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void aWipedOldServerDoesNotLetTheNewStoreBeClearedUnasked() {
        MoveScenario move = MoveScenario.cutOver();
        move.kill(move.main.getFirst()).run(REMOVE).settle();
        Runnable reportWiped = () -> move.lookAtAll()
                .subList(0, 2)
                .forEach(look -> move.rules.deliver(new ShardReport(
                        look.dataset(), look.shard(), 0, look.ordersEpoch(), null, true, look.progress(), "a.9")));

        reportWiped.run();
        reportWiped.run();
        assertThat(move.rules.orders().leftovers()).isNull();
        assertThat(codes(move.status().blockers())).startsWith("schema_lost");
        assertThat(move.rules.refusal(REMOVE)).containsExactly("old_store_restarted");
        assertThat(move.status().blockers().getFirst().next())
                .contains("later backup")
                .doesNotContain("release");

        move.run(VOUCH).settle();
        reportWiped.run();
        assertThat(move.rules.orders().leftovers()).isNotNull();
    }

    @Test
    void aLinkThatNeverReportedIsDetachedInTheRunFromBeforeTheStart() {
        MoveScenario move = MoveScenario.adopted();
        move.restart(move.main.getFirst())
                .settle()
                .kill(move.leave.getFirst())
                .run(START)
                .settle();

        assertThat(move.run(DETACH).rules.orders().shards().getFirst().boot()).isEqualTo("a.1/");
        assertThat(move.settle().status().phase()).isEqualTo(Phase.DETACHED);
    }

    @Test
    void thePlansPolicyDetachesAfterItsLimitAndUnderTheSameGate() {
        Duration limit = Duration.ofSeconds(30);
        Supplier<MoveScenario> dead = () -> {
            MoveScenario move = MoveScenario.adopted()
                    .run(MoveScenario.start(MOVE, LEAVE, limit))
                    .settle();
            return move.run(CUTOVER).settle().kill(move.leave.getLast()).run(ROLLBACK);
        };

        MoveScenario move = dead.get().hear(limit.minusSeconds(1)).tick();
        assertThat(move.rules.actions()).doesNotContain("detach");
        assertThat(move.status().busy()).as("no operator is needed").isTrue();
        assertThat(move.hear(limit).tick().settle().status().phase()).isEqualTo(Phase.DETACHED);
        assertThat(move.rules.actions()).containsOnlyOnce("detach");

        MoveScenario doubted = dead.get();
        doubted.restart(doubted.main.getFirst()).hear(limit).tick();
        assertThat(doubted.rules.actions()).doesNotContain("detach");
        assertThat(doubted.status().busy()).isFalse();
    }

    @Test
    void onlyADetachedStoreCanBeReplacedAndOnlyByAsManyShards() {
        MoveScenario move = withTheNewStoreDead();
        StoreSpec fresh = new StoreSpec("leave", List.of("postgresql://v/db", "postgresql://w/db"));
        assertThat(move.rules.refusal(new Command.DefineStore(fresh))).containsExactly("store_in_use");

        move.run(DETACH).settle();

        assertThat(move.rules.refusal(new Command.DefineStore(
                        new StoreSpec("leave", fresh.shards().subList(0, 1)))))
                .containsExactly("store_in_use");
        assertThat(move.rules.refusal(new Command.DefineStore(
                        new StoreSpec("leave", Scenario.STORE.shards().subList(0, 2)))))
                .containsExactly("shard_shared");
        assertThat(move.run(MoveScenario.start(MOVE, fresh, null))
                        .rules
                        .orders()
                        .migration()
                        .move()
                        .store())
                .isEqualTo(fresh);
    }

    @Test
    void aMigrationInOneStoreHasNothingToDetach() {
        assertThat(Scenario.verified().refusal(new Command.Rollback(Scenario.SPLIT, false, false, false, true, false)))
                .containsExactly("not_a_move");
    }

    /** An emptied server has no run to name. */
    private static MoveScenario reportEmptied(MoveScenario move) {
        move.kill(move.main.getFirst())
                .settle()
                .lookAtAll()
                .subList(0, 2)
                .forEach(look -> move.rules.deliver(new ShardReport(
                        look.dataset(), look.shard(), 0, look.ordersEpoch(), null, true, look.progress(), null)));
        return move;
    }

    @Test
    void theNewStoreOfAnEmptiedOldServerIsClearedOnlyOnAStatement() {
        MoveScenario move = reportEmptied(MoveScenario.cutOver());
        assertThat(move.rules.refusal(REMOVE)).containsExactly("old_store_restarted");

        move.run(MoveScenario.rollback(true, false, true));
        assertThat(reportEmptied(move).rules.orders().leftovers()).isNotNull();
    }

    @Test
    void norIsItClearedIfTheServerIsEmptiedAfterTheDetach() {
        MoveScenario committed = reportEmptied(MoveScenario.cutOver().run(REMOVE));
        assertThat(committed.rules.orders().leftovers()).isNull();
        assertThat(committed.rules.refusal(REMOVE)).containsExactly("old_store_restarted");

        MoveScenario reported = reportEmptied(MoveScenario.cutOver().run(DETACH).settle());
        assertThat(reported.rules.refusal(REMOVE)).containsExactly("old_store_restarted");
    }

    @Test
    void anEmptyNewStoreDoesNotVouchForARestartedOldServer() {
        MoveScenario move = MoveScenario.cutOver();
        move.links().getFirst().blank = true;
        move.restart(move.main.getFirst()).restart(move.leave.getFirst()).settle();
        move.run(ROLLBACK).settle();

        assertThat(move.links().getFirst().inDoubt).isTrue();
        assertThat(move.status().busy()).isFalse();
        assertThat(codes(move.status().blockers())).contains("old_store_restarted");

        move.links().getFirst().blank = false;
        assertThat(move.restart(move.leave.getFirst()).settle().status().phase())
                .isEqualTo(Phase.VERIFIED);
    }

    @Test
    void anEmptyNewStoreIsReadmittedBesideATrustedOldServer() {
        MoveScenario move = MoveScenario.cutOver();
        move.links().getFirst().blank = true;

        assertThat(move.restart(move.leave.getFirst()).settle().links().getFirst().blank)
                .isFalse();
    }

    @Test
    void norDoesItVouchInTheMiddleOfItsOwnReadmit() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        link.blank = true;
        link.verified = false;
        move.restart(move.leave.getFirst()).report().stepAll();
        assertThat(link.blank).as("the readmit has begun").isFalse();

        move.restart(move.main.getFirst()).settle();

        assertThat(link.inDoubt).isTrue();
        assertThat(move.status().busy()).isFalse();
        assertThat(codes(move.status().blockers())).contains("old_store_restarted");
    }

    @Test
    void aDiskFromBeforeTheDetachWaitsForTheOperatorAndIsThenGivenWhatTheNewStoreHas() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        Epoch saved = link.epoch;
        move.run(DETACH).settle();
        link.epoch = saved;

        MigrationStatus status = move.restart(link.old).settle().status();

        assertThat(link.epoch).isEqualTo(saved);
        assertThat(status.busy()).isFalse();
        assertThat(status.blockers().getFirst().toString()).contains("from before the detach", "start FILE");
        assertThat(move.rules.refusal(REMOVE)).containsExactly("old_store_restarted");
        status = move.run(START).settle().status();
        assertThat(link.inStepAt.isAfter(saved)).isTrue();
        assertThat(status.phase()).isEqualTo(Phase.VERIFIED);
        assertThat(status.notes().getLast()).contains("the writes since the detach had one copy");
    }

    @Test
    void withoutTheNewStoreItIsHeldUntilALaterDiskComes() {
        MoveScenario move = withTheNewStoreDead();
        ModelLink link = move.links().getFirst();
        Epoch early = link.epoch;
        Epoch late = move.run(DETACH).settle().links().getFirst().epoch;
        link.epoch = early;
        move.restart(link.old).settle();
        assertThat(link.epoch).isEqualTo(early);

        link.epoch = late;
        move.links().get(1).epoch = late;

        assertThat(move.restart(link.old).settle().status().next()).isEqualTo("switchback start FILE");
    }

    @Test
    void aStoreThatAnEarlierReleaseEmptiedFillsNoDiskFromBeforeThenUntilItsCopyIsWhole() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        Epoch early = link.epoch;
        move.run(DETACH).settle().attachAgainAsAnEarlierRelease().settle();
        Epoch late = link.epoch;
        link.epoch = early;

        MigrationStatus status = move.restart(link.old).settle().status();

        assertThat(link.epoch).isEqualTo(early);
        assertThat(status.busy()).isFalse();
        assertThat(status.next()).isNull();
        assertThat(status.blockers().getFirst().message()).contains("the copy is not whole");
        link.epoch = late;
        assertThat(move.restart(link.old)
                        .settle()
                        .run(new Command.Resume(MOVE))
                        .settle()
                        .status()
                        .phase())
                .isEqualTo(Phase.VERIFIED);
    }

    @Test
    void aStoreThatIsAttachedAgainBringsADiskFromBeforeTheDetachUpToDate() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        Epoch early = link.epoch;
        move.run(DETACH).settle().run(START).settle();

        link.epoch = early;

        assertThat(move.restart(link.old).settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butUntilItHasCaughtUpThatDiskWaitsForALaterOneOrForStart(boolean laterDisk) {
        MoveScenario move = withTheNewStoreDead();
        ModelLink link = move.links().getFirst();
        Epoch early = link.epoch;
        Epoch late = move.run(DETACH).settle().run(START).settle().links().getFirst().epoch;
        link.epoch = early;
        move.leave.forEach(move::restart);

        MigrationStatus status = move.restart(link.old).settle().status();

        assertThat(link.epoch).isEqualTo(early);
        assertThat(status.busy()).isFalse();
        assertThat(status.blockers().toString()).contains("from before the detach", "start FILE");
        if (laterDisk) {
            link.epoch = late;
            move.restart(link.old);
        } else {
            move.run(START);
        }
        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void soDoesOneThatComesWhileAnotherServersDetachIsLifted() {
        MoveScenario move = withTheNewStoreDead();
        ModelLink first = move.links().getFirst();
        ModelLink last = move.links().getLast();
        Epoch early = last.epoch;
        move.kill(first.old).run(DETACH).settle();
        move.restart(first.old).settle();
        assertThat(move.rules.actions()).contains("detach_lifted");

        last.epoch = early;
        move.leave.forEach(move::restart);

        assertThat(move.restart(last.old).settle().links().getLast().epoch).isEqualTo(early);
        assertThat(move.run(START).settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void andOneThatLacksTheWritesOfTheDetachBeforeTheLast() {
        MoveScenario move = withTheNewStoreDead();
        ModelLink link = move.links().getFirst();
        Epoch early = link.epoch;
        move.run(DETACH).settle();
        move.run(START).settle().run(DETACH).settle();
        link.epoch = early;
        move.links().get(1).epoch = early;
        move.leave.forEach(move::restart);

        assertThat(move.restart(link.old).settle().links().getFirst().epoch).isEqualTo(early);
    }

    @Test
    void aDetachedStoreIsNotEmptiedWhileTheOldServerIsAway() {
        MoveScenario move = MoveScenario.cutOver().run(DETACH).settle();

        Input.Operate operate = new Input.Operate(new CommandRequest("away", "ann", false, REMOVE), null);
        assertThat(Detaches.needsOldServers(move.rules.state.dataset(Scenario.DATASET), REMOVE))
                .isTrue();
        assertThat(Rules.decide(move.rules.state, new Input.OperateUnseen(operate, List.of(0)), move.rules.state.at())
                        .outcome())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.problem().code()).isEqualTo("old_store_unreachable"));
    }

    @Test
    void aDetachNeedsNoStatementWhileAnOldServerIsDownAndLosesNothingIfThatIsRestored() {
        MoveScenario move = MoveScenario.cutOver();
        ModelLink link = move.links().getFirst();
        assertThat(Detaches.needsOldServers(move.rules.state.dataset(Scenario.DATASET), DETACH))
                .isFalse();

        move.kill(link.old).run(DETACH).settle();
        assertThat(move.links().getLast().detached).isTrue();

        assertThat(move.restart(link.old).settle().status().phase()).isEqualTo(Phase.DETACHED);
        assertThat(link.inDoubt).isFalse();
    }

    @Test
    void aStoreThatAnswersWithoutThisMoveIsNoLongerVerified() {
        MoveScenario move = MoveScenario.verified();
        ShardReport look = move.lookAtAll().getFirst();

        move.rules.deliver(new ShardReport(
                look.dataset(), look.shard(), 0, look.ordersEpoch(), null, false, look.progress(), look.oldBoot()));

        assertThat(move.status().phase()).isNotEqualTo(Phase.VERIFIED);
        assertThat(move.status().busy()).isTrue();
        assertThat(move.rules.refusal(CUTOVER)).containsExactly("intent_unreported");
        assertThat(move.report().status().phase())
                .as("that look was a late one")
                .isEqualTo(Phase.VERIFIED);
    }
}
