package dev.switchback.agent.worker;

import java.time.Duration;
import java.util.function.LongSupplier;

/** How fast a pass has gone while it was at work, for its ETA. The present rate would do badly: it falls to nothing at each stall. */
final class AverageRate {
    /** What lies this far back counts for about a third, so that a long copy's ETA follows the day's load. */
    private static final Duration MEMORY = Duration.ofMinutes(10);

    /** The throttle starts slowly. */
    private static final Duration LEAST_KNOWN = Duration.ofSeconds(2);

    private final LongSupplier clockNanos;
    private long lastNanos;
    private long lastCount;
    private boolean wasWorking;
    private double records;
    private double nanos;

    AverageRate(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    synchronized void observe(long count, boolean working) {
        long now = clockNanos.getAsLong();
        if (count < lastCount) {
            records = 0;
            nanos = 0;
        } else if (working && wasWorking) {
            double kept = Math.exp((lastNanos - now) / (double) MEMORY.toNanos());
            records = records * kept + (count - lastCount);
            nanos = nanos * kept + (now - lastNanos);
        }
        lastNanos = now;
        lastCount = count;
        wasWorking = working;
    }

    /** Zero until it is known. */
    synchronized long perSecond() {
        return nanos < LEAST_KNOWN.toNanos() ? 0 : (long) Math.ceil(records * 1e9 / nanos);
    }
}
