package dev.switchback.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.ShardsTest;
import dev.switchback.agent.move.LinkDuties.Duty;
import dev.switchback.agent.worker.ShardOrLink.Sighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.stores.api.Look;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The orders have the old store serve the link's one slice. */
class LinkDutiesTest {
    private static final DatasetOrders ORDERS = ShardsTest.moving();
    private static final Epoch ORDERED = ORDERS.shards().getFirst().epoch();
    private static final LayoutId OLD = ORDERS.layout().id();
    private static final LayoutId NEW = ORDERS.migration().layout().id();

    @Test
    void aLinkThatIsServedByItsOldStoreIsCarriedAndSweptOnceItIsVerified() {
        assertThat(after(open(OLD, ORDERED, 0)).tending()).containsExactly(Duty.CARRY, Duty.KEEP_IN_STEP);
        assertThat(after(open(OLD, ORDERED, 1)).tending()).containsExactly(Duty.CARRY, Duty.KEEP_IN_STEP, Duty.SWEEP);
        assertThat(after(open(OLD, ORDERED, 1)).callsForSteps()).isFalse();
    }

    @Test
    void oneThatHasYetToRollBackIsResolvedAndCallsForSteps() {
        LinkDuties duties = after(open(NEW, new Epoch(1), 0));

        assertThat(duties.tending()).containsExactly(Duty.RESOLVE, Duty.KEEP_IN_STEP);
        assertThat(duties.callsForSteps()).isTrue();
    }

    @Test
    void withItsNewStoreAwayOnlyASuspendedOldStoreOfThisReleaseSweeps() {
        Sighting away = new Sighting(
                ORDERED, Optional.empty(), false, "old", Blocker.of(Blocker.MIRROR_UNAVAILABLE, "no answer", ""));

        assertThat(after(away).tending()).containsExactly(Duty.RESOLVE, Duty.THIN_OUTBOX);
        assertThat(after(away).callsForSteps()).isFalse();
        assertThat(after(away.with(new Sighting.Alone(true, false))).tending()).contains(Duty.SWEEP_ALONE);
        assertThat(after(away.with(new Sighting.Alone(true, true))).tending()).doesNotContain(Duty.SWEEP_ALONE);
    }

    @Test
    void oneThatIsNotInstalledCallsForSteps() {
        assertThat(after(new Sighting(ORDERED, Optional.empty(), false, "old", null))
                        .callsForSteps())
                .isTrue();
    }

    private static LinkDuties after(Sighting seen) {
        return new LinkDuties(ORDERS, 0, seen);
    }

    private static Sighting open(LayoutId authority, Epoch epoch, long verifiedRound) {
        ShardFacts facts = new ShardFacts(
                "old/new",
                true,
                epoch,
                List.of(new Route(epoch, authority)),
                OLD,
                new MirrorFacts(NEW, true, true, false, verifiedRound, List.of(), List.of()),
                new MoveFacts(false, false, List.of()));
        return new Sighting(
                ORDERED, Optional.of(new Look(1, facts, false, true, 0, 0, 0, Duration.ZERO)), false, "old", null);
    }
}
