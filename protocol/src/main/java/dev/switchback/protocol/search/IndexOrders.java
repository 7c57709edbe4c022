package dev.switchback.protocol.search;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.WhenDown;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The desired state of one index. Each shard's part is done by that shard's agent, and the agent of shard 0 also switches
 * searches and drops layouts.
 *
 * @param epoch of the last change to {@code attached}, or of a later readmit; a shard applies orders only if this is past what it last applied
 * @param attached the layouts that every write is settled into. Adding one raises every slice of the dataset to its id,
 *     so that no agent which has not heard of it can serve. One leaves only after searches have been reported off it.
 * @param serving the layout that searches should use, and the epoch of that intent; absent until the first is verified.
 *     At an index's release it stays as it was.
 * @param dropped layouts that no shard writes any more, to be removed from the store. An adopted one, and the serving one at
 *     a release, are {@code kept}.
 * @param kept layouts that no shard writes any more, which stay in the store with nothing of ours but the stable alias
 * @param releasing the shards are to hold nothing of this index; {@code attached} is then empty
 * @param suspensions one for each attached layout that has ever been suspended
 * @param lastSwitch the epoch of the latest switch that has been reported. A fence before it was taken back by a restore.
 * @param draining at a release, the layout that each shard must send its queued writes first
 */
public record IndexOrders(
        String name,
        String dataset,
        SearchStoreSpec store,
        Epoch epoch,
        List<Attached> attached,
        @Nullable Route serving,
        List<IndexLayout> dropped,
        List<IndexLayout> kept,
        boolean releasing,
        List<IndexSuspension> suspensions,
        Epoch lastSwitch,
        @Nullable IndexLayout draining) {

    public IndexOrders afterSwitch(Epoch reported) {
        return new IndexOrders(
                name,
                dataset,
                store,
                epoch,
                attached,
                serving,
                dropped,
                kept,
                releasing,
                suspensions,
                reported,
                draining);
    }

    public Optional<IndexSuspension> suspension(LayoutId layout) {
        return suspensions.stream().filter(step -> step.layout().equals(layout)).findFirst();
    }

    /** Whether writers are to go on without this layout. */
    public boolean suspends(LayoutId layout) {
        return suspension(layout).filter(step -> !step.lifted()).isPresent();
    }

    /** A plan that forbids it speaks for its own layout, and for the one that it replaces. */
    public boolean maySuspend(LayoutId layout) {
        return attached.stream()
                .map(Attached::layout)
                .filter(each -> each.id().value() >= layout.value())
                .allMatch(each -> each.plan().whenDown() == WhenDown.SUSPEND);
    }

    /** Whether a write waits for this layout. Otherwise it is only queued, and searches and switches wait for the queue. */
    public boolean awaits(LayoutId layout) {
        return !maySuspend(layout) || (attached.size() > 1 && newestPlan().acknowledge() == Acknowledge.INDEXED);
    }

    private IndexPlan newestPlan() {
        return attached.stream()
                .map(Attached::layout)
                .max(Comparator.comparingLong(each -> each.id().value()))
                .orElseThrow()
                .plan();
    }

    /**
     * One layout, and the work on it.
     *
     * @param verifyRound 1 at the start, and one more for each {@code verify} or {@code repair}
     * @param repair this round mends the differences, and tries the misfits again
     * @param detached it is written only until searches are off it, and nothing about it may hold that up
     */
    public record Attached(
            IndexLayout layout, boolean paused, Throttle throttle, long verifyRound, boolean repair, boolean detached) {
        public Attached(IndexLayout layout, boolean paused, Throttle throttle, long verifyRound, boolean repair) {
            this(layout, paused, throttle, verifyRound, repair, false);
        }

        public Attached withPaused(boolean next) {
            return new Attached(layout, next, throttle, verifyRound, repair);
        }

        public Attached withThrottle(Throttle next) {
            return new Attached(layout, paused, next, verifyRound, repair);
        }

        public Attached withRound(long round, boolean repairing) {
            return new Attached(layout, paused, throttle, round, repairing);
        }
    }
}
