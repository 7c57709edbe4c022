package dev.switchback.core;

import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.RELEASE;
import static dev.switchback.core.Scenario.REPAIR;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static dev.switchback.core.Scenario.codes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportsTest {
    @Test
    void aLookThatChangesNothingDoesNotEnterTheLog() {
        Scenario scenario = Scenario.verified();
        State before = scenario.state;

        assertThat(scenario.settle().state).isSameAs(before);
    }

    @Test
    void aLateLookDoesNotHideAFault() {
        Scenario scenario = Scenario.verified();
        ShardReport clean = scenario.look(0);
        scenario.shards.get(0).faults = List.of(ModelShard.MISFIT);

        assertThat(scenario.report(0).deliver(clean).refusal(CUTOVER)).containsExactly("misfits");
    }

    @Test
    void aLateLookAtAnEarlierBootStartsNoReadmit() {
        Scenario scenario = Scenario.adopted();
        ModelShard shard = scenario.shards.get(0);
        ShardReport firstBoot = scenario.look(0);
        shard.restart();
        ShardReport secondBoot = scenario.look(0);
        shard.restart();
        State readmitted = scenario.settle().state;

        assertThat(scenario.orders().shards().getFirst().boot()).isEqualTo("boot-2");
        assertThat(scenario.deliver(secondBoot).deliver(firstBoot).state).isSameAs(readmitted);
    }

    @Test
    void aRestoredStoreTakesNoRouteBack() {
        Scenario scenario = Scenario.verified();
        ModelShard shard = scenario.shards.get(0);
        Epoch oldEpoch = shard.epoch;
        List<Route> oldRoutes = shard.routes;
        DatasetRoutes cutOver = scenario.run(CUTOVER).settle().routes();
        shard.epoch = oldEpoch;
        shard.routes = oldRoutes;
        shard.restart();

        assertThat(scenario.report(0).routes()).isEqualTo(cutOver);
        assertThat(scenario.settle().routes().shards().getFirst().routes())
                .containsOnly(new Route(new Epoch(4), shard.mirror));
    }

    @Test
    void aDeclinedCutoverBecomesTheIntentAndIsShownUntilTheNext() {
        Scenario scenario = Scenario.verified().run(CUTOVER);
        scenario.shards.get(1).faults = List.of(ModelShard.MISFIT);
        MigrationStatus status = scenario.settle().status();

        assertThat(status.phase()).isEqualTo(MigrationStatus.Phase.CANARY);
        assertThat(status.busy()).isFalse();
        assertThat(codes(status.blockers())).containsExactly("misfits", "cutover_declined");
        assertThat(scenario.actions()).contains("cutover_declined");
        assertThat(codes(scenario.run(REPAIR).settle().run(CUTOVER).status().blockers()))
                .doesNotContain("cutover_declined");
    }

    @Test
    void aStoreAheadOfTheLogStopsAllEpochs() {
        Scenario scenario = Scenario.verified().run(CUTOVER).settle();
        scenario.shards.get(0).epoch = new Epoch(9);
        scenario.shards.get(1).restart();

        assertThat(scenario.settle().refusal(ROLLBACK)).containsExactly("log_behind");
        assertThat(scenario.status().epoch()).isEqualTo(new Epoch(3));
        assertThat(codes(scenario.status().blockers())).contains("log_behind");
    }

    @Test
    void aShardThatLostOurSchemaIsNamedAndCanStillBeReleased() {
        Scenario scenario = Scenario.verified();
        scenario.shards.get(2).layout = null;

        assertThat(scenario.report(2).refusal(CUTOVER)).contains("schema_lost");
        scenario.run(ROLLBACK_ALL).fence(0).work(0).fence(1).work(1).report(2);
        assertThat(scenario.run(RELEASE).fence(0).fence(1).report(2).state.datasets())
                .isEmpty();
    }

    @Test
    void shardsGoToLiveAgentsThenNearOnesAndAreOtherwiseSpread() {
        Scenario scenario = Scenario.adopted();
        Stream.of("a", "b", "c")
                .forEach(name -> scenario.input(new Input.EnrolAgent(name, "http://" + name, List.of())));
        assertThat(scenario.orders().shards()).extracting(ShardOrders::agent).containsExactly("a", "b", "c");

        scenario.input(new Input.EnrolAgent("c", "http://c", List.of("main-0")));
        assertThat(scenario.orders().shards()).extracting(ShardOrders::agent).containsExactly("c", "b", "c");

        scenario.input(new Input.Observe(List.of(), Map.of("c", false)));
        assertThat(scenario.routes().shards().getFirst().agents()).containsExactly("http://a", "http://b", "http://c");
    }

    @Test
    void aContractThatHasEndedIsTakenUpAgainForAShardThatWentBackToBeforeIt() {
        Scenario scenario = Scenario.approved().run(Scenario.CONTRACT);
        DatasetOrders contracting = scenario.orders();
        ModelShard shard = scenario.settle().shards.getFirst();
        assertThat(scenario.status().phase()).isEqualTo(MigrationStatus.Phase.CONTRACTED);

        shard.mirror = shard.layout;
        shard.layout = contracting.layout().id();
        shard.restart();
        scenario.report(0);

        assertThat(scenario.orders().layout()).isEqualTo(contracting.layout());
        assertThat(scenario.orders().migration()).isEqualTo(contracting.migration());
        assertThat(scenario.refusal(Scenario.ROLLBACK_ALL)).containsExactly("contracted");
        assertThat(scenario.settle().status().phase()).isEqualTo(MigrationStatus.Phase.CONTRACTED);
        assertThat(shard.mirror).isNull();
    }
}
