package dev.switchback.agent.move;

import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.MaterializedViews.Age;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has each store of a link repeat the refreshes of materialized views that the other has had. */
final class ViewRefreshes {
    private static final Logger LOG = LoggerFactory.getLogger(ViewRefreshes.class);
    private static final Duration BETWEEN = Duration.ofSeconds(1);

    private final Ends ends;
    private @Nullable Thread running;
    private volatile long dueNanos = System.nanoTime();

    ViewRefreshes(Ends ends) {
        this.ends = ends;
    }

    /** Returns at once, since a refresh may take hours. */
    void repeatIfDue() {
        if ((running == null || !running.isAlive())
                && System.nanoTime() - dueNanos >= 0
                && ends.old().side().materializedViews().isPresent()) {
            running = Thread.startVirtualThread(this::repeatAndRest);
        }
    }

    private void repeatAndRest() {
        long began = System.nanoTime();
        try {
            repeatIn(ends.both());
        } catch (StoreException e) {
            LOG.debug("the materialized views were not compared: {}", e.code());
        } finally {
            long now = System.nanoTime();
            dueNanos = now + Math.max(BETWEEN.toNanos(), now - began);
        }
    }

    /** Returns once these ends have repeated every refresh that was committed before the call. */
    void repeatIn(List<End> followers) {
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
        for (Age ofNew : inNew) {
            Age ofOld = inOld.getOrDefault(ofNew.name(), ofNew);
            if (followers.contains(ends.next()) && ofNew.isBehind(ofOld)) {
                catchUp(ends.next(), ofOld);
            }
            if (followers.contains(ends.old()) && ofOld.isBehind(ofNew)) {
                catchUp(ends.old(), ofNew);
            }
        }
    }

    private void catchUp(End end, Age other) {
        ends.settle();
        try {
            end.side().materializedViews().orElseThrow().catchUpWith(other);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            // Rows that came since may fail its query. That must not keep both stores closed.
            LOG.warn("{} cannot refresh the materialized view {}: {}", end.name(), other.name(), e.code());
        }
    }
}
