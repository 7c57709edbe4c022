package dev.switchback.core;

import static dev.switchback.core.IndexScenario.APPROVE;
import static dev.switchback.core.IndexScenario.CONTRACT;
import static dev.switchback.core.IndexScenario.CUTOVER;
import static dev.switchback.core.IndexScenario.DETACH;
import static dev.switchback.core.IndexScenario.FIRST;
import static dev.switchback.core.IndexScenario.INDEX;
import static dev.switchback.core.IndexScenario.REBUILD;
import static dev.switchback.core.IndexScenario.ROLLBACK;
import static dev.switchback.core.IndexScenario.VERIFY;
import static dev.switchback.core.IndexScenario.rollback;
import static dev.switchback.core.IndexScenario.start;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.search.IndexLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each gate of a rebuild, the order of its steps, and its ways out. */
class RebuildsTest {

    @Test
    void theOrdersKeepTheLastSwitchThoughARestoreTakesItBack() {
        IndexScenario world = IndexScenario.cutOver();
        Route cutover = world.fence;
        assertThat(world.run(ROLLBACK).orders().lastSwitch()).isEqualTo(cutover.epoch());
        Route rollback = world.settle().fence;

        for (Route restored : Arrays.asList(cutover, null)) {
            world.fence = restored;
            world.deliver(world.look(0, world.orders()));
            assertThat(world.rules.state.search().index(INDEX).served()).isEqualTo(restored);
            assertThat(world.orders().lastSwitch()).isEqualTo(rollback.epoch());
        }
    }

    @Test
    void cutoverNeedsEveryShardAttachedCopiedAndVerified() {
        IndexScenario world = IndexScenario.serving().run(start(REBUILD));
        world.rules.settle();
        assertThat(world.settle(0, 1).rules.refusal(CUTOVER)).containsExactly("intent_unreported", "not_copied");
        assertThat(world.step(2).rules.refusal(CUTOVER)).containsExactly("not_verified");
        assertThat(world.step(2).status(REBUILD))
                .extracting(MigrationStatus::phase, MigrationStatus::busy)
                .containsExactly(Phase.VERIFIED, false);
        assertThat(world.orders().serving().authority())
                .as("a rebuild waits for the operator")
                .isNotEqualTo(world.newest());
        assertThat(world.rules.refusal(new Command.Cutover(REBUILD, 50))).containsExactly("no_canary");
        assertThat(world.run(CUTOVER).orders().serving().authority()).isEqualTo(world.newest());
    }

    @Test
    void aMisfitOrALostLayoutRefusesCutoverAndContract() {
        for (Command step : List.of(CUTOVER, CONTRACT)) {
            IndexScenario world = step.equals(CUTOVER) ? IndexScenario.verified() : IndexScenario.approved();
            world.feeds.get(1).setFaults(world.newest(), ModelShard.MISFIT);
            assertThat(world.settle().rules.refusal(step)).containsExactly("misfits");
            world.feeds.get(1).setFaults(world.newest());
            world.dead.add(world.newest());
            assertThat(world.settle().rules.refusal(step)).containsExactly("mirror_unavailable");
        }
    }

    @Test
    void contractOpensOneGateAtATime() {
        IndexScenario world = IndexScenario.verified();
        Scenario rules = world.rules.join("router-0").confirm("router-0");
        assertThat(rules.refusal(CONTRACT))
                .containsExactly("not_cut_over", "not_verified_since_cutover", "window_open", "not_approved");

        world.run(CUTOVER).run(VERIFY).settle(1, 2);
        rules.pass(Scenario.WINDOW);
        assertThat(rules.refusal(APPROVE)).containsExactly("intent_unreported", "not_verified_since_cutover");
        assertThat(world.settle().rules.refusal(APPROVE))
                .as("the round began before the switch")
                .containsExactly("not_verified_since_cutover");

        assertThat(world.run(VERIFY).settle().rules.refusal(CONTRACT))
                .containsExactly("router_unconfirmed", "window_open", "not_approved");
        assertThat(rules.confirm("router-0").refusal(CONTRACT)).containsExactly("window_open", "not_approved");
        assertThat(rules.pass(Scenario.WINDOW).refusal(CONTRACT)).containsExactly("not_approved");
        assertThat(rules.run(APPROVE).reply(CONTRACT).changed()).isTrue();
        assertThat(rules.refusal(ROLLBACK)).containsExactly("contracted");
    }

    @Test
    void aSwitchOrAVerificationVoidsTheApproval() {
        assertThat(IndexScenario.approved().run(VERIFY).settle().rules.refusal(CONTRACT))
                .containsExactly("not_approved");
        assertThat(IndexScenario.approved()
                        .run(ROLLBACK)
                        .settle()
                        .run(CUTOVER)
                        .settle()
                        .rules
                        .refusal(CONTRACT))
                .containsExactly("not_verified_since_cutover", "window_open", "not_approved");
    }

    @Test
    void contractDropsTheOldLayoutOnlyOnceNoShardWritesIt() {
        IndexScenario world = IndexScenario.approved().run(CONTRACT).settle(0, 1);
        assertThat(world.orders().attached())
                .extracting(work -> work.layout().name())
                .containsExactly(REBUILD);
        assertThat(world.orders().dropped()).isEmpty();
        assertThat(world.step(2).orders().dropped())
                .extracting(IndexLayout::name)
                .containsExactly(FIRST);
        assertThat(world.status(REBUILD))
                .extracting(MigrationStatus::phase, MigrationStatus::busy)
                .containsExactly(Phase.CONTRACT, true);
        assertThat(world.rules.refusal(start("third"))).containsExactly("migration_running");

        assertThat(world.step(0).status(REBUILD).phase()).isEqualTo(Phase.CONTRACTED);
        assertThat(world.orders().dropped()).isEmpty();
    }

    @Test
    void aContractCanEndWithoutTheStoreWhichDropsTheLayoutOnceItIsBack() {
        IndexScenario world = IndexScenario.approved().run(CONTRACT);
        world.clusterDown = true;
        world.settle().rules.pass(Duration.ofMinutes(1));
        assertThat(world.status(REBUILD).next()).isEqualTo("switchback contract --leave-old-store " + REBUILD);
        assertThat(world.run(new Command.LeaveOldStore(REBUILD)).status(REBUILD).phase())
                .isEqualTo(Phase.CONTRACTED);

        world.clusterDown = false;
        assertThat(world.settle().removed).hasSize(1);
    }

    @Test
    void aRollbackOvertakesACutoverToADeadLayout() {
        IndexScenario world = IndexScenario.verified().run(CUTOVER);
        world.dead.add(world.newest());
        assertThat(world.settle().status(REBUILD).phase()).isEqualTo(Phase.CUTOVER);
        assertThat(world.run(ROLLBACK).settle().status(REBUILD))
                .extracting(MigrationStatus::phase, MigrationStatus::slicesCutOver)
                .containsExactly(Phase.VERIFIED, 0);
    }

    @Test
    void aDetachSwitchesSearchesThenStopsTheWritesAndWaitsForNoDrop() {
        IndexScenario world = IndexScenario.cutOver();
        LayoutId lost = world.newest();
        world.dead.add(lost);
        assertThat(IndexScenario.attached(world.run(DETACH).settle(1, 2).orders()))
                .as("searches still use it")
                .contains(lost);
        assertThat(IndexScenario.attached(world.step(0).orders())).doesNotContain(lost);
        assertThat(world.status(REBUILD).phase()).isEqualTo(Phase.ROLLBACK);

        world.clusterDown = true;
        assertThat(world.settle().status(REBUILD).phase()).isEqualTo(Phase.DETACHED);
        assertThat(world.orders().dropped()).extracting(IndexLayout::id).containsExactly(lost);
        assertThat(List.of(CUTOVER, VERIFY, APPROVE, CONTRACT))
                .allSatisfy(step -> assertThat(world.rules.refusal(step)).containsExactly("detached"));
        assertThat(world.rules.reply(DETACH).changed()).isFalse();

        world.clusterDown = false;
        assertThat(world.run(start(REBUILD)).newest().value()).isGreaterThan(lost.value());
        assertThat(world.settle().status(REBUILD).phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void aRollbackOfAllEndsOnceTheLayoutIsDroppedOrWithoutTheStore() {
        IndexScenario world = IndexScenario.verified().run(rollback(REBUILD, true, false));
        world.clusterDown = true;
        world.settle().rules.pass(Duration.ofMinutes(1));
        assertThat(world.status(REBUILD))
                .extracting(MigrationStatus::phase, MigrationStatus::next)
                .containsExactly(Phase.ROLLBACK, "switchback rollback --all --detach " + REBUILD);
        assertThat(world.run(rollback(REBUILD, true, true)).status(REBUILD).phase())
                .isEqualTo(Phase.ROLLED_BACK);
    }

    @Test
    void withTheClusterGoneAfterCutoverARemovalAndAReleaseEndAndKeepWhatServed() {
        IndexScenario world = IndexScenario.cutOver();
        world.clusterDown = true;
        world.run(rollback(REBUILD, true, true)).settle().rules.pass(Duration.ofMinutes(1));
        assertThat(world.status(REBUILD).phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(world.orders().attached()).as("searches have not switched").hasSize(2);

        assertThat(world.run(new Command.Release(INDEX)).settle().orders().dropped())
                .isEmpty();
        assertThat(world.run(new Command.ReleaseIndex(INDEX, true)).exists()).isFalse();
    }

    @Test
    void theStepsOfAnIndexAndOfTablesLeaveEachOthersGatesOpen() {
        IndexScenario world = new IndexScenario(Scenario.approved())
                .run(start(FIRST))
                .settle()
                .run(start(REBUILD))
                .settle();
        Scenario rules = world.rules.join("router-0").confirm("router-0");
        world.run(CUTOVER).settle(0, 1, 2).run(VERIFY).settle(0, 1, 2).run(APPROVE);
        assertThat(rules.routes().epoch()).as("routers can confirm a switch").isEqualTo(world.fence.epoch());
        assertThat(rules.status().blockers())
                .as("the tables need no confirmation of it")
                .isEmpty();

        rules.confirm("router-0").pass(Scenario.WINDOW).run(Scenario.CONTRACT);
        assertThat(rules.reply(CONTRACT).changed())
                .as("nor the index of their contract")
                .isTrue();
        world.settle();
        assertThat(List.of(rules.status(), world.status(REBUILD)))
                .allMatch(status -> status.phase() == Phase.CONTRACTED);
    }
}
