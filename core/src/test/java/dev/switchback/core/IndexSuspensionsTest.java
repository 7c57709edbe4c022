package dev.switchback.core;

import static dev.switchback.core.IndexScenario.APPROVE;
import static dev.switchback.core.IndexScenario.CONTRACT;
import static dev.switchback.core.IndexScenario.CUTOVER;
import static dev.switchback.core.IndexScenario.DETACH;
import static dev.switchback.core.IndexScenario.INDEX;
import static dev.switchback.core.IndexScenario.REBUILD;
import static dev.switchback.core.IndexScenario.ROLLBACK;
import static dev.switchback.core.IndexScenario.VERIFY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Views;
import dev.switchback.core.status.Details;
import dev.switchback.core.status.Troubles;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexSuspensionsTest {
    @Test
    void anOnlyLayoutIsSuspendedUnderANewEpochAndComesBackVerifiedWithNoFenceMoved() {
        IndexScenario world = IndexScenario.serving();
        var tables = Views.orders(world.rules.state).datasets();
        Epoch ofOrders = world.orders().epoch();
        Epoch before = world.status(INDEX).epoch();

        lose(world, world.newest());
        MigrationStatus status = world.status(INDEX);
        assertThat(status.epoch()).isEqualTo(before.next());
        assertThat(codes(status.blockers())).containsExactly("suspended");
        assertThat(status.notes().getFirst()).contains("suspended", "one copy");
        assertThat(status.index().layouts().getFirst().suspended()).isTrue();
        assertThat(codes(Troubles.of(world.rules.state, world.rules.progress(), _ -> false)))
                .contains("suspended");

        mend(world);
        assertThat(world.rules.actions()).endsWith("suspend", "attach", "verified");
        assertThat(world.status(INDEX).blockers()).isEmpty();
        assertThat(Views.orders(world.rules.state).datasets()).isEqualTo(tables);
        assertThat(world.orders().epoch()).isEqualTo(ofOrders);
    }

    @Test
    void anIndexWithNoRebuildIsShownWhileItIsVerifiedAfterItsReturn() {
        IndexScenario world = IndexScenario.serving();
        lose(world, world.newest());
        mend(world.run(new Command.Pause(INDEX)));

        MigrationDetail detail =
                new Details(world.rules.state, world.rules.progress(), world.rules.now).of(world.status(INDEX));
        assertThat(detail.shards()).hasSize(3);
    }

    @Test
    void itStaysSuspendedWhileOneShardIsAway() {
        IndexScenario world = IndexScenario.serving();
        lose(world, world.newest());
        world.dead.clear();

        assertThat(world.settle(0, 1).orders().suspends(world.newest())).isTrue();
        assertThat(world.settle().orders().suspends(world.newest())).isFalse();
    }

    @Test
    void noGateOpensUntilItHasCaughtUpAndPassedAnotherVerification() {
        IndexScenario world = IndexScenario.verified();
        lose(world, world.newest());
        assertThat(refusal(world, CUTOVER)).containsExactly("suspended");

        mend(world.run(new Command.Pause(REBUILD)));
        assertThat(world.rules.actions()).endsWith("attach");
        assertThat(refusal(world, CUTOVER)).containsExactly("not_verified");

        world.run(new Command.Resume(REBUILD)).settle().run(CUTOVER);
    }

    @Test
    void aSuspensionVoidsAnApproval() {
        IndexScenario world = IndexScenario.approved();
        lose(world, world.newest());
        assertThat(refusal(world, CONTRACT)).containsExactly("suspended");

        mend(world);
        assertThat(refusal(world, CONTRACT)).containsExactly("not_approved");
        world.run(APPROVE).run(CONTRACT);
    }

    @Test
    void searchesRollBackOffASuspendedLayout() {
        IndexScenario world = IndexScenario.cutOver();
        lose(world, world.newest());

        assertThat(world.run(ROLLBACK).status(REBUILD).busy()).isTrue();
        assertThat(world.settle().fence.authority()).isEqualTo(oldest(world));
        assertThat(world.status(REBUILD).busy()).isFalse();
    }

    @Test
    void theOnlyLayoutThatAnswersIsNotGivenUpButCanReplaceASuspendedOne() {
        IndexScenario world = IndexScenario.serving();
        lose(world, world.newest());
        world.run(IndexScenario.start(REBUILD)).settle().run(CUTOVER).settle();

        for (Command back : List.of(DETACH, IndexScenario.rollback(REBUILD, true, false))) {
            assertThat(refusal(world, back)).containsExactly("suspended");
        }
        world.run(VERIFY).settle().run(APPROVE).rules.pass(Scenario.WINDOW);
        assertThat(world.run(CONTRACT).settle().orders().suspensions()).isEmpty();
    }

    @Test
    void aRollbackToASuspendedLayoutWaitsForItAndACutoverCallsThatOff() {
        IndexScenario world = IndexScenario.cutOver();
        lose(world, oldest(world));

        assertThat(world.run(ROLLBACK).settle().fence.authority()).isEqualTo(world.newest());
        assertThat(codes(world.status(REBUILD).blockers())).contains("suspended");
        for (Command givingUp : List.of(DETACH, IndexScenario.rollback(REBUILD, true, false))) {
            assertThat(refusal(world, givingUp)).containsExactly("suspended");
        }
        assertThat(world.run(CUTOVER).settle().status(REBUILD).busy()).isFalse();

        mend(world.run(ROLLBACK));
        assertThat(world.fence.authority()).isEqualTo(oldest(world));
    }

    @Test
    void soDoesOneAfterTheAgentHasForgottenWhichLayoutServes() {
        IndexScenario world = IndexScenario.cutOver();
        lose(world, oldest(world));
        world.run(ROLLBACK).settle().fence = null;

        assertThat(world.settle().run(CUTOVER).settle().status(REBUILD).busy()).isFalse();
        assertThat(world.fence.authority()).isEqualTo(world.newest());
    }

    @Test
    void aClusterThatHasGoneCanStillBeGivenUp() {
        IndexScenario world = IndexScenario.cutOver();
        world.clusterDown = true;
        world.outageLasts = true;
        world.settle().run(IndexScenario.rollback(REBUILD, true, true)).settle();
        assertThat(world.orders().suspensions()).hasSize(2);

        world.rules.pass(Duration.ofMinutes(1));
        assertThat(world.status(REBUILD).busy()).isFalse();
        assertThat(world.run(new Command.ReleaseIndex(INDEX, true)).settle().exists())
                .isFalse();
    }

    @Test
    void aCutoverThatASuspensionOvertakesWaitsForTheLayout() {
        IndexScenario world = IndexScenario.verified().run(CUTOVER);
        lose(world, world.newest());
        world.dead.clear();
        assertThat(world.settle(0, 1).fence.authority()).isEqualTo(oldest(world));

        assertThat(world.settle().fence.authority()).isEqualTo(world.newest());
    }

    @Test
    void aPlanThatForbidsItKeepsBothLayoutsAttachedAlsoAfterItsContract() {
        IndexPlan plan = new IndexPlan(
                REBUILD,
                Scenario.DATASET,
                Scenario.WINDOW,
                INDEX,
                INDEX,
                "search",
                null,
                "{}",
                "{}",
                "SELECT 1",
                WhenDown.WAIT,
                Acknowledge.INDEXED);
        IndexScenario world =
                IndexScenario.serving().run(IndexScenario.start(plan)).settle();
        lose(world, oldest(world));
        lose(world, world.newest());

        mend(world);
        world.run(CUTOVER).settle().run(VERIFY).settle().run(APPROVE).rules.pass(Scenario.WINDOW);
        lose(world.run(CONTRACT).settle(), world.newest());
        assertThat(world.rules.actions()).doesNotContain("suspend");

        world.run(new Command.DefineStore(new StoreSpec("other", List.of("postgresql://d/db"))));
        assertThat(world.rules.refusal(Scenario.start("move", "other", Scenario.WINDOW)))
                .as("in a move no write would wait")
                .containsExactly("dataset_indexed");
    }

    private static void lose(IndexScenario world, LayoutId layout) {
        world.dead.add(layout);
        world.outageLasts = true;
        world.settle();
    }

    private static void mend(IndexScenario world) {
        world.dead.clear();
        world.settle();
    }

    private static List<String> refusal(IndexScenario world, Command command) {
        return codes(world.rules.problem(command).blockers());
    }

    private static LayoutId oldest(IndexScenario world) {
        return IndexScenario.attached(world.orders()).getFirst();
    }

    private static List<String> codes(List<Blocker> blockers) {
        return blockers.stream().map(Blocker::code).toList();
    }
}
