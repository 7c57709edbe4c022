package dev.switchback.core;

import static dev.switchback.core.MoveScenario.DETACH;
import static dev.switchback.core.MoveScenario.LEAVE;
import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.MoveScenario.REMOVE;
import static dev.switchback.core.MoveScenario.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.migration.Recovery;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.WhenDown;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link opens unaided only if its two stores together provably hold all that it has reported. */
class DoubtfulDisksTest {
    private static final Command ACCEPT = new Command.AcceptDisks(MOVE);

    private MoveScenario move;
    private ModelLink link;

    private void begin(MoveScenario scenario) {
        move = scenario;
        link = move.links().getFirst();
    }

    private void beginCopying() {
        begin(MoveScenario.adopted()
                .run(new Command.Start(
                        MoveScenario.plan(MOVE, LEAVE.name(), null, null), Throttle.DEFAULT, true, LEAVE))
                .settle());
    }

    /** Gives the mark of the disks that were lost. */
    private LinkMark restoreBoth() {
        LinkMark saved = link.write();
        LinkMark lost = link.write();
        move.report();
        link.onDisks = saved;
        move.restart(link.old).restart(link.target).settle();
        return lost;
    }

    private void assertClosed(String why) {
        MigrationStatus status = move.settle().status();
        assertThat(link.inDoubt).as("it has not been readmitted").isTrue();
        assertThat(status.busy()).isFalse();
        assertThat(status.next()).isNull();
        assertThat(status.blockers().getFirst().toString()).contains(why, "resume --accept-disks move");
    }

    private void assertOpen() {
        assertThat(move.settle().rules.state.dataset(Scenario.DATASET).everyShardReported())
                .isTrue();
        assertThat(link.inDoubt).isFalse();
    }

    @Test
    void twoPlainRestartsNeedNobody() {
        begin(MoveScenario.cutOver());
        link.write();

        move.report().restart(link.old).restart(link.target);

        assertOpen();
        assertThat(move.rules.reply(ACCEPT).changed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoRestoredStoresWaitForALaterDisk(boolean cutOver) {
        begin(cutOver ? MoveScenario.cutOver() : MoveScenario.verified());

        LinkMark lost = restoreBoth();

        assertClosed("both stores");
        link.onDisks = lost;
        move.restart(link.target);
        assertOpen();
    }

    @Test
    void orForTheStatementWhichOutlastsTheAgentsMemoryAndAnotherRestart() {
        begin(MoveScenario.cutOver());
        restoreBoth();

        move.run(ACCEPT);

        assertOpen();
        assertThat(move.status().notes().getLast()).contains("accepted disks");
        move.restart(link.old);
        assertOpen();
    }

    @Test
    void aMarkThatIsFirstHeardWithTheRestoreCounts() {
        begin(MoveScenario.cutOver());
        LinkMark saved = link.write();
        link.write();
        link.onDisks = saved;

        move.restart(link.old).restart(link.target);

        assertClosed("both stores");
    }

    @Test
    void noRollbackOrRecoveryOpensThem() {
        begin(MoveScenario.cutOver());
        restoreBoth();

        move.run(ROLLBACK);
        assertClosed("both stores");
        assertThat(move.rules.refusal(DETACH)).containsExactly("old_store_restarted");
        move.rules.state = Recovery.begin(move.rules.state, "ann", "restore", "", move.rules.now);
        assertClosed("both stores");
    }

    @Test
    void norDoesAContract() {
        begin(MoveScenario.cutOver().approve(MOVE));
        LinkMark saved = link.write();
        link.write();
        move.report().run(MoveScenario.CONTRACT);
        link.onDisks = saved;

        move.restart(link.old).restart(link.target);

        assertClosed("both stores");
        assertThat(move.run(ACCEPT).settle().status().phase()).isEqualTo(Phase.CONTRACTED);
    }

    @Test
    void aDiskFromBeforeTheMoveWaitsWhileTheCopyIsNotWhole() {
        beginCopying();
        link.epoch = new Epoch(1);

        move.restart(link.old);

        assertClosed("the copy is not whole");
        move.run(ACCEPT);
        assertOpen();
    }

    @Test
    void andIsFilledOnceItIs() {
        begin(MoveScenario.verified());
        link.epoch = new Epoch(1);

        move.restart(link.old);

        assertOpen();
    }

    @Test
    void soDoesOneFromBeforeALoadPastOurTriggers() {
        beginCopying();
        link.oldFingerprint = "after the load";
        move.report().restart(link.old);
        assertOpen();

        link.oldFingerprint = "";
        move.restart(link.old);

        assertClosed("the copy is not whole");
    }

    @Test
    void andOneFromBeforeADeleteThatHasBeenForgotten() {
        beginCopying();
        link.oldPredatesSweep = true;

        move.restart(link.old);

        assertClosed("a delete that has been forgotten");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDiskFromBeforeASuspensionWaitsToo() {
        begin(MoveScenario.verified());
        Epoch before = link.epoch;
        move.kill(link.target).hear(WhenDown.SUSPEND_AFTER).tick().settle();
        link.epoch = before;

        move.restart(link.old).settle().restart(link.target).settle();

        assertThat(link.inDoubt).as("it has not been readmitted").isTrue();
    }

    @Test
    void theStatementCoversTheWritesThatHaveGivenWayByThen() {
        begin(MoveScenario.cutOver());
        link.faults = List.of(Blocker.of("displaced_writes", "1 record", ""));
        move.restart(link.old).report();
        Epoch readmit = move.rules.orders().shards().getFirst().epoch();

        move.run(ACCEPT);

        assertThat(move.rules.orders().migration().move().acceptedThrough()).isEqualTo(readmit);
        assertThat(move.rules.orders().shards().getFirst().epoch()).isEqualTo(readmit);
        assertThat(move.rules.reply(ACCEPT).changed()).isFalse();
    }

    @Test
    void onlyADetachLeavesTheNewStoresSettingsBehind() {
        begin(MoveScenario.cutOver());
        link.leftBehind =
                List.of(Blocker.of("unfit_server", "the stores differ in array_nulls", "run in the old store: ALTER"));

        assertThat(move.report().status().notes()).anyMatch(note -> note.contains("run in the old store: ALTER"));
        assertThat(move.rules.refusal(ROLLBACK)).containsExactly("left_behind");
        assertThat(move.rules.refusal(REMOVE)).containsExactly("left_behind");
        assertThat(move.run(DETACH).settle().status().phase()).isEqualTo(Phase.DETACHED);
    }
}
