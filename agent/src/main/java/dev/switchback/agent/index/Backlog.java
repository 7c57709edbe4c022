package dev.switchback.agent.index;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** For how long an outbox has held more than one take could carry. Writers that do not wait could lengthen it for ever. */
final class Backlog {
    /** Searches have been refused for most of this time, so a suspension then costs them little. */
    static final Duration LONGEST = Duration.ofMinutes(2);

    private final LongSupplier clockNanos;
    private volatile @Nullable Long sinceNanos;

    Backlog(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    synchronized void noteTake(boolean leftMore) {
        if (leftMore != exists()) {
            sinceNanos = leftMore ? clockNanos.getAsLong() : null;
        }
    }

    boolean exists() {
        return sinceNanos != null;
    }

    boolean isPastBound() {
        Long since = sinceNanos;
        return since != null && clockNanos.getAsLong() - since > LONGEST.toNanos();
    }
}
