package dev.switchback.core;

import static dev.switchback.core.MoveScenario.CUTOVER;
import static dev.switchback.core.MoveScenario.DETACH;
import static dev.switchback.core.MoveScenario.MOVE;
import static dev.switchback.core.MoveScenario.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.Migration;
import dev.switchback.core.status.Statuses;
import dev.switchback.core.status.Troubles;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.spec.WhenDown;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveSuspensionsTest {
    /** Of the six links, those to the first new shard. */
    private static final List<Integer> LINKS_OF_X = List.of(0, 2, 4);

    /** Each old shard has one of those, and takes its other link along. */
    private static final List<Integer> ALL_LINKS = List.of(0, 1, 2, 3, 4, 5);

    @Test
    void theOldShardsOfAStoreThatStaysAwayAreSuspendedAndTheyPassNoGateUntilVerifiedAgain() {
        MoveScenario move = MoveScenario.verified();
        move.kill(move.leave.getFirst()).hear(Duration.ofMillis(500)).tick();
        assertThat(suspended(move)).isEmpty();

        move.hear(WhenDown.SUSPEND_AFTER)
                .tick()
                .settle()
                .hear(Duration.ofSeconds(5))
                .tick();
        assertThat(suspended(move)).isEqualTo(ALL_LINKS);
        assertThat(Scenario.codes(move.status().blockers())).containsExactly("suspended");
        assertThat(move.status().blockers().getFirst().message()).endsWith("; leave-0 is out of reach");
        assertThat(move.status().notes()).singleElement().asString().contains("each write has one copy");
        assertThat(Scenario.codes(Troubles.of(move.rules.state, move.rules.progress(), _ -> false)))
                .containsExactly("suspended");
        assertThat(refusal(move, CUTOVER)).containsExactly("suspended");

        assertThat(move.hear(Duration.ofMinutes(1)).status().next()).isNull();

        move.leave.getFirst().up = true;
        assertThat(refusal(move.report().stepAll(), CUTOVER)).containsExactly("suspended");
        assertThat(refusal(move.stepAll(), CUTOVER)).containsExactly("not_verified");
        assertThat(actions(move.settle())).containsSubsequence("suspend", "catch_up", "attach", "verified");
        assertThat(move.run(CUTOVER).settle().status().phase()).isEqualTo(Phase.WINDOW);
    }

    @Test
    void aRestartOfTheNewStoreIsASuspensionAndNoReadmit() {
        MoveScenario move = MoveScenario.verified();
        move.restart(move.leave.getFirst()).report();

        assertThat(suspended(move)).isEqualTo(ALL_LINKS);
        assertThat(actions(move.settle())).endsWith("suspend", "attach", "verified");
    }

    @Test
    void aRestartOfTheOldServerThatMayHaveLostWritesWithOneCopyIsTold() {
        MoveScenario move = MoveScenario.verified();
        assertThat(move.restart(move.main.getFirst()).settle().status().notes()).isEmpty();

        outage(move).restart(move.main.getFirst()).settle();
        move.restart(move.leave.getFirst()).settle();

        assertThat(actions(move)).containsOnlyOnce("writes_may_be_lost");
        assertThat(move.status().phase()).isEqualTo(Phase.VERIFIED);
        assertThat(move.status().notes()).singleElement().asString().contains("main-0→leave-0", "are lost");
    }

    @Test
    void soIsOneThatComesBackEmpty() {
        MoveScenario move = outage(MoveScenario.verified());
        ShardReport look = move.lookAtAll().getFirst();

        move.rules.deliver(new ShardReport(
                look.dataset(), look.shard(), 0, look.ordersEpoch(), null, true, look.progress(), null));

        assertThat(actions(move)).contains("writes_may_be_lost");
    }

    @Test
    void anOldServerWhoseDiskHoldsTheSuspensionServesAgainAfterEachRestart() {
        MoveScenario move = outage(MoveScenario.verified());
        ModelServer old = move.main.getFirst();
        // The second comes before the first has been carried out.
        move.restart(old).report().restart(old).settle();

        assertThat(move.rules.orders().shards().getFirst().boot()).isEqualTo(ShardFacts.bootOfLink(old.boot(), ""));
        assertThat(move.links().getFirst().epoch)
                .isEqualTo(move.rules.orders().shards().getFirst().epoch());
        assertThat(move.status().blockers().toString()).doesNotContain("has restarted");

        move.leave.getFirst().up = true;
        assertThat(actions(move.settle())).endsWith("catch_up", "attach", "verified");
    }

    @Test
    void aDiskThatHoldsOnlyASuspensionFromBeforeACatchUpWaitsForTheNewStore() {
        MoveScenario move = outage(MoveScenario.verified());
        Epoch first = move.links().getFirst().epoch;
        move.leave.getFirst().up = true;
        outage(move.report().stepAll());

        move.links().getFirst().epoch = first;
        assertThat(refusal(move.restart(move.main.getFirst()).settle(), DETACH)).containsExactly("old_store_restarted");
    }

    @Test
    void anOldServerThatIsRestoredToBeforeTheSuspensionWaitsForTheNewOne() {
        MoveScenario move = MoveScenario.verified();
        Epoch before = move.links().getFirst().epoch;
        outage(move).links().subList(0, 2).forEach(link -> link.epoch = before);
        move.restart(move.main.getFirst()).settle().hear(Duration.ofMinutes(1)).tick();

        assertThat(move.rules.orders().shards().getFirst().boot())
                .doesNotStartWith(move.main.getFirst().boot());
        assertThat(move.status().blockers().toString()).contains("the old server has restarted since");
        assertThat(refusal(move, DETACH)).containsExactly("old_store_restarted");

        move.restart(move.leave.getFirst()).report();
        assertThat(move.rules.orders().shards().getFirst().readmit()).isTrue();
        // The second was readmitted first, and has then followed its sibling.
        assertThat(suspended(move)).containsExactly(1, 2, 3, 4, 5);
        assertThat(move.settle().status().phase()).isEqualTo(Phase.VERIFIED);
    }

    @Test
    void anOldServerThatHasRestartedIsNotLeftAlone() {
        MoveScenario move = MoveScenario.verified();

        assertThat(suspended(outage(move.restart(move.main.getFirst())))).containsExactly(2, 3, 4, 5);
    }

    @Test
    void noLinkIsSuspendedBesideOneOfItsOldShardsThatWasEverCutOver() {
        MoveScenario move =
                MoveScenario.verified().run(new Command.Cutover(MOVE, 1)).settle();
        move.run(ROLLBACK).settle().kill(move.leave.getLast());

        assertThat(suspended(outage(move))).isEmpty();
    }

    @Test
    void anOldShardsLinksCatchUpOnlyOnceAllOfTheirNewShardsAreBack() {
        MoveScenario move = outage(MoveScenario.verified());
        move.kill(move.leave.getLast()).report();

        move.restart(move.leave.getFirst()).settle();
        assertThat(actions(move)).doesNotContain("catch_up");
        assertThat(move.status().blockers().getFirst().message()).endsWith("; leave-1 is out of reach");

        assertThat(actions(move.restart(move.leave.getLast()).settle()))
                .containsOnlyOnce("catch_up")
                .endsWith("verified");
    }

    @Test
    void aLinkWhoseNewShardIsUpStaysSuspendedThroughARestartOfItsOldServer() {
        MoveScenario move = outage(MoveScenario.verified());
        int before = actions(move).size();

        move.restart(move.main.getFirst()).settle();

        assertThat(suspended(move)).isEqualTo(ALL_LINKS);
        assertThat(actions(move).stream().skip(before)).doesNotContain("readmit");
    }

    @Test
    void aCutoverThatComesFirstOvertakesASuspensionThatWasDue() {
        MoveScenario move = MoveScenario.verified().run(CUTOVER);
        move.rules.input(new Input.Suspend(
                Scenario.DATASET, move.rules.orders().migration().layout().id(), LINKS_OF_X));

        assertThat(suspended(move)).isEmpty();
    }

    @Test
    void aHandoffThatAnEarlierReleaseLoggedCountsForEveryLink() {
        String stored = """
                {"epoch": 4, "cutover": false, "roundBefore": 1, "declinedBy": []}""";

        assertThat(Json.read(stored.getBytes(StandardCharsets.UTF_8), Migration.Handoff.class)
                        .neverCutOver())
                .isEmpty();
    }

    @Test
    void aPlanMayHaveWritesWait() {
        MoveScenario move = MoveScenario.adopted()
                .run(MoveScenario.start(WhenDown.WAIT, null))
                .settle();

        assertThat(suspended(outage(move))).isEmpty();
        assertThat(actions(move.restart(move.leave.getFirst()).report())).endsWith("readmit");
    }

    @Test
    void aMoveWhosePlanDoesNotSayWaits() {
        Command unsaid = MoveScenario.start((WhenDown) null, null);
        MoveScenario move = MoveScenario.adopted().run(unsaid).settle();

        assertThat(move.status().whenDown()).isEqualTo(WhenDown.WAIT);
        assertThat(suspended(outage(move))).isEmpty();
        assertThat(move.hear(Statuses.OUTAGE_WAIT).status().next()).contains("--detach");
    }

    @Test
    void aMoveKeepsWhatItWasStartedWithAndAPlanThatDoesNotSayStillFitsIt() {
        Command unsaid = MoveScenario.start((WhenDown) null, null);
        MoveScenario move = MoveScenario.verified().run(unsaid);
        move.run(MoveScenario.DETACH).settle().run(unsaid).settle();

        assertThat(move.status().whenDown()).isEqualTo(WhenDown.SUSPEND);
        // The readmits take the place of the catch-ups' intents.
        move.main.forEach(move::restart);
        move.settle();
        assertThat(suspended(outage(move))).isEqualTo(ALL_LINKS);
    }

    @Test
    void aStoredMoveThatDoesNotSayWaitsAsItDidWhenItBegan() {
        Migration migration =
                MoveScenario.verified().rules.state.dataset(Scenario.DATASET).running();
        String stored = Json.text(migration).replace(",\"when_down\":\"suspend\"", "");

        assertThat(stored).doesNotContain("when_down");
        assertThat(Json.read(stored, Migration.class).plan().whenDown()).isEqualTo(WhenDown.WAIT);
    }

    @Test
    void aSuspensionEndsInADetachOnceThePlansLimitHasPassed() {
        MoveScenario move = outage(MoveScenario.adopted()
                .run(MoveScenario.start(WhenDown.SUSPEND, Duration.ofMinutes(1)))
                .settle());
        assertThat(suspended(move)).isEqualTo(ALL_LINKS);

        assertThat(move.hear(Duration.ofMinutes(1)).tick().settle().status().phase())
                .isEqualTo(Phase.DETACHED);
        assertThat(suspended(move)).isEmpty();
    }

    @Test
    void aRepairIsNotRepeatedByTheVerificationAfterASuspension() {
        MoveScenario move = MoveScenario.verified().run(new Command.Repair(MOVE, MigrationOrders.RepairSource.NEW));

        assertThat(outage(move).rules.orders().migration().repair()).isNull();
    }

    @Test
    void norByAStoreThatIsRestoredOnceItHasEnded() {
        MoveScenario move = MoveScenario.verified().run(new Command.Repair(MOVE, MigrationOrders.RepairSource.NEW));
        assertThat(move.rules.orders().migration().repair()).isEqualTo(MigrationOrders.RepairSource.NEW);

        assertThat(move.settle().rules.orders().migration().repair()).isNull();
    }

    private static MoveScenario outage(MoveScenario move) {
        return move.kill(move.leave.getFirst())
                .hear(WhenDown.SUSPEND_AFTER)
                .tick()
                .settle();
    }

    private static List<Integer> suspended(MoveScenario move) {
        List<ShardOrders> links = move.rules.orders().shards();
        return IntStream.range(0, links.size())
                .filter(link -> links.get(link).suspension())
                .boxed()
                .toList();
    }

    private static List<String> refusal(MoveScenario move, Command command) {
        return Scenario.codes(((Outcome.Refused) move.rules.send(move.rules.request(command)))
                .problem()
                .blockers());
    }

    private static List<String> actions(MoveScenario move) {
        return move.rules.state.audit().history(null).entries().stream()
                .map(History.Entry::action)
                .toList();
    }
}
