package dev.switchback.agent;

import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * How much longer than {@link WhenDown#SUSPEND_AFTER} a store may be in trouble. Each suspension begins its verification
 * again, so one that is only slow would never be ready. It gets nothing the first time, and after that a multiple of what
 * ordinary calls take, which doubles with each suspension. Where calls are quick, that is nothing for many times more.
 */
final class Leeway {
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
    private boolean troubled;
    private long troubledSinceNanos;

    Leeway(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** For a call that has just succeeded. */
    synchronized void noteCall(long beganNanos) {
        callNanos[nextCall] = clockNanos.getAsLong() - beganNanos;
        nextCall = (nextCall + 1) % CALLS_KEPT;
    }

    /** At each look. */
    synchronized void noteSuspended(boolean now) {
        if (now) {
            suspensions += suspended ? 0 : 1;
            lastSuspendedNanos = clockNanos.getAsLong();
        } else if (clockNanos.getAsLong() - lastSuspendedNanos > FORGOTTEN_AFTER.toNanos()) {
            suspensions = 0;
        }
        suspended = now;
    }

    /** The whole time for which the store may be in trouble. */
    synchronized Duration patience() {
        if (suspensions == 0) {
            return WhenDown.SUSPEND_AFTER;
        }
        long ordinary = Arrays.stream(callNanos).sorted().toArray()[CALLS_KEPT - 1 - OUTLIERS];
        return Duration.ofNanos(Math.clamp(
                (ordinary * FIRST_MULTIPLE) << Math.min(suspensions - 1, MOST_DOUBLINGS),
                WhenDown.SUSPEND_AFTER.toNanos(),
                LONGEST.toNanos()));
    }

    /** For one who asks at every report, of a trouble that the controllers will give the usual time once it is told. */
    synchronized boolean isUsedUp(boolean inTrouble) {
        long now = clockNanos.getAsLong();
        if (!troubled) {
            troubledSinceNanos = now;
        }
        troubled = inTrouble;
        return inTrouble
                && now - troubledSinceNanos
                        >= patience().minus(WhenDown.SUSPEND_AFTER).toNanos();
    }
}
