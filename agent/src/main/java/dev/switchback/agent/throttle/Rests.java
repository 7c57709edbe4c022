package dev.switchback.agent.throttle;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Short breaks in all of an agent's work, which show how slow writes are without it. They begin by the wall clock, so agents
 * whose shards share a machine rest together, and none takes another's work for the way that things are.
 */
final class Rests {
    static final Duration APART = Duration.ofSeconds(3);

    /** It divides the other, so that an agent in doubt still meets the rest of them. */
    private static final long APART_IN_DOUBT_MILLIS = 500;

    private static final long QUIET_NANOS = Duration.ofMillis(80).toNanos();
    private static final long QUIET_IN_DOUBT_NANOS = Duration.ofMillis(200).toNanos();

    /** A queue drains only by the room that the work leaves, which may be little. */
    private static final long LONG_SETTLING_NANOS = Duration.ofSeconds(1).toNanos();

    /**
     * The part of a rest in which no chunk ran, and the queue that chunks left had drained.
     *
     * @param calledNanos until then the work ran at its full pace
     */
    record Quiet(long calledNanos, long fromNanos, long toNanos, boolean isLong) {}

    private boolean draining;
    private boolean inDoubt;
    private boolean longOneAsked;
    private boolean isLong;
    private long beganNanos;
    private long askedMillis = System.currentTimeMillis();
    private @Nullable Quiet latest;

    /** Moves on, and says whether a rest is under way. {@code settleNanos} is how long a queue takes to drain. */
    boolean advance(boolean chunksRun, boolean doubt, long settleNanos) {
        long now = System.nanoTime();
        long wallMillis = System.currentTimeMillis();
        long apart = doubt ? APART_IN_DOUBT_MILLIS : APART.toMillis();
        // The work gets at least as long as the last rest took.
        boolean mayRest = latest == null || now - latest.toNanos() >= latest.toNanos() - beganNanos;
        if (!draining && mayRest && wallMillis / apart != askedMillis / apart) {
            draining = true;
            inDoubt = doubt;
            isLong = longOneAsked && wallMillis / APART.toMillis() != askedMillis / APART.toMillis();
            beganNanos = now;
        }
        askedMillis = wallMillis;
        if (draining && !chunksRun) {
            draining = false;
            long from = now + (isLong ? Math.max(settleNanos, LONG_SETTLING_NANOS) : settleNanos);
            latest = new Quiet(
                    beganNanos, from, from + (inDoubt || isLong ? QUIET_IN_DOUBT_NANOS : QUIET_NANOS), isLong);
            longOneAsked &= !isLong;
        }
        return draining || nanosLeft() > 0;
    }

    void askForALongOne() {
        longOneAsked = true;
    }

    /** 0 outside a rest, and while its end is not known. */
    long nanosLeft() {
        return latest == null ? 0 : Math.max(0, latest.toNanos() - System.nanoTime());
    }

    @Nullable
    Quiet latest() {
        return latest;
    }
}
