package dev.switchback.agent.traffic;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Each loss of an attached store holds its writers up, so one that is lost again and again must stay up for longer each time. */
public final class ReattachBackoff {
    private static final Duration LONGEST = Duration.ofSeconds(30);
    private static final Duration FORGIVEN_AFTER = Duration.ofMinutes(1);

    private final Duration first;
    private final Duration second;
    private final LongSupplier clockNanos;
    private @Nullable Long attachedNanos;
    private Epoch judged = Epoch.NONE;
    private long backNanos;
    private long waitNanos;

    /** The wait doubles from the second on. */
    public ReattachBackoff(Duration first, Duration second, LongSupplier clockNanos) {
        this.first = first;
        this.second = second;
        this.clockNanos = clockNanos;
        this.waitNanos = first.toNanos();
    }

    /** The wait begins anew with each epoch. */
    public synchronized boolean isOver(Epoch step) {
        long now = clockNanos.getAsLong();
        if (!judged.equals(step)) {
            judged = step;
            backNanos = now;
        }
        if (attachedNanos != null) {
            waitNanos = now - attachedNanos > FORGIVEN_AFTER.toNanos()
                    ? first.toNanos()
                    : Math.clamp(2 * waitNanos, second.toNanos(), LONGEST.toNanos());
            attachedNanos = null;
        }
        return now - backNanos >= waitNanos;
    }

    public synchronized void noteUnwell() {
        backNanos = clockNanos.getAsLong();
    }

    public synchronized void noteAttached() {
        attachedNanos = clockNanos.getAsLong();
    }
}
