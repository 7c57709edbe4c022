package dev.switchback.core;

import static dev.switchback.core.Scenario.ADOPT;
import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.RELEASE;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static dev.switchback.core.Scenario.SPLIT;
import static dev.switchback.core.Scenario.START;
import static dev.switchback.core.Scenario.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.AuditLog;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandsTest {
    @Test
    void routersHaveADatasetOnlyWhileItIsActive() {
        Scenario scenario = new Scenario().run(ADOPT).fence(0).fence(1);
        assertThat(scenario.routes()).isNull();
        assertThat(scenario.fence(2).routes().epoch()).isEqualTo(new Epoch(1));

        assertThat(scenario.run(RELEASE).routes()).isNull();
        assertThat(scenario.fence(0).fence(1).state.datasets()).isNotEmpty();
        assertThat(scenario.fence(2).state.datasets()).isEmpty();
        assertThat(scenario.reply(RELEASE).changed()).isFalse();
        assertThat(scenario.reply(ADOPT).epoch()).isEqualTo(new Epoch(3));
    }

    @Test
    void adoptionRefusesAnotherDefinitionAndAnotherDatasetsTable() {
        Scenario scenario = Scenario.adopted();

        assertThat(scenario.input(new Input.Operate(scenario.request(ADOPT), null)))
                .isInstanceOf(Outcome.Accepted.class);
        assertThat(scenario.refusal(Scenario.adopt("people", "staff"))).containsExactly("dataset_differs");
        assertThat(scenario.refusal(Scenario.adopt("staff", "Public.\"people\"")))
                .containsExactly("table_taken");
        assertThat(scenario.reply(Scenario.adopt("staff", "\"People\"")).changed())
                .isTrue();
        assertThat(scenario.refusal(new Command.DefineStore(new StoreSpec("main", List.of("postgresql://d/db")))))
                .containsExactly("store_in_use");
    }

    @Test
    void badValuesAndUnknownNamesAreToldApart() {
        Scenario scenario = Scenario.verified();

        assertThat(List.of(
                        Scenario.adopt("People", "t"),
                        Scenario.start("a/b", "main", WINDOW),
                        Scenario.start("other", "main", WINDOW.negated()),
                        new Command.Cutover(SPLIT, Double.NaN),
                        new Command.Cutover(SPLIT, 101),
                        new Command.SetThrottle(SPLIT, null, -1L),
                        new Command.DefineStore(new StoreSpec("s", List.of("postgresql://ann:secret@a/db")))))
                .allSatisfy(command ->
                        assertThat(scenario.problem(command).status()).isEqualTo(400));
        assertThat(List.of(new Command.Pause("none"), new Command.Release("none"), new Command.RetireRouter("none")))
                .allSatisfy(command ->
                        assertThat(scenario.problem(command).status()).isEqualTo(404));
        assertThat(Json.text(scenario.state)).doesNotContain("secret");
    }

    @Test
    void aDatasetHasOneMigrationAtATime() {
        assertThat(Scenario.adopted().refusal(Scenario.start(SPLIT, "other", WINDOW)))
                .containsExactly("no_such_store");
        Scenario scenario = Scenario.approved();
        Command second = Scenario.start("second", "main", WINDOW);

        assertThat(scenario.reply(START).changed()).isFalse();
        assertThat(scenario.refusal(Scenario.start(SPLIT, "main", Duration.ZERO)))
                .containsExactly("plan_differs");
        assertThat(scenario.refusal(second)).containsExactly("migration_running");
        assertThat(scenario.refusal(RELEASE)).containsExactly("migration_running");
        assertThat(scenario.run(CONTRACT).settle().reply(START).changed()).isFalse();
        assertThat(scenario.reply(second).changed()).isTrue();
    }

    @Test
    void findingsAboutAReplacedLayoutAreAskedForAgain() {
        Scenario scenario = Scenario.adopted();
        CommandRequest slow = scenario.request(Scenario.start("slow", "main", WINDOW));
        Outcome.Question first = (Outcome.Question) scenario.input(new Input.Operate(slow, null));
        scenario.run(RELEASE).settle().run(ADOPT).settle();

        assertThat(scenario.input(new Input.Operate(slow, Findings.ofPlan(first, null))))
                .isInstanceOf(Outcome.InspectPlan.class)
                .isNotEqualTo(first);
    }

    @Test
    void aCanaryIsSpreadOverTheShardsAndRaisesOnlyItsOwnSlices() {
        Scenario scenario = Scenario.verified();
        Epoch epoch = scenario.reply(new Command.Cutover(SPLIT, 10)).epoch();

        assertThat(scenario.orders().shards())
                .extracting(shard -> shard.routes().stream()
                        .filter(route -> route.epoch().equals(epoch))
                        .count())
                .containsExactly(2L, 2L, 1L);
        assertThat(scenario.reply(new Command.Cutover(SPLIT, 10)).changed()).isFalse();
    }

    @Test
    void rollbackFlagsWorkWithNothingCutOverAndLastUntilACutover() {
        Scenario scenario = Scenario.verified();
        Command closing = new Command.Rollback(SPLIT, false, true, true, false, false);
        assertThat(scenario.reply(ROLLBACK).changed()).isFalse();

        Epoch epoch = scenario.reply(closing).epoch();

        assertThat(scenario.orders().shards())
                .extracting(ShardOrders::epoch)
                .containsOnly(epoch)
                .doesNotContain(new Epoch(2));
        assertThat(scenario.reply(closing).changed()).isFalse();
        assertThat(scenario.orders().migration()).matches(orders -> orders.closeNewTables() && orders.cancelBlockers());
        assertThat(scenario.settle().run(CUTOVER).orders().migration())
                .matches(orders -> !orders.closeNewTables() && !orders.cancelBlockers());
    }

    @Test
    void closingAfterARollbackRaisesEveryFence() {
        Scenario scenario = Scenario.approved().run(ROLLBACK).settle();

        Epoch epoch = scenario.reply(new Command.Rollback(SPLIT, false, true, false, false, false))
                .epoch();

        assertThat(scenario.orders().shards().stream().flatMap(shard -> shard.routes().stream()))
                .allMatch(route -> route.epoch().equals(epoch));
    }

    @Test
    void leaveToCancelTransactionsEndsWithTheStepThatItWasGivenFor() {
        Command cancelling = new Command.Rollback(SPLIT, false, false, true, false, false);
        Scenario scenario = Scenario.approved().run(cancelling).fence(0).fence(1);
        assertThat(scenario.orders().migration().cancelBlockers()).isTrue();

        assertThat(scenario.fence(2).orders().migration().cancelBlockers()).isFalse();
        assertThat(scenario.reply(cancelling).changed()).isFalse();
        assertThat(scenario.run(ROLLBACK_ALL).orders().migration().cancelBlockers())
                .isFalse();
    }

    @Test
    void andLastsOrCanBeGivenWhileARollbackHasYetToRename() {
        Scenario scenario = Scenario.approved();
        scenario.shards.get(1).contractBlockers = List.of(Blocker.of(Blocker.RENAMING, "SQL still uses the new t", ""));
        scenario.run(new Command.Rollback(SPLIT, false, false, false, false, false))
                .settle();

        scenario.run(new Command.Rollback(SPLIT, false, false, true, false, false))
                .settle();
        assertThat(scenario.orders().allowCancelling()).isTrue();

        scenario.shards.get(1).contractBlockers = List.of();
        assertThat(scenario.settle().orders().allowCancelling()).isFalse();
    }

    @Test
    void aRollbackIsUnderWayUntilTheNamesAreBack() {
        Scenario scenario = Scenario.approved();
        scenario.shards.get(1).contractBlockers = List.of(Blocker.of(Blocker.RENAMING, "SQL still uses the new t", ""));
        scenario.run(new Command.Rollback(SPLIT, false, false, false, false, false));
        assertThat(scenario.settle().status().busy()).isTrue();
        assertThat(scenario.status().phase()).isEqualTo(MigrationStatus.Phase.ROLLBACK);

        scenario.shards.get(1).contractBlockers = List.of();
        assertThat(scenario.settle().status().busy()).isFalse();
    }

    @Test
    void aMigrationThatWasRemovedStartsAgainUnderANewIdentity() {
        Scenario scenario = Scenario.approved();
        LayoutId first = scenario.orders().migration().layout().id();

        assertThat(scenario.run(ROLLBACK_ALL).refusal(START)).containsExactly("rolling_back");
        assertThat(scenario.settle().status().phase()).isEqualTo(MigrationStatus.Phase.ROLLED_BACK);
        assertThat(scenario.orders().migration()).isNull();
        assertThat(scenario.run(START).orders().migration().layout().id()).isNotEqualTo(first);
    }

    @Test
    void aDryRunChangesNothing() {
        Scenario scenario = Scenario.verified();
        State before = scenario.state;

        Outcome outcome = scenario.send(new CommandRequest("dry", "ann", true, CUTOVER));

        assertThat(scenario.state).isSameAs(before);
        assertThat(outcome).isEqualTo(new Outcome.Accepted(scenario.reply(CUTOVER)));
    }

    @Test
    void refusalsCannotPushCommandsOutOfTheAuditLog() {
        Scenario scenario = Scenario.verified();
        IntStream.range(0, AuditLog.ROUTINE_KEPT + 5).forEach(_ -> scenario.problem(CONTRACT));

        assertThat(scenario.actions())
                .startsWith("adopt", "adopted", "start", "copied", "verified", "contract_refused")
                .hasSize(5 + AuditLog.ROUTINE_KEPT);
    }

    @Test
    void aTryThatArrivesAfterItsReceiptHasGoneDoesNothing() {
        Scenario scenario = Scenario.verified();
        CommandRequest cutover = new CommandRequest("held up", "ann", false, CUTOVER, scenario.state.revision());
        scenario.send(cutover);
        scenario.settle().run(Scenario.ROLLBACK).settle();
        while (scenario.state.receipts().stream()
                .anyMatch(receipt -> receipt.id().equals(cutover.id()))) {
            scenario.problem(Scenario.APPROVE);
        }

        assertThat(scenario.send(cutover))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.problem().status()).isEqualTo(504));
        assertThat(scenario.send(new CommandRequest("new", "ann", false, CUTOVER, scenario.state.revision())))
                .isInstanceOf(Outcome.Accepted.class);
    }
}
