package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * By how much an agent's calls that write take longer than they do in calm times, as when its shards share a machine that has no
 * processor left. It goes by the median over all shards, so one that hangs is no strain, and nor is a store that is always slow.
 */
public final class Strain {
    /** The estimate moves by this factor towards each call, and so settles at their median. */
    private static final double STEP = 1.03;

    private static final double FIRST_NANOS = Duration.ofMillis(100).toNanos();
    private static final double TIMES_CALM_ALLOWED = 2;
    private static final double SLACK_NANOS = Duration.ofMillis(3).toNanos();

    /** A store that has become slower for good is taken to be calm at last. */
    private static final double CALM_DOUBLES_IN_NANOS = Duration.ofMinutes(10).toNanos();

    private static final Duration LASTS = Duration.ofSeconds(2);

    private final LongSupplier clockNanos;
    private double medianNanos = FIRST_NANOS;
    private double calmNanos = FIRST_NANOS;
    private long notedNanos;
    private volatile long excessNanos;
    private volatile long highUntilNanos;

    public Strain(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        notedNanos = clockNanos.getAsLong();
        highUntilNanos = notedNanos;
    }

    synchronized void noteCall(long tookNanos, boolean amidMany) {
        long now = clockNanos.getAsLong();
        medianNanos = tookNanos > medianNanos ? medianNanos * STEP : medianNanos / STEP;
        calmNanos = Math.min(medianNanos, calmNanos * Math.pow(2, (now - notedNanos) / CALM_DOUBLES_IN_NANOS));
        notedNanos = now;
        excessNanos = (long) Math.max(0, medianNanos - TIMES_CALM_ALLOWED * calmNanos - SLACK_NANOS);
        if (excessNanos > 0 && amidMany) {
            highUntilNanos = now + LASTS.toNanos();
        }
    }

    long excessNanos() {
        long excess = excessNanos;
        return excess > 0 && isHigh() ? excess : 0;
    }

    /** Whether there has been any just now. */
    public boolean isHigh() {
        return highUntilNanos - clockNanos.getAsLong() > 0;
    }
}
