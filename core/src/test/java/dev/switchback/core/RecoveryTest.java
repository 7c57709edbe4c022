package dev.switchback.core;

import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.DATASET;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.cluster.Roll;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.LostEpochs;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.migration.Recovery;
import dev.switchback.core.query.Next;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers go back to an earlier state, and the stores do not. */
class RecoveryTest {
    private static Scenario restore(Scenario scenario, State backup) {
        scenario.state = Recovery.begin(backup, "ann", "restore", "", scenario.now);
        return scenario;
    }

    @Test
    void noEpochIsGivenOutUntilEveryStoreHasBeenSeen() {
        Scenario scenario = Scenario.verified();
        State backup = scenario.state;
        Epoch lost = scenario.reply(CUTOVER).epoch();
        scenario.fence(2);
        long heldByAgents = Views.orders(scenario.state).revision();

        restore(scenario, backup).report(0).report(1);

        assertThat(scenario.refusal(ROLLBACK_ALL)).containsExactly("recovering");
        assertThat(Views.orders(scenario.state).revision()).isGreaterThan(heldByAgents);
        scenario.report(2).settle();
        assertThat(scenario.status().epoch()).isGreaterThan(lost);
        assertThat(scenario.status().slicesCutOver())
                .isEqualTo(scenario.status().slices() / 3);
    }

    @Test
    void anAgentTellsOfAReaddressThatWasLostAndOfNoOther() {
        Scenario scenario = Scenario.adopted().run(new Command.Readdress("main-1", "postgresql://early/db"));
        Orders stale = Addresses.orders(scenario.pass(Duration.ofHours(1)).join("router").state);
        State backup =
                scenario.pass(Duration.ofHours(1)).run(new Command.Readdress("main-1", "postgresql://known/db")).state;
        Orders latest = Addresses.orders(
                scenario.pass(Duration.ofHours(1)).run(new Command.Readdress("main-0", "postgresql://lost/db")).state);
        assertThat(HeldAddresses.before(latest, stale)).isEmpty();
        assertThat(Addresses.forgotten(
                        scenario.state, new HeldAddresses(stale.changes(), Map.of("main-1", "postgresql://early/db"))))
                .isEmpty();

        Orders restored = Addresses.orders(restore(scenario, backup).state);
        for (Orders held : List.of(stale, latest)) {
            scenario.input(new Input.RecallAddresses(
                    HeldAddresses.before(restored, held).orElseThrow()));
        }

        assertThat(scenario.orders().store().shards())
                .containsExactly("postgresql://lost/db", "postgresql://known/db", "postgresql://c/db");
    }

    @Test
    void aRouterIsRetiredOnlyByWhatHasHappenedSinceTheRecovery() {
        Scenario scenario = Scenario.adopted().join("back");
        scenario.input(new Input.Leave("back", null));
        assertThat(Roll.absenceOf(scenario.state, "back", "http://back")).isEqualTo(Roll.Absence.RETIRED);

        restore(scenario, scenario.state);
        assertThat(Roll.absenceOf(scenario.state, "back", "http://back")).isEqualTo(Roll.Absence.FORGOTTEN);

        scenario.join("back").run(new Command.RetireRouter("back"));
        assertThat(Roll.absenceOf(scenario.state, "back", "http://back")).isEqualTo(Roll.Absence.RETIRED);
    }

    @Test
    void aRouterThatHasMovedSinceTheBackupJoinsAgain() {
        Scenario scenario = Scenario.adopted().join("moved");

        restore(scenario, scenario.state);

        assertThat(Roll.absenceOf(scenario.state, "moved", "http://elsewhere")).isEqualTo(Roll.Absence.FORGOTTEN);
    }

    @Test
    void aLostOrderThatReachedNoStoreIsFencedOut() {
        Scenario scenario = Scenario.verified();
        State backup = scenario.state;
        DatasetOrders heldByASleeper = scenario.run(CUTOVER).orders();

        restore(scenario, backup).settle();
        scenario.shards.forEach(shard -> shard.fence(heldByASleeper));

        assertThat(scenario.settle().status().slicesCutOver()).isZero();
    }

    @Test
    void aLostRollbackStandsAndSoDoesNoApproval() {
        Scenario scenario = Scenario.approved();
        State backup = scenario.state;
        scenario.run(ROLLBACK).settle();

        restore(scenario, backup).settle();

        assertThat(scenario.status().slicesCutOver()).isZero();
        assertThat(scenario.refusal(CONTRACT)).contains("not_cut_over", "not_approved");
    }

    @Test
    void aContractThatOneStoreHasAppliedIsFinished() {
        Scenario scenario = Scenario.approved();
        State backup = scenario.state;
        scenario.run(CONTRACT).fence(1).work(1);

        assertThat(restore(scenario, backup).settle().status().phase()).isEqualTo(Phase.CONTRACTED);
    }

    @Test
    void aLostRemovalIsNotStartedAgain() {
        Scenario scenario = Scenario.verified();
        State backup = scenario.state;
        scenario.run(ROLLBACK_ALL).settle();

        assertThat(restore(scenario, backup).settle().status().phase()).isEqualTo(Phase.ROLLED_BACK);
    }

    @Test
    void searchesStayOnTheIndexThatALostCutoverChose() {
        IndexScenario world = IndexScenario.verified();
        State backup = world.rules.state;
        Epoch lost = world.run(IndexScenario.CUTOVER).settle().fence.epoch();

        restore(world.rules, backup).settle();
        world.settle().rules.settle();

        assertThat(world.settle().fence.authority()).isEqualTo(world.newest());
        assertThat(world.fence.epoch()).isGreaterThan(lost);
    }

    @Test
    void aMigrationThatTheBackupHasNoPlanForHaltsTheDataset() {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        scenario.run(Scenario.START).settle().run(CUTOVER).settle();

        restore(scenario, backup).settle();

        assertThat(scenario.refusal(Scenario.RELEASE)).containsExactly("log_behind");
        assertThat(scenario.state.dataset(DATASET).epoch())
                .isEqualTo(backup.dataset(DATASET).epoch());
    }

    @Test
    void aRollbackIsNotAlreadySoUntilEveryStoreHasBeenSeen() {
        Scenario scenario = Scenario.verified();
        State backup = scenario.state;
        scenario.run(CUTOVER).settle();

        restore(scenario, backup).report(0).report(1);

        assertThat(scenario.refusal(ROLLBACK)).containsExactly("recovering");
        assertThat(scenario.settle().run(ROLLBACK).settle().status().slicesCutOver())
                .isZero();
    }

    @Test
    void aNewStoreThatServedAfterTheBackupIsNotSuspended() {
        MoveScenario move = MoveScenario.verified();
        State backup = move.rules.state;
        move.run(MoveScenario.CUTOVER).settle().run(MoveScenario.ROLLBACK).settle();

        restore(move.rules, backup);
        move.settle().kill(move.leave.getFirst()).hear(Duration.ofMinutes(1)).tick();

        assertThat(move.rules.actions()).contains("reconciled").doesNotContain("suspend");
    }

    @Test
    void noAmendmentTakesTheNumberOfOneThatTheBackupLacks() {
        MoveScenario move = MoveScenario.verified();
        move.links().getFirst().faults = List.of(Blocker.of(Blocker.LOG_BEHIND, "it has been amended", ""));

        assertThat(move.report().rules.refusal(new Command.Amend(MoveScenario.MOVE, null)))
                .containsExactly("log_behind");
    }

    @Test
    void aMoveIsDetachedWithoutItsNewStoreUnlessTheOldOneIsAheadOfTheBackup() {
        MoveScenario move = MoveScenario.verified();
        State beforeCutover = move.rules.state;
        State latest = move.run(MoveScenario.CUTOVER).settle().rules.state;
        move.kill(move.leave.getFirst());

        restore(move.rules, beforeCutover);
        assertThat(move.report().rules.refusal(MoveScenario.DETACH)).contains("recovering");

        assertThat(restore(move.rules, latest).refusal(MoveScenario.DETACH)).contains("recovering");
        assertThat(move.report().rules.reply(MoveScenario.DETACH).epoch().value())
                .isGreaterThan(LostEpochs.STRIDE);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.DETACHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDetachedMoveWhoseOldServerRestartedTooWaitsForItsNewStoreOrTheStatement(boolean stating) {
        MoveScenario move = MoveScenario.verified().run(MoveScenario.DETACH).settle();
        move.leave.forEach(move::kill);
        ModelLink link = move.links().getFirst();
        Epoch restored = link.epoch;

        restore(move.rules, move.rules.state);

        assertThat(move.restart(link.old).settle().status().toString())
                .contains("does not answer", "--old-store-lost-nothing");
        assertThat(link.epoch).isEqualTo(restored);
        assertThat(move.rules.refusal(MoveScenario.REMOVE)).contains("recovering");
        if (stating) {
            move.run(Next.detachWithStatement(MoveScenario.MOVE).command());
        } else {
            move.leave.forEach(move::restart);
        }
        assertThat(move.settle().status().phase()).isEqualTo(Phase.DETACHED);
        assertThat(link.epoch).isGreaterThan(restored);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSuspensionThatTheBackupLacksGoesOn() {
        MoveScenario move = MoveScenario.verified();
        State backup = move.rules.state;
        move.leave.forEach(move::kill);
        Epoch suspended = move.report()
                .hear(Duration.ofSeconds(10))
                .tick()
                .settle()
                .links()
                .getFirst()
                .epoch;

        restore(move.rules, backup);
        move.report().hear(Duration.ofSeconds(10)).tick().settle();

        assertThat(move.rules.orders().shards().getFirst().epoch()).isGreaterThanOrEqualTo(suspended);
    }

    @Test
    void aLookUnderLostOrdersDoesNotPassARestoredDetachAsKnown() {
        MoveScenario move = MoveScenario.verified().run(MoveScenario.DETACH).settle();
        State backup = move.rules.state;
        move.run(MoveScenario.START).settle().run(MoveScenario.CUTOVER).settle();
        move.links().forEach(link -> link.alone = true);
        var underLostOrders = move.lookAtAll();

        underLostOrders.forEach(restore(move.rules, backup)::deliver);

        assertThat(move.rules.actions()).doesNotContain("reconciled");
        assertThat(move.rules.refusal(MoveScenario.REMOVE)).contains("log_behind");
    }

    @Test
    void theStatementDetachesAMoveWhoseOldStoreIsAheadOfTheBackup() {
        MoveScenario move = MoveScenario.verified();
        State beforeCutover = move.rules.state;
        Epoch lost = move.run(MoveScenario.CUTOVER)
                .settle()
                .rules
                .orders()
                .shards()
                .getFirst()
                .epoch();
        move.leave.forEach(move::kill);
        Command statement = Next.detachWithStatement(MoveScenario.MOVE).command();

        assertThat(restore(move.rules, beforeCutover).refusal(statement))
                .as("before a look")
                .contains("recovering");

        assertThat(move.report().rules.reply(statement).epoch().value())
                .isGreaterThan(lost.value() + LostEpochs.STRIDE);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.DETACHED);
    }

    @Test
    void aDatasetThatTheBackupLacksIsAdoptedPastItsLostEpochs() {
        Scenario scenario = Scenario.adopted();

        restore(scenario, State.EMPTY).run(Scenario.ADOPT);

        assertThat(scenario.state.dataset(Scenario.DATASET).epoch().value()).isGreaterThan(LostEpochs.STRIDE);
    }

    @Test
    void aDatasetWithAnUnknownSplitThatIsNotCutOverCanBeReleased() {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        scenario.run(Scenario.START).settle();

        restore(scenario, backup)
                .settle()
                .run(new Command.Release(Scenario.DATASET))
                .settle();

        assertThat(scenario.state.datasets()).isEmpty();
    }

    @Test
    void theEpochOfAnotherSystemIsForgottenWithItsAddress() {
        ShardReport foreign = Scenario.approved().look(0);
        Scenario scenario = Scenario.adopted();
        ShardReport wrong = new ShardReport(
                foreign.dataset(),
                0,
                foreign.look(),
                scenario.orders().shards().getFirst().epoch(),
                foreign.facts(),
                false,
                foreign.progress(),
                null);
        assertThat(scenario.deliver(wrong).refusal(Scenario.START)).containsExactly("log_behind");

        scenario.run(new Command.Readdress("main-0", "postgresql://right/db"))
                .deliver(wrong)
                .settle();

        assertThat(scenario.run(Scenario.START).settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void oneBackupThatIsRestoredTwiceGivesNoEpochTwice() {
        Scenario scenario = Scenario.adopted().run(Scenario.RELEASE).settle();
        for (State backup : List.of(State.EMPTY, scenario.state)) {
            Epoch first = restore(scenario, backup).reply(Scenario.ADOPT).epoch();
            Epoch second = restore(scenario.pass(Duration.ofSeconds(1)), backup)
                    .reply(Scenario.ADOPT)
                    .epoch();

            assertThat(second.value()).isGreaterThan(first.value() + LostEpochs.STRIDE);
        }
    }

    @Test
    void anIndexWithAForgottenRebuildCanBeGivenUpAndItsDatasetGoesOn() {
        IndexScenario world = IndexScenario.serving();
        State backup = world.rules.state;
        world.run(IndexScenario.start(IndexScenario.REBUILD)).settle();
        restore(world.rules, backup).settle();
        assertThat(world.settle().rules.refusal(new Command.ReleaseIndex(IndexScenario.INDEX, false)))
                .containsExactly("log_behind");

        world.run(new Command.ReleaseIndex(IndexScenario.INDEX, true)).settle();

        assertThat(world.rules.state.search().indexes()).isEmpty();
        assertThat(world.rules.settle().run(Scenario.RELEASE).settle().state.datasets())
                .isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDatasetWithAnUnknownSplitThatIsCutOverIsFencedAgain() {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        Epoch lost = scenario.run(Scenario.START)
                .settle()
                .run(CUTOVER)
                .settle()
                .status()
                .epoch();

        restore(scenario, backup).settle();

        assertThat(scenario.state.dataset(DATASET).epoch()).isGreaterThan(lost);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRollbackIsTakenWhileOneServerIsSilent() {
        Scenario scenario = Scenario.verified().run(CUTOVER).settle();

        restore(scenario, scenario.state).report(0).report(1);

        assertThat(scenario.send(scenario.request(ROLLBACK))).isInstanceOf(Outcome.Accepted.class);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLostReaddressStandsThoughNoAgentRemembersIt() {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        scenario.run(new Command.Readdress("main-0", "postgresql://lost/db")).settle();

        restore(scenario, backup).settle();

        assertThat(scenario.orders().store().shards()).startsWith("postgresql://lost/db");
    }
}
