package dev.switchback.agent.move.schema;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.MaterializedViews.Age;
import dev.switchback.stores.api.MaterializedViews.Doubtful;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has each store of a link repeat the refreshes of materialized views that the other has had. */
public final class ViewRefreshes {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRefreshes.class);
    private static final Duration BETWEEN = Duration.ofSeconds(1);

    private final StorePair ends;
    private @Nullable Thread running;
    private volatile long dueNanos = System.nanoTime();
    private volatile boolean recomputed;
    private volatile @Nullable Blocker failure;

    public ViewRefreshes(StorePair ends) {
        this.ends = ends;
    }

    /** Returns at once, since a refresh may take hours. */
    public void repeatIfDue() {
        ifDue(() -> repeatIn(ends.both()));
    }

    /** The same after a detach, for what its own agent did not finish. */
    public void recomputeIfDue() {
        if (!recomputed) {
            ends.old()
                    .side()
                    .materializedViews()
                    .ifPresent(views -> ifDue(() -> {
                        boolean all = views.holdDoubtful().recompute();
                        failure = all ? null : views.fault().orElse(null);
                        recomputed = all;
                    }));
        }
    }

    public boolean areRecomputed() {
        return recomputed || ends.old().side().materializedViews().isEmpty();
    }

    public Optional<Blocker> failureToRecompute() {
        return Optional.ofNullable(failure);
    }

    /** Spares the old store the views that the new one, which is closed, has not refreshed. */
    public void passOnLastAges(Epoch detach) {
        ends.next()
                .side()
                .materializedViews()
                .ifPresent(inNew ->
                        ends.old().side().materializedViews().orElseThrow().learnLastAges(inNew.ages(), detach));
    }

    /** The old store opens at once. Only the readers of a view that may be behind wait for its refresh. */
    public synchronized void recomputeAfter(Runnable detach) {
        Optional<Doubtful> held = ends.old().side().materializedViews().map(MaterializedViews::holdDoubtful);
        try {
            detach.run();
        } finally {
            held.ifPresent(views -> running = Thread.startVirtualThread(() -> runAndRest(views::recompute)));
        }
    }

    private synchronized void ifDue(Runnable work) {
        if ((running == null || !running.isAlive())
                && System.nanoTime() - dueNanos >= 0
                && ends.old().side().materializedViews().isPresent()) {
            running = Thread.startVirtualThread(() -> runAndRest(work));
        }
    }

    private void runAndRest(Runnable work) {
        long began = System.nanoTime();
        try {
            work.run();
        } catch (StoreException e) {
            LOG.debug("the materialized views were not refreshed: {}", e.code());
        } finally {
            long now = System.nanoTime();
            dueNanos = now + Math.max(BETWEEN.toNanos(), now - began);
        }
    }

    /** Returns once these ends have repeated every refresh that was committed before the call. */
    public void repeatIn(List<End> followers) {
        repeatIn(followers, false);
    }

    /** The same for a readmit that has sent this end all that it lacked. */
    public void repeatInReadmitted(End follower) {
        repeatIn(List.of(follower), true);
    }

    private void repeatIn(List<End> followers, boolean haveAllRecords) {
        // The new store made each view after those that it reads.
        List<Age> inNew = ends.next()
                .side()
                .materializedViews()
                .map(MaterializedViews::ages)
                .orElse(List.of());
        if (inNew.isEmpty()) {
            return;
        }
        Map<String, Age> inOld = ends.old().side().materializedViews().orElseThrow().ages().stream()
                .collect(Collectors.toMap(Age::name, Function.identity()));
        // A later view may read one that has stayed behind, and would be noted as current with its earlier rows.
        boolean newFollows = followers.contains(ends.next());
        for (Age ofNew : inNew) {
            Age ofOld = inOld.getOrDefault(ofNew.name(), ofNew);
            if (newFollows && ofNew.isBehind(ofOld)) {
                newFollows = catchUp(ends.next(), ofOld, haveAllRecords);
            }
            if (followers.contains(ends.old()) && ofOld.isBehind(ofNew)) {
                catchUp(ends.old(), ofNew, haveAllRecords);
            }
        }
    }

    private boolean catchUp(End end, Age other, boolean hasAllRecords) {
        ends.settle();
        return end.side().materializedViews().orElseThrow().catchUpWith(other, hasAllRecords);
    }
}
