package dev.switchback.agent;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.stores.api.Suspensions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells the controllers when one shard needs a layout suspended, and when it could wait for that layout again. */
final class IndexVitals {
    private static final Duration SHORTEST_TRIAL = Duration.ofMillis(500);
    private static final Duration LONGEST_TRIAL = Duration.ofSeconds(30);

    /** Each suspension holds writers up, so a layout that fails again this soon must stay well for twice as long. */
    private static final Duration RELAPSE = Duration.ofMinutes(1);

    private final Index index;
    private final int shard;
    private final IndexLayout layout;
    private boolean suspect;
    private @Nullable String failure;
    private @Nullable IndexSuspension step;
    private @Nullable Long liftedNanos;
    private Duration trial = SHORTEST_TRIAL;
    private long unwellNanos = System.nanoTime();

    IndexVitals(Index index, int shard, IndexLayout layout) {
        this.index = index;
        this.shard = shard;
        this.layout = layout;
    }

    /** For one caller, at each look. */
    IndexReport.Condition condition() {
        follow(index.orders().suspension(layout.id()).orElse(null));
        boolean suspended = step != null && !step.lifted();
        List<Outage> outages = outages(suspended);
        Leeway leeway = index.courier(shard, layout).leeway();
        leeway.noteSuspended(suspended);
        Duration patience = leeway.patience();
        // Two looks must agree, because after a pause of this process every call under way seems to have hung.
        Optional<String> lasting = suspect ? lasting(outages, patience) : Optional.empty();
        suspect = lasting(outages, patience.dividedBy(2)).isPresent();
        // The first words stay, since each change of them would enter the controllers' log.
        failure = lasting.map(why -> failure == null ? why : failure).orElse(null);

        Suspensions.Standing standing =
                index.feed(shard).suspensions(layout.id()).standing().orElse(null);
        if (!suspended || suspect || standing == null || standing.overflows() > 0 || !isWell(patience)) {
            unwellNanos = System.nanoTime();
        }
        return new IndexReport.Condition(
                layout.id(),
                failure,
                standing == null ? Epoch.NONE : standing.epoch(),
                shard == 0 && standing != null && standing.barred(),
                System.nanoTime() - unwellNanos > trial.toNanos(),
                suspended && index.pulse(layout).isTrusted());
    }

    private void follow(@Nullable IndexSuspension next) {
        if (next != null && step != null && !next.equals(step)) {
            if (next.lifted()) {
                liftedNanos = System.nanoTime();
            } else if (liftedNanos != null && System.nanoTime() - liftedNanos < RELAPSE.toNanos()) {
                trial = Collections.min(List.of(trial.multipliedBy(2), LONGEST_TRIAL));
            } else {
                trial = SHORTEST_TRIAL;
            }
        }
        step = next;
    }

    /** An agent that has nothing to write suspends nothing by being cut off, unless it keeps the layout trusted. */
    private List<Outage> outages(boolean suspended) {
        Outage writes = index.courier(shard, layout).outage();
        if (!suspended && (shard > 0 || !index.orders().maySuspend(layout.id()))) {
            return List.of(writes);
        }
        IndexPulse pulse = index.pulse(layout);
        pulse.beat();
        return List.of(writes, pulse.outage());
    }

    private boolean isWell(Duration patience) {
        return index.courier(shard, layout).isCurrent(patience.dividedBy(2))
                && index.pulse(layout).answers();
    }

    private static Optional<String> lasting(List<Outage> outages, Duration time) {
        return outages.stream().flatMap(outage -> outage.lasting(time).stream()).findFirst();
    }
}
