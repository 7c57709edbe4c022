package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * For how long a store that answers pings may hold a write. Each suspension begins its verification again, so one that is
 * only slow would never be ready. It gets as long as a writer waits, or a multiple of what ordinary calls take, which
 * doubles with each suspension.
 */
public final class SlowStoreLimit {
    private static final Duration LONGEST = Duration.ofSeconds(20);
    private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(3);
    private static final int CALLS_KEPT = 32;

    /** A pause of the store lengthens only the calls that were under way. */
    private static final int OUTLIERS = 3;

    private static final int FIRST_MULTIPLE = 8;
    private static final int MOST_DOUBLINGS = 16;

    private final LongSupplier clockNanos;
    private final long[] callNanos = new long[CALLS_KEPT];
    private int nextCall;
    private int suspensions;
    private boolean suspended;
    private long lastSuspendedNanos;

    public SlowStoreLimit(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** For a call that has just succeeded. */
    public synchronized void noteCall(long beganNanos) {
        callNanos[nextCall] = clockNanos.getAsLong() - beganNanos;
        nextCall = (nextCall + 1) % CALLS_KEPT;
    }

    /** At each look. */
    public synchronized void noteSuspended(boolean now) {
        if (now) {
            suspensions += suspended ? 0 : 1;
            lastSuspendedNanos = clockNanos.getAsLong();
        } else if (clockNanos.getAsLong() - lastSuspendedNanos > FORGOTTEN_AFTER.toNanos()) {
            suspensions = 0;
        }
        suspended = now;
    }

    public synchronized Duration patience() {
        long ordinary = Arrays.stream(callNanos).sorted().toArray()[CALLS_KEPT - 1 - OUTLIERS];
        return Duration.ofNanos(Math.clamp(
                (ordinary * FIRST_MULTIPLE) << Math.min(suspensions, MOST_DOUBLINGS),
                Pending.PATIENCE.toNanos(),
                LONGEST.toNanos()));
    }
}
