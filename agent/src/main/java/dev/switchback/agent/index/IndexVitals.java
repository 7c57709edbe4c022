package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.agent.traffic.Pinger;
import dev.switchback.agent.traffic.ReattachBackoff;
import dev.switchback.agent.traffic.Vitals;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Suspensions;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the controllers when one shard needs a layout suspended, and when it could wait for that layout again. */
final class IndexVitals {
    /** The rest goes by between two looks. */
    private static final Duration LOST_AFTER = WhenDown.SUSPEND_AFTER.minus(AgentReport.INTERVAL);

    private static final Duration NAMED_AFTER = Duration.ofSeconds(10);

    private final ServedIndex index;
    private final int shard;
    private final IndexLayout layout;
    private final IndexCourier courier;
    private final Vitals vitals;
    private final ReattachBackoff reattachBackoff =
            new ReattachBackoff(Duration.ofMillis(500), Duration.ofSeconds(1), System::nanoTime);
    private final Outage noLooks = new Outage("");
    private @Nullable String failure;
    private boolean wasSuspended;

    IndexVitals(ServedIndex index, int shard, IndexLayout layout) {
        this.index = index;
        this.shard = shard;
        this.layout = layout;
        this.courier = index.courier(shard, layout);
        this.vitals = new Vitals(
                index.pulse(layout).pinger(),
                new Pinger(() -> index.feed(shard).ping(), Thread::startVirtualThread),
                courier.slowStoreLimit(),
                System::nanoTime);
    }

    /** For one caller, at each look. */
    IndexReport.Condition condition() {
        IndexSuspension step = index.orders()
                .suspension(layout.id())
                .filter(each -> !each.lifted())
                .orElse(null);
        boolean suspended = step != null;
        if (wasSuspended && !suspended) {
            reattachBackoff.noteAttached();
        }
        wasSuspended = suspended;
        courier.slowStoreLimit().noteSuspended(suspended);
        Outage looks = looks(suspended);
        // The first words stay, since each change of them would enter the controllers' log.
        failure = loss(looks).map(why -> failure == null ? why : failure).orElse(null);

        Suspensions.Standing standing =
                index.feed(shard).suspensions(layout.id()).standing().orElse(null);
        if (suspended && (standing == null || standing.overflows() > 0 || !isWell(looks))) {
            reattachBackoff.noteUnwell();
        }
        return new IndexReport.Condition(
                layout.id(),
                failure,
                standing == null ? Epoch.NONE : standing.epoch(),
                shard == 0 && standing != null && standing.barred(),
                step != null && reattachBackoff.isOver(step.epoch()),
                suspended && index.pulse(layout).isTrusted());
    }

    /** To be asked several times a second while {@link #condition} is not. It does not ask the shard. */
    boolean isLost() {
        return loss(looks(false)).isPresent();
    }

    /** Where no write waits, a suspension frees nobody and stops searches, so a pause of the cluster is sat out. */
    private Optional<String> loss(Outage looks) {
        return vitals.loss(LOST_AFTER, courier.outage(), looks)
                .filter(_ -> index.orders().awaits(layout.id())
                        || Stream.of(courier.outage(), looks)
                                .anyMatch(calls ->
                                        calls.trouble(SearchRequest.STALL_LIMIT).isPresent()))
                .or(courier::overrun);
    }

    /** Where a layout may not be suspended, only this tells of its loss while nobody writes. */
    Optional<String> silence() {
        if (shard > 0 || index.orders().maySuspend(layout.id())) {
            return Optional.empty();
        }
        IndexPulse pulse = index.pulse(layout);
        pulse.beat();
        return pulse.outage().lasting(NAMED_AFTER);
    }

    /** An agent that has nothing to write suspends nothing by being cut off, unless it keeps the layout trusted. */
    private Outage looks(boolean suspended) {
        if (!suspended && (shard > 0 || !index.orders().maySuspend(layout.id()))) {
            return noLooks;
        }
        IndexPulse pulse = index.pulse(layout);
        pulse.beat();
        return pulse.outage();
    }

    private boolean isWell(Outage looks) {
        return vitals.loss(LOST_AFTER.dividedBy(2), courier.outage(), looks).isEmpty()
                && courier.isCurrent(courier.slowStoreLimit().patience().dividedBy(4))
                && index.pulse(layout).answers();
    }
}
