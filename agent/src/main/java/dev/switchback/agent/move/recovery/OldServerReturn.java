package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.Ordered;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import java.time.Duration;

/** Gives the move's structures to an old server that has come back without them, where the link's own steps would not. */
public final class OldServerReturn {
    /** An emptied server has to wait for somebody to make its tables. */
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private final StorePair ends;
    private volatile boolean emptied;
    private volatile boolean unfenced;
    private volatile long dueNanos = System.nanoTime();

    public OldServerReturn(StorePair ends) {
        this.ends = ends;
    }

    /** Whether this look calls for {@link #run} in the place of the link's steps. */
    public boolean isDue(ShardOrLink.Sighting seen, DatasetOrders orders) {
        boolean mirroring = Ordered.stage(orders) == MigrationOrders.Stage.MIRRORING;
        emptied = mirroring && seen.released();
        // A disk from before the move takes plain SQL until it is fenced, so after cutover that cannot wait for the new
        // store.
        unfenced = mirroring
                && seen.waiting() != null
                && seen.oldBoot() != null
                && seen.oldEpoch() == null
                && orders.shards().get(ends.link()).routes().stream()
                        .anyMatch(route -> route.authority().equals(ends.next().layout()));
        return (emptied || unfenced) && System.nanoTime() - dueNanos >= 0;
    }

    /** False if the last look called for nothing. */
    public boolean run(DatasetOrders orders, LockAttempt attempt) {
        dueNanos = System.nanoTime() + BETWEEN_TRIES.toNanos();
        if (unfenced || (emptied && canFill())) {
            ends.old().side().install(orders, attempt);
        }
        return emptied || unfenced;
    }

    private boolean canFill() {
        return ends.next().fences().read().isPresent() && ends.next().ranges().isCopied();
    }
}
