package dev.switchback.core;

import static dev.switchback.core.IndexScenario.FIRST;
import static dev.switchback.core.IndexScenario.INDEX;
import static dev.switchback.core.IndexScenario.REBUILD;
import static dev.switchback.core.IndexScenario.plan;
import static dev.switchback.core.IndexScenario.rollback;
import static dev.switchback.core.IndexScenario.start;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An index's first layout, its names, its reports and its release. */
class IndexesTest {
    private static final Command RELEASE = new Command.Release(INDEX);

    @Test
    void aFirstLayoutRaisesEverySliceAndServesByItselfOnceVerified() {
        IndexScenario world = IndexScenario.none().run(start(FIRST));
        Epoch added = new Epoch(world.newest().value());
        assertThat(world.rules.orders().shards())
                .flatMap(ShardOrders::routes)
                .allMatch(route -> route.epoch().equals(added));
        assertThat(world.status(FIRST).phase()).isEqualTo(Phase.EXPAND);

        world.settle(0, 1, 2);
        assertThat(world.orders().serving())
                .as("the tables' fences have not risen")
                .isNull();

        world.settle();
        assertThat(world.fence.authority()).isEqualTo(world.newest());
        assertThat(world.status(FIRST))
                .extracting(MigrationStatus::phase, MigrationStatus::busy)
                .containsExactly(Phase.CONTRACTED, false);
        assertThat(world.status(INDEX).phase()).isEqualTo(Phase.SERVING);
        assertThat(world.status(INDEX).notes()).singleElement().asString().contains("has queued it");
        assertThat(world.rules.reply(start(FIRST)).changed()).isFalse();
    }

    @Test
    void aFaultStopsAFirstLayoutUntilItClears() {
        IndexScenario world = IndexScenario.none().run(start(FIRST)).step(1);
        world.feeds.get(1).setFaults(world.newest(), ModelShard.MISFIT);
        MigrationStatus stopped = world.settle().status(FIRST);
        assertThat(stopped)
                .extracting(MigrationStatus::phase, MigrationStatus::busy, MigrationStatus::next)
                .containsExactly(Phase.VERIFY, false, "switchback repair " + FIRST);
        assertThat(stopped.blockers()).flatMap(Blocker::keys).containsExactly("42");
        assertThat(world.rules.refusal(new Command.Cutover(FIRST, 100))).containsExactly("first_layout");
        assertThat(world.orders().serving()).isNull();

        world.feeds.get(1).setFaults(world.newest());
        assertThat(world.settle().status(FIRST).phase()).isEqualTo(Phase.CONTRACTED);
    }

    @Test
    void aRollbackNamesWhatTheOldLayoutCannotHoldAndGoesAhead() {
        IndexScenario world = IndexScenario.cutOver();
        world.feeds.get(1).setFaults(IndexScenario.attached(world.orders()).getFirst(), ModelShard.MISFIT);

        assertThat(world.settle().status(REBUILD).notes()).anyMatch(note -> note.contains("corrected: 42"));
        assertThat(world.rules.reply(IndexScenario.ROLLBACK).message()).contains("rolling back", "corrected: 42");
    }

    @Test
    void removingAFirstLayoutRemovesTheIndexAndDropsNothingAdopted() {
        IndexScenario world = IndexScenario.none()
                .run(start(plan(FIRST, INDEX, INDEX, "legacy")))
                .settle(1, 2);
        world.run(rollback(FIRST, true, false)).settle(1, 2).step(0);
        assertThat(world.orders().dropped()).isEmpty();
        assertThat(world.orders().kept()).extracting(IndexLayout::concreteIndex).containsExactly("legacy");
        assertThat(world.status(FIRST).phase()).isEqualTo(Phase.ROLLBACK);

        assertThat(world.settle().status(FIRST).phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(world.exists()).isFalse();
    }

    @Test
    void aDetachRemovesAFirstLayoutWithoutTheStore() {
        IndexScenario world = IndexScenario.none().run(start(FIRST));
        world.clusterDown = true;
        assertThat(world.settle().run(rollback(FIRST, false, true)).settle().exists())
                .isFalse();
    }

    @Test
    void theIndexsNameVerifiesAndRepairsEachCopiedLayout() {
        IndexScenario world = IndexScenario.serving().run(start(REBUILD)).run(new Command.Verify(INDEX));
        assertThat(world.orders().attached())
                .extracting(IndexOrders.Attached::verifyRound)
                .containsExactly(2L, 1L);
        assertThat(world.status(INDEX).phase()).isEqualTo(Phase.VERIFY);

        world.settle().feeds.get(2).setFaults(world.fence.authority(), Blocker.of("differences", "1 differs", ""));
        assertThat(world.settle().status(INDEX).blockers())
                .singleElement()
                .asString()
                .contains("layout " + FIRST, "main-2");
        assertThat(world.status(REBUILD).blockers())
                .as("a fault of the old layout is no reason to keep it")
                .isEmpty();

        world.run(new Command.Repair(INDEX, MigrationOrders.RepairSource.AUTHORITY));
        assertThat(world.orders().attached())
                .extracting(IndexOrders.Attached::verifyRound)
                .containsExactly(3L, 2L);
        assertThat(world.settle().status(INDEX).blockers()).isEmpty();
        assertThat(world.rules.refusal(new Command.Cutover(INDEX, 100))).containsExactly("not_a_migration");
    }

    @Test
    void aReleaseKeepsTheServingLayoutAndFreesTheNames() {
        IndexScenario world = IndexScenario.serving().run(RELEASE);
        assertThat(Views.routing(world.rules.state).indexes()).isEmpty();
        assertThat(world.settle(0, 1).orders().kept())
                .as("a shard still writes it")
                .isEmpty();
        assertThat(world.rules.refusal(start(REBUILD))).containsExactly("index_releasing");
        assertThat(world.step(2).orders().kept()).extracting(IndexLayout::name).containsExactly(FIRST);

        assertThat(world.settle().exists()).isFalse();
        assertThat(world.rules.reply(RELEASE).changed()).isFalse();
        assertThat(world.rules
                        .reply(Scenario.start(FIRST, "main", Scenario.WINDOW))
                        .changed())
                .isTrue();
    }

    @Test
    void aReleaseFreesWritesAtOnceAndCanEndWithoutTheStore() {
        IndexScenario world = IndexScenario.serving();
        world.clusterDown = true;
        world.run(RELEASE).settle().rules.pass(Duration.ofMinutes(1));
        assertThat(world.feeds).allMatch(feed -> feed.layouts.isEmpty());
        MigrationStatus stalled = world.status(INDEX);
        assertThat(stalled.busy()).isFalse();
        assertThat(codes(stalled.blockers())).containsExactly("mirror_unavailable");
        assertThat(stalled.next()).isEqualTo("switchback release --index --detach " + INDEX);

        assertThat(world.run(new Command.ReleaseIndex(INDEX, true)).exists()).isFalse();
    }

    @Test
    void anIndexRulesOutItsDatasetsReleaseAndItsBuildAndAMoveRuleEachOtherOut() {
        Command other = new Command.DefineStore(new StoreSpec("other", List.of("postgresql://d/db")));
        Command move = Scenario.start("move", "other", Scenario.WINDOW);
        Scenario indexed = IndexScenario.serving().rules.run(other);
        assertThat(Scenario.adopted().run(other).run(start(FIRST)).refusal(move))
                .containsExactly("migration_running");
        assertThat(indexed.refusal(Scenario.RELEASE)).containsExactly("dataset_indexed");
        assertThat(Scenario.adopted().run(other).run(move).refusal(start(FIRST)))
                .containsExactly("dataset_moving");
    }

    @Test
    void anIndexMayHaveItsDatasetsNameAndARepeatedReleaseSparesTheDataset() {
        Scenario rules = Scenario.adopted().run(start(plan(FIRST, Scenario.DATASET, "people", null)));
        assertThat(rules.problem(Scenario.RELEASE).blockers())
                .singleElement()
                .asString()
                .contains("release --index people");

        IndexScenario world = new IndexScenario(rules.run(rollback(FIRST, true, true)));
        world.step(0).step(1).step(2);
        assertThat(rules.state.search().indexes()).isEmpty();
        assertThat(rules.reply(new Command.ReleaseIndex(Scenario.DATASET, false))
                        .changed())
                .isFalse();
        assertThat(rules.orders().stage()).isEqualTo(DatasetOrders.Stage.ACTIVE);
    }

    @Test
    void migrationsAndIndexesShareOneSpaceOfNames() {
        Scenario rules = IndexScenario.serving().rules.run(Scenario.START);
        assertThat(List.of(
                        start(Scenario.SPLIT),
                        start(plan("new", Scenario.SPLIT, "x", null)),
                        start(plan(INDEX, "second", "x", null)),
                        start(plan("new", FIRST, "x", null)),
                        Scenario.start(FIRST, "main", Scenario.WINDOW),
                        Scenario.start(INDEX, "main", Scenario.WINDOW)))
                .allSatisfy(start -> assertThat(rules.refusal(start)).containsExactly("name_taken"));
        assertThat(rules.refusal(start(plan(FIRST, "second", "x", null)))).containsExactly("plan_differs");
    }

    @Test
    void aPlanMayNotChangeTheAliasNorTakeWhatAnotherIndexHas() {
        IndexScenario world = IndexScenario.serving();
        Scenario rules = world.rules;
        assertThat(rules.refusal(start(plan(REBUILD, INDEX, "renamed", "legacy"))))
                .containsExactly("index_differs", "index_exists");
        assertThat(rules.refusal(start(plan("new", "second", INDEX, null)))).containsExactly("index_taken");
        assertThat(rules.refusal(start(plan("new", "second", "x", INDEX + "-" + world.newest()))))
                .containsExactly("index_taken");
        assertThat(List.of(
                        plan("new", "Upper", "x", null),
                        plan("new", "second", "a,b", null),
                        plan("new", "second", "x", "logs-*")))
                .allSatisfy(
                        plan -> assertThat(rules.problem(start(plan)).code()).isEqualTo("bad_name"));
        assertThat(rules.run(start(REBUILD)).refusal(start("third"))).containsExactly("migration_running");
        assertThat(rules.refusal(RELEASE)).containsExactly("migration_running");
    }

    @Test
    void aSearchStoresUrlsCanChangeAndHoldNoPassword() {
        IndexScenario world = IndexScenario.serving();
        SearchStoreSpec moved = new SearchStoreSpec("search", List.of("https://ann@elsewhere:9200"));
        long revision = Views.orders(world.rules.state).revision();
        assertThat(world.run(new Command.DefineSearchStore(moved)).orders().store())
                .isEqualTo(moved);
        assertThat(Views.orders(world.rules.state).revision()).isGreaterThan(revision);

        Problem refused = world.rules.problem(
                new Command.DefineSearchStore(new SearchStoreSpec("x", List.of("https://ann:s3cret@h:9200"))));
        assertThat(refused.code()).isEqualTo("bad_store");
        assertThat(Json.text(world.rules.state)).doesNotContain("s3cret");
        assertThat(world.rules.refusal(new Command.DefineSearchStore(new SearchStoreSpec("main", moved.urls()))))
                .containsExactly("store_differs");
    }

    @Test
    void aLateOrRepeatedLookChangesNothing() {
        IndexScenario world = IndexScenario.serving();
        IndexReport underOldOrders = world.look(1, world.orders());
        IndexReport beforeTheCopy = world.run(start(REBUILD)).look(1, world.orders());
        State verified = world.settle().rules.state;

        world.deliver(underOldOrders).deliver(beforeTheCopy).deliver(world.look(1, world.orders()));
        assertThat(world.rules.state).isSameAs(verified);
    }

    @Test
    void aRestoredShardClosesTheGatesUntilItHasCaughtUpWhateverCameFromItsEarlierRun() {
        IndexScenario world = IndexScenario.verified();
        IndexReport ofTheEarlierRun = world.look(1, world.orders());
        world.feeds.get(1).restore();
        world.rules.settle();
        world.settle(0, 2).deliver(world.look(1, world.orders())).deliver(ofTheEarlierRun);
        assertThat(world.rules.refusal(IndexScenario.CUTOVER)).containsExactly("intent_unreported", "not_copied");

        assertThat(world.settle().status(REBUILD).phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void routersGetTheAgentsOfShardZero() {
        IndexScenario world = IndexScenario.serving();
        world.rules.input(new Input.EnrolAgent("a", "http://a", List.of()));
        world.rules.input(new Input.EnrolAgent("b", "http://b", List.of("main-0")));
        assertThat(Views.routing(world.rules.state).indexes())
                .containsEntry(INDEX, new IndexRoutes(List.of("http://b", "http://a"), Scenario.DATASET));
    }

    @Test
    void statusAddsUpTheFiguresOfThisLayoutAlone() {
        IndexScenario world = IndexScenario.serving();
        Epoch earlier = world.orders().epoch();
        Epoch current = world.run(start(REBUILD)).orders().epoch();
        ShardProgress figures = new ShardProgress(1000, 400, 0, 100, 0, "p99 24 ms", null);
        for (int shard = 0; shard < 3; shard++) {
            world.rules.heardOfIndex.put(
                    shard,
                    new Progress.Heard(
                            shard == 0 ? earlier : current, figures, true, Progress.Reach.ALL, Duration.ZERO));
        }
        MigrationStatus status = world.status(REBUILD);
        assertThat(status)
                .extracting(
                        MigrationStatus::copiedRecords,
                        MigrationStatus::recordsPerSecond,
                        MigrationStatus::etaSeconds,
                        MigrationStatus::busy)
                .containsExactly(800L, 200L, 6L, true);
        assertThat(status.waiting()).singleElement().asString().contains("p99 24 ms");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDatasetCanMoveWhileItsIndexIsRebuilt() {
        Scenario rules = IndexScenario.verified()
                .rules
                .run(new Command.DefineStore(new StoreSpec("other", List.of("postgresql://d/db"))));

        assertThat(rules.send(rules.request(Scenario.start("move", "other", Scenario.WINDOW))))
                .isInstanceOf(Outcome.Accepted.class);
    }
}
