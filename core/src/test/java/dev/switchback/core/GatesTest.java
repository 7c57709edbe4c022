package dev.switchback.core;

import static dev.switchback.core.Scenario.APPROVE;
import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static dev.switchback.core.Scenario.SPLIT;
import static dev.switchback.core.Scenario.START;
import static dev.switchback.core.Scenario.VERIFY;
import static dev.switchback.core.Scenario.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.cluster.Roll;
import dev.switchback.core.decision.Input;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatesTest {
    @Test
    void cutoverNeedsEachShardCopiedBuiltAndVerified() {
        Scenario scenario = Scenario.adopted().run(START);
        assertThat(scenario.refusal(CUTOVER)).containsExactly("intent_unreported", "not_copied");
        scenario.fence(0).fence(1).fence(2).work(1).work(2).work(2);

        assertThat(scenario.problem(CUTOVER).blockers())
                .extracting(blocker -> blocker.code() + " " + blocker.message().split(":", -1)[0])
                .containsExactly("not_copied main-0", "not_built main-1", "not_verified main-2");
        assertThat(scenario.settle().reply(CUTOVER).changed()).isTrue();
    }

    @Test
    void equalFaultsOfSeveralShardsAreOneBlockerWithTheirKeys() {
        Scenario scenario = Scenario.verified();
        scenario.shards.get(0).faults = List.of(ModelShard.MISFIT);
        scenario.shards.get(2).faults = List.of(new Blocker("misfits", ModelShard.MISFIT.message(), List.of("44"), ""));

        assertThat(scenario.settle().problem(CUTOVER).blockers())
                .containsExactly(new Blocker(
                        "misfits", "main-0, main-2: 2 records cannot be held", List.of("42", "44"), "repair it"));
    }

    @Test
    void aCanaryAsksOnlyTheShardsThatItConcerns() {
        Scenario scenario = Scenario.verified();
        scenario.shards.get(2).faults = List.of(ModelShard.MISFIT);

        assertThat(scenario.settle().reply(new Command.Cutover(SPLIT, 4)).changed())
                .isTrue();
        assertThat(scenario.settle().refusal(new Command.Cutover(SPLIT, 5))).containsExactly("misfits");
    }

    @Test
    void cutoverWaitsForThePreviousIntentAndRollbackDoesNot() {
        Scenario scenario = Scenario.verified().run(new Command.Cutover(SPLIT, 50));

        assertThat(scenario.refusal(CUTOVER)).containsExactly("intent_unreported");
        assertThat(scenario.reply(ROLLBACK).changed()).isTrue();
        assertThat(scenario.settle().status().slicesCutOver()).isZero();
    }

    @Test
    void contractListsEveryGateThatFails() {
        Scenario scenario = Scenario.verified().join("router-0");

        assertThat(scenario.refusal(CONTRACT))
                .containsExactly(
                        "not_cut_over",
                        "not_verified_since_cutover",
                        "router_unconfirmed",
                        "window_open",
                        "not_approved");
    }

    @Test
    void contractNamesEachRouterUntilItConfirmsLeavesOrIsRetired() {
        Scenario scenario =
                Scenario.approved().join("router-1").join("router-2").join("router-17");
        scenario.confirm("router-17", new Epoch(2))
                .confirm("router-1", new Epoch(99))
                .pass(Duration.ofDays(400));

        assertThat(scenario.problem(CONTRACT).detail().lines())
                .containsExactly(
                        "router-1 confirmed epoch 0, contract needs 3; restart it or retire it",
                        "router-17 confirmed epoch 2, contract needs 3; restart it or retire it",
                        "router-2 confirmed epoch 0, contract needs 3; restart it or retire it");
        scenario.confirm("router-1")
                .run(new Command.RetireRouter("router-17"))
                .input(new Input.Leave("router-2", "http://router-2"));
        assertThat(scenario.reply(CONTRACT).changed()).isTrue();
    }

    @Test
    void theWindowRunsFromTheLastCutoversReport() {
        Scenario scenario = Scenario.approved()
                .run(ROLLBACK)
                .settle()
                .run(CUTOVER)
                .pass(WINDOW)
                .settle();
        scenario.run(VERIFY).settle().run(APPROVE).pass(WINDOW.minusMillis(1));

        assertThat(scenario.refusal(CONTRACT)).containsExactly("window_open");
        assertThat(scenario.pass(Duration.ofMillis(1)).reply(CONTRACT).changed())
                .isTrue();
    }

    @Test
    void aRoundAskedForBeforeTheCutoverWasReportedDoesNotCount() {
        Scenario scenario =
                Scenario.verified().run(CUTOVER).fence(0).run(VERIFY).settle();

        assertThat(scenario.refusal(APPROVE)).containsExactly("not_verified_since_cutover");
        assertThat(scenario.run(VERIFY).refusal(APPROVE)).containsExactly("not_verified_since_cutover");
        assertThat(scenario.settle().reply(APPROVE).changed()).isTrue();
    }

    @Test
    void aLaterRoundOrHandoffVoidsAnApproval() {
        assertThat(Scenario.approved().run(VERIFY).settle().refusal(CONTRACT)).containsExactly("not_approved");
        assertThat(Scenario.approved()
                        .run(ROLLBACK)
                        .settle()
                        .run(CUTOVER)
                        .settle()
                        .pass(WINDOW)
                        .refusal(CONTRACT))
                .containsExactly("not_verified_since_cutover", "not_approved");
    }

    @Test
    void aReadmitVoidsNeitherApprovalNorVerdictNorWindow() {
        Scenario scenario = Scenario.approved();
        scenario.shards.get(1).restart();

        assertThat(scenario.report(1).refusal(CONTRACT)).containsExactly("intent_unreported");
        assertThat(scenario.settle().reply(CONTRACT).changed()).isTrue();
    }

    @Test
    void contractHeedsWhatTheStoresSayAfterTheApproval() {
        Scenario scenario = Scenario.approved();
        scenario.shards.get(0).faults = List.of(Blocker.of("verdict_void", "a trigger was disabled", ""));
        scenario.shards.get(1).contractBlockers = List.of(Blocker.of("dependents", "view v", ""));

        assertThat(scenario.settle().refusal(CONTRACT)).containsExactly("verdict_void", "dependents");
    }

    @Test
    void oneEntryEndsTheRightToRollBack() {
        Scenario scenario = Scenario.approved().run(CONTRACT);

        assertThat(scenario.refusal(ROLLBACK)).containsExactly("contracted");
        assertThat(scenario.settle().refusal(ROLLBACK_ALL)).containsExactly("contracted");
        assertThat(scenario.reply(CONTRACT).changed()).isFalse();
        assertThat(scenario.orders().layout().name()).isEqualTo(SPLIT);
    }

    @Test
    void aRouterUnderAnothersNameNeitherConfirmsNorLeavesForIt() {
        Scenario scenario = Scenario.approved().join("router-1");
        scenario.input(new Input.Join("router-1", "http://elsewhere"));
        String place =
                Roll.placeOf(scenario.state, "router-1", "http://elsewhere").orElseThrow();

        assertThat(scenario.confirm(place).refusal(CONTRACT)).containsExactly("router_unconfirmed");

        scenario.input(new Input.Leave("router-1", "http://router-1"));
        scenario.input(new Input.Join("router-1", "http://elsewhere"));
        assertThat(scenario.state.routers()).containsOnlyKeys(place);
        assertThat(scenario.reply(CONTRACT).changed()).isTrue();
    }
}
