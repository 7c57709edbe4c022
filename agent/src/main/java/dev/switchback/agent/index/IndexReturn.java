package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Suspensions;
import java.util.List;
import java.util.stream.IntStream;

/** Brings a suspended layout back while writes go on. The agent of shard 0 does it, and any number may at once. */
record IndexReturn(ServedIndex index, IndexLayout layout) {

    /** Takes whichever steps are due. A layout that fails does not hold up the other. */
    static void advanceAll(ServedIndex index) throws InterruptedException {
        StoreException failure = null;
        for (IndexSuspension step : index.orders().suspensions()) {
            IndexLayout layout = index.layout(step.layout()).orElse(null);
            try {
                if (layout != null) {
                    new IndexReturn(index, layout).advance(step);
                }
            } catch (StoreException e) {
                failure = e;
            }
        }
        if (failure != null) {
            // Whatever the cause, it is the layout's outage, and no step of a migration has failed.
            throw new StoreException(
                    StoreException.Kind.UNREACHABLE,
                    failure.code(),
                    "a suspended layout cannot catch up: " + failure.getMessage(),
                    failure);
        }
    }

    private void advance(IndexSuspension step) throws InterruptedException {
        if (!step.lifted()) {
            if (index.pulse(layout).answers()) {
                makeUpForOverflows();
            }
        } else if (isBarred(step) && shards().allMatch(shard -> on(shard).take(step.epoch(), false))) {
            // Each write that was excused had committed before its shard took the step.
            makeUpForOverflows();
            index.searches().refreshes(layout).refreshNow();
            on(0).unbar(step.epoch());
        }
    }

    /** A restore of shard 0 may bring a bar back long after, or lose the step. */
    private boolean isBarred(IndexSuspension step) {
        return on(0).standing()
                .filter(now -> now.barred() || step.epoch().isAfter(now.epoch()))
                .isPresent();
    }

    private void makeUpForOverflows() throws InterruptedException {
        List<Long> overflows = shards().mapToObj(shard -> on(shard)
                        .standing()
                        .map(Suspensions.Standing::overflows)
                        .orElse(0L))
                .toList();
        if (overflows.stream().anyMatch(count -> count > 0)) {
            new IndexCatchUp(index, layout).allWrites();
            shards().forEach(shard -> on(shard).madeUpFor(overflows.get(shard)));
        }
    }

    private Suspensions on(int shard) {
        return index.feed(shard).suspensions(layout.id());
    }

    private IntStream shards() {
        return IntStream.range(0, index.slicing().shards());
    }
}
