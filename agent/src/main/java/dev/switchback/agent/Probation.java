package dev.switchback.agent;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Each loss of an attached store holds its writers up, so one that is lost again and again must stay up for longer each time. */
final class Probation {
    private static final Duration SHORTEST = Duration.ofSeconds(2);
    private static final Duration LONGEST = Duration.ofSeconds(30);
    private static final Duration FORGIVEN_AFTER = Duration.ofMinutes(1);

    private final LongSupplier clockNanos;
    private @Nullable Long attachedNanos;
    private Epoch judged = Epoch.NONE;
    private long backNanos;
    private long waitNanos;

    Probation(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** Each return of the store has an epoch of its own. */
    synchronized boolean isOver(Epoch cameBackAt) {
        long now = clockNanos.getAsLong();
        if (!judged.equals(cameBackAt)) {
            judged = cameBackAt;
            backNanos = now;
        }
        if (attachedNanos != null) {
            waitNanos = now - attachedNanos > FORGIVEN_AFTER.toNanos()
                    ? 0
                    : Math.clamp(2 * waitNanos, SHORTEST.toNanos(), LONGEST.toNanos());
            attachedNanos = null;
        }
        return now - backNanos >= waitNanos;
    }

    synchronized void noteAttached() {
        attachedNanos = clockNanos.getAsLong();
    }
}
