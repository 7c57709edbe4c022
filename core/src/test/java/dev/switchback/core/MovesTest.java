package dev.switchback.core;

import static dev.switchback.core.MoveScenario.ABANDON;
import static dev.switchback.core.MoveScenario.CONTRACT;
import static dev.switchback.core.MoveScenario.CUTOVER;
import static dev.switchback.core.MoveScenario.DETACH;
import static dev.switchback.core.MoveScenario.LEAVE;
import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.MoveScenario.REMOVE;
import static dev.switchback.core.MoveScenario.ROLLBACK;
import static dev.switchback.core.MoveScenario.START;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.migration.Detaches;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MovesTest {
    @Test
    void aStartSplitsTheShardsIntoLinksWhichAReadmitAttaches() {
        MoveScenario move = MoveScenario.adopted();
        move.rules.input(new Input.EnrolAgent("far", "http://far", List.of()));
        move.rules.input(new Input.EnrolAgent("near", "http://near", List.of("leave-0")));
        DatasetRoutes before = move.rules.routes();
        List<ShardReport> earlierShape = move.lookAtAll();

        Epoch started = move.rules.reply(START).epoch();
        earlierShape.forEach(move.rules::deliver);

        DatasetRoutes routes = move.rules.routes();
        assertThat(routes.shapedAt())
                .isEqualTo(started)
                .isEqualTo(move.rules.orders().shapedAt());
        assertThat(routes.slicing().target().shards()).isEqualTo(2);
        assertThat(routes.layouts()).extracting(DatasetRoutes.LayoutName::store).containsExactly("main", "leave");
        assertThat(routes.shards())
                .hasSize(6)
                .allMatch(
                        link -> link.routes().equals(before.shards().getFirst().routes()));
        assertThat(move.rules.state.dataset(Scenario.DATASET).shards())
                .allMatch(link -> link.seen().facts() == null);
        assertThat(move.rules.statuses().cluster(null).agents().getLast().shards())
                .contains("main-0→leave-0", "main-1→leave-0", "main-2→leave-0");
        assertThat(move.status().phase()).isEqualTo(Phase.EXPAND);

        assertThat(move.stepAll().rules.orders().shards()).allMatch(ShardOrders::readmit);
        assertThat(move.rules.orders().shards().getLast().boot()).isEqualTo("c.0/y.0");
        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
        assertThat(move.rules.actions()).contains("attach").doesNotContain("readmit");
    }

    @Test
    void aMoveWhoseDesignRulesOutACanaryIsCutOverWhole() {
        MoveScenario move = MoveScenario.adopted();
        move.rules.noCanary = Blocker.of("no_canary", "a trigger uses other records", "");
        move.run(START).settle();

        assertThat(move.rules.refusal(new Command.Cutover(MOVE, 50))).containsExactly("no_canary");
        assertThat(move.rules.reply(CUTOVER).changed()).isTrue();
    }

    @Test
    void cutoverHeedsWhatStandsAgainstItAloneAndApproveNamesTheKeysThatEnd() {
        MoveScenario move = MoveScenario.verified();
        ModelLink link = move.links().getFirst();
        link.endingKeys = List.of("housed on public.staff", "unique rule by_mail on public.staff");
        link.cutoverBlockers = List.of(Blocker.of("history_behind", "a script is missing", ""));
        assertThat(move.settle().rules.refusal(CUTOVER)).containsExactly("history_behind");

        link.cutoverBlockers = List.of();
        move.settle().run(CUTOVER).settle().run(new Command.Verify(MOVE)).settle();
        assertThat(move.rules.reply(new Command.Approve(MOVE)).message())
                .endsWith(
                        "foreign keys: housed on public.staff. Contract will end these unique rules: by_mail on public.staff");
    }

    @Test
    void aStartIsRefusedForAStoreOrAPlanThatWillNotDo() {
        MoveScenario move = MoveScenario.adopted();
        Scenario rules = move.rules;
        Function<Plan, List<String>> refusal =
                plan -> rules.refusal(new Command.Start(plan, Throttle.DEFAULT, false, null));
        Placement hash = new Placement("id", Placement.Rule.HASH, List.of());
        StoreSpec wide = new StoreSpec(
                "wide",
                IntStream.range(0, 342)
                        .mapToObj(host -> "postgresql://h" + host)
                        .toList());

        assertThat(refusal.apply(MoveScenario.plan(MOVE, "leave", null, null))).containsExactly("no_such_store");
        assertThat(refusal.apply(MoveScenario.plan(MOVE, "main", hash, null))).containsExactly("not_a_move");
        assertThat(refusal.apply(MoveScenario.plan(MOVE, "main", null, Duration.ofSeconds(1))))
                .containsExactly("not_a_move");
        assertThat(rules.problem(MoveScenario.start(MOVE, LEAVE, Duration.ZERO)).code())
                .isEqualTo("bad_value");
        assertThat(rules.refusal(MoveScenario.start(
                        MOVE, new StoreSpec("leave", Scenario.STORE.shards().subList(1, 2)), null)))
                .containsExactly("shard_shared");
        assertThat(rules.state.stores()).containsOnlyKeys("main");
        // By one rule, 3 and 342 shards pair up in 342 links; by two, in 1,026.
        rules.run(new Command.DefineStore(wide));
        assertThat(refusal.apply(MoveScenario.plan(MOVE, "wide", hash, null))).containsExactly("too_many_links");
        assertThat(rules.input(new Input.Preview(MoveScenario.plan(MOVE, "wide", null, null), null)))
                .isInstanceOf(Outcome.InspectPlan.class);

        move.restart(move.main.getFirst()).report();
        assertThat(rules.refusal(START)).containsExactly("intent_unreported");
    }

    @Test
    void tablesInTheNewStoreBelongToOneDataset() {
        Command adoptThere = new Command.Adopt(
                new DatasetSpec(
                        "staff",
                        "leave",
                        List.of(new TableSpec("People", List.of("id"), TableSpec.Source.COLUMNS, null)),
                        null),
                LEAVE);

        assertThat(MoveScenario.adopted().run(adoptThere).rules.refusal(START)).containsExactly("table_taken");
        MoveScenario move = MoveScenario.verified();
        assertThat(move.rules.refusal(adoptThere)).containsExactly("table_taken");
        assertThat(move.run(REMOVE).stepAll().rules.refusal(adoptThere)).containsExactly("table_taken");
        assertThat(move.settle().rules.reply(adoptThere).changed()).isTrue();
    }

    @Test
    void aRollbackIsAHandoffWhereTheCutoverIsReportedAndAReadmitElsewhere() {
        MoveScenario move = MoveScenario.verified(MoveScenario.SAME_SIZE)
                .run(new Command.Cutover(MOVE, 50))
                .stepAll();
        move.step(move.rules.orders(), 0);

        Epoch epoch = move.report().rules.reply(ROLLBACK).epoch();

        List<ShardOrders> links = move.rules.orders().shards();
        Route back = new Route(epoch, move.rules.orders().layout().id());
        assertThat(links.get(0).readmit()).isFalse();
        assertThat(links.get(0).routes()).filteredOn(back::equals).hasSize(8);
        assertThat(links.get(1).readmit()).isTrue();
        assertThat(links.get(1).boot()).isEqualTo("b.0/y.0");
        assertThat(links.get(1).routes()).containsOnly(back);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void theNewStoreMayDeclineInAReadmit() {
        MoveScenario move = MoveScenario.cutOver();
        move.links().getFirst().faults = List.of(ModelShard.MISFIT);

        MigrationStatus status = move.restart(move.leave.getFirst()).settle().status();

        assertThat(status.phase()).isEqualTo(Phase.CANARY);
        assertThat(status.slicesCutOver()).isEqualTo(80);
        assertThat(status.busy()).isFalse();
        assertThat(codes(status.blockers())).containsExactly("misfits", "cutover_declined");
    }

    @Test
    void unwrappedWritersAreListedAndRefuseOnlyCutover() {
        MoveScenario move = MoveScenario.verified();
        move.links().get(2).writers = List.of("payroll (psql)");

        MigrationStatus status = move.report().status();

        assertThat(status.phase()).isEqualTo(Phase.VERIFIED);
        assertThat(status.unwrappedWriters()).containsExactly("payroll (psql)");
        assertThat(status.notes()).singleElement().asString().contains("acknowledged before store leave has the write");
        assertThat(move.rules.refusal(CUTOVER)).containsExactly("unwrapped_writers");
        move.links().get(2).writers = List.of();
        assertThat(move.report().rules.reply(CUTOVER).changed()).isTrue();
    }

    @Test
    void contractIsRefusedWhileTheNewStoreIsOutOfReach() {
        MoveScenario move = MoveScenario.cutOver().approve(MOVE);

        assertThat(move.kill(move.leave.getLast()).report().rules.refusal(CONTRACT))
                .containsExactly("mirror_unavailable");
        assertThat(move.restart(move.leave.getLast())
                        .settle()
                        .rules
                        .reply(CONTRACT)
                        .changed())
                .isTrue();
    }

    @Test
    void contractLeavesAnOrdinaryDatasetInTheNewStoreWhichCanMoveBack() {
        MoveScenario move = MoveScenario.cutOver().approve(MOVE);
        Epoch contract = move.rules.reply(CONTRACT).epoch();
        List<ShardReport> ofLinks = move.stepAll().lookAtAll();
        move.stepAll();
        ofLinks.forEach(move.rules::deliver);

        DatasetOrders orders = move.rules.orders();
        assertThat(orders.migration()).isNull();
        assertThat(orders.store()).isEqualTo(LEAVE);
        assertThat(orders.shapedAt()).isEqualTo(contract.next());
        assertThat(orders.leftovers().store()).isEqualTo(Scenario.STORE);
        assertThat(orders.leftovers().contracted()).isTrue();
        assertThat(move.rules.routes().shards())
                .hasSize(2)
                .flatExtracting(DatasetRoutes.ShardRoutes::routes)
                .containsOnly(new Route(contract, orders.layout().id()));
        assertThat(move.stepAll().status().phase()).isEqualTo(Phase.CONTRACT);
        assertThat(move.rules.refusal(Scenario.RELEASE)).containsExactly("migration_running");
        assertThat(move.rules.refusal(ABANDON)).containsExactly("contracted");

        assertThat(move.stepAll().status().phase()).isEqualTo(Phase.CONTRACTED);
        assertThat(move.rules.orders().leftovers()).isNull();
        assertThat(move.rules.reply(START).changed()).isFalse();
        assertThat(move.rules.reply(Scenario.ADOPT).message()).endsWith("has moved to store leave");

        move.run(MoveScenario.start("back", Scenario.STORE, null)).settle();
        move.run(new Command.Cutover("back", 100))
                .settle()
                .approve("back")
                .run(new Command.Contract("back"))
                .settle();
        assertThat(move.rules.statuses().migration("back").phase()).isEqualTo(Phase.CONTRACTED);
        assertThat(move.rules.orders().store()).isEqualTo(Scenario.STORE);
        assertThat(move.rules.reply(Scenario.RELEASE).changed()).isTrue();
    }

    @Test
    void aRollbackOfAllDrainsDetachesAndThenClearsTheNewStore() {
        MoveScenario move = MoveScenario.cutOver().run(REMOVE);
        assertThat(move.rules.orders().migration().stage()).isEqualTo(MigrationOrders.Stage.DETACHED);
        assertThat(move.rules.orders().migration().move().drainFirst()).isTrue();
        assertThat(move.rules.refusal(START)).containsExactly("rolling_back");

        assertThat(move.stepAll().rules.orders().leftovers().store()).isEqualTo(LEAVE);
        assertThat(move.rules.orders().shards()).hasSize(3);
        assertThat(move.status().phase()).isEqualTo(Phase.ROLLBACK);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(move.run(START).settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void anOldShardsLinksAreAttachedOnlyOnceAllAreBuilt() {
        MoveScenario move = MoveScenario.adopted().run(START);

        move.kill(move.leave.getLast()).settle();
        assertThat(move.rules.orders().shards()).noneMatch(ShardOrders::readmit);

        assertThat(move.restart(move.leave.getLast()).settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void aContractThatStillWaitsCanGoOnWithoutOldServersThatAreGone() {
        MoveScenario move = MoveScenario.cutOver().approve(MOVE);
        Command leave = new Command.LeaveOldStore(MOVE);
        List<Integer> links =
                IntStream.range(0, move.rules.orders().shards().size()).boxed().toList();
        assertThat(whileAway(move, leave, links)).as("before contract").isInstanceOf(Outcome.Refused.class);
        move.run(CONTRACT);
        move.main.forEach(move::kill);
        assertThat(whileAway(move, leave, links.subList(1, links.size()))).isInstanceOf(Outcome.Refused.class);

        assertThat(whileAway(move, leave, links)).isInstanceOf(Outcome.Accepted.class);

        assertThat(move.settle().status().phase()).isEqualTo(Phase.CONTRACTED);
    }

    @Test
    void alsoWhereARestartedNewServerKeepsItsOtherLinksClosedForThem() {
        MoveScenario move = MoveScenario.cutOver().approve(MOVE).run(CONTRACT);
        Command leave = new Command.LeaveOldStore(MOVE);
        move.kill(move.main.getFirst());
        move.leave.forEach(move::restart);
        move.report();
        assertThat(whileAway(move, leave, List.of(0, 1))).as("unreconciled").isInstanceOf(Outcome.Refused.class);

        move.links().forEach(link -> link.reconciled = true);
        move.stepAll().report();
        assertThat(move.links()).noneMatch(link -> link.alone);

        assertThat(whileAway(move, leave, List.of(0, 1))).isInstanceOf(Outcome.Accepted.class);
    }

    private static Outcome whileAway(MoveScenario move, Command command, List<Integer> links) {
        Input.Operate operate = new Input.Operate(move.rules.request(command), null);
        return move.rules.input(
                Detaches.needsOldServers(move.rules.state.dataset(Scenario.DATASET), command)
                        ? new Input.OperateUnseen(operate, links)
                        : operate);
    }

    @Test
    void anOperatorCanGiveUpOnClearingAStoreThatIsGone() {
        MoveScenario back = MoveScenario.cutOver();
        back.kill(back.leave.getFirst())
                .run(DETACH)
                .settle()
                .run(REMOVE)
                .settle()
                .hear(Duration.ofMinutes(1));
        assertThat(back.status().busy()).isFalse();
        assertThat(back.status().next()).isEqualTo("switchback rollback --all --detach move");
        assertThat(back.run(ABANDON).status().phase()).isEqualTo(Phase.ROLLED_BACK);

        MoveScenario on = MoveScenario.cutOver().approve(MOVE);
        assertThat(on.rules.refusal(new Command.LeaveOldStore(MOVE))).containsExactly("not_clearing");
        on.run(CONTRACT).stepAll().stepAll().kill(on.main.getFirst()).settle().hear(Duration.ofMinutes(1));
        assertThat(on.status().next()).isEqualTo("switchback contract --leave-old-store move");
        assertThat(on.run(new Command.LeaveOldStore(MOVE)).status().phase()).isEqualTo(Phase.CONTRACTED);
    }
}
