package dev.switchback.agent.throttle;

import java.util.Arrays;

/** How long a shard's latest writes took, as their clients saw it. */
public final class WriteLatency {
    private static final int MOST_KEPT = 1 << 16;

    private final Hops hops;
    private final Governor governor;

    // A ring, which grows until it holds a window. Arrays give the collector nothing to trace.
    private long[] endedNanos = new long[16];
    private float[] millis = new float[16];
    private long recorded;
    private int kept;

    public WriteLatency(Hops hops, Governor governor) {
        this.hops = hops;
        this.governor = governor;
    }

    /** The one that these writes help to steer. */
    Governor governor() {
        return governor;
    }

    /** A write that came through a router, and spent this long in the agent. */
    public void record(long nanos) {
        recordWhole(nanos + hops.unseenNanos());
    }

    synchronized void recordWhole(long nanos) {
        long now = System.nanoTime();
        if (kept == millis.length
                && kept < MOST_KEPT
                && now - endedNanos[place(recorded)] < SlowWriteBudget.WINDOW.toNanos()) {
            grow();
        }
        endedNanos[place(recorded)] = now;
        millis[place(recorded)] = nanos / 1e6f;
        recorded++;
        kept = Math.min(kept + 1, millis.length);
    }

    /** With the ring written twice over, each write is at its place in the longer one. */
    private void grow() {
        endedNanos = Arrays.copyOf(endedNanos, 2 * kept);
        millis = Arrays.copyOf(millis, 2 * kept);
        System.arraycopy(endedNanos, 0, endedNanos, kept, kept);
        System.arraycopy(millis, 0, millis, kept, kept);
    }

    Writes lastWindow() {
        long now = System.nanoTime();
        return between(now - SlowWriteBudget.WINDOW.toNanos(), now);
    }

    /** Those that ended after the one moment, and by the other. */
    synchronized Writes between(long fromNanos, long toNanos) {
        long end = firstAfter(toNanos, recorded);
        long first = firstAfter(fromNanos, end);
        long[] ends = new long[(int) (end - first)];
        float[] times = new float[ends.length];
        for (int i = 0; i < ends.length; i++) {
            ends[i] = endedNanos[place(first + i)];
            times[i] = millis[place(first + i)];
        }
        return new Writes(ends, times);
    }

    private long firstAfter(long nanos, long atMost) {
        long number = atMost;
        while (number > recorded - kept && endedNanos[place(number - 1)] - nanos > 0) {
            number--;
        }
        return number;
    }

    private int place(long number) {
        return (int) number & (millis.length - 1);
    }
}
