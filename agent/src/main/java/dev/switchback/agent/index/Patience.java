package dev.switchback.agent.index;

import dev.switchback.protocol.search.SearchRequest;
import java.time.Duration;

/** How long one search may still wait. The time that the store spends on it does not count, up to a limit. */
final class Patience {
    private final long latestNanos;
    private long deadlineNanos;

    Patience(long arrivedNanos, Duration forWaiting) {
        deadlineNanos = arrivedNanos + forWaiting.toNanos();
        latestNanos = deadlineNanos + SearchRequest.ALL_RUNS_LIMIT.toNanos();
    }

    /** Negative once it has run out. */
    Duration left() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    void noteStoreWorked(long sinceNanos) {
        deadlineNanos += Math.min(System.nanoTime() - sinceNanos, latestNanos - deadlineNanos);
    }
}
