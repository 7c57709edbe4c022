package dev.switchback.agent.throttle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's writes of some stretch of time, in the order in which they ended. */
final class Writes {
    /** So many stalls may be anyone's doing. */
    static final int FREAKS = 2;

    private final long[] endedNanos;
    private final float[] millis;
    private float @Nullable [] sorted;

    /** Slow writes that waited at the same time. */
    record Stall(long beganNanos, long endedNanos, int writes, double longestMillis) {
        boolean meets(Stall later) {
            return later.beganNanos - endedNanos < 0;
        }

        Stall with(Stall later) {
            return new Stall(
                    beganNanos, later.endedNanos, writes + later.writes, Math.max(longestMillis, later.longestMillis));
        }
    }

    Writes(long[] endedNanos, float[] millis) {
        this.endedNanos = endedNanos;
        this.millis = millis;
    }

    int count() {
        return millis.length;
    }

    /** 0 if there are none. */
    double percentileMillis(int percentile) {
        if (sorted == null) {
            sorted = millis.clone();
            Arrays.sort(sorted);
        }
        return sorted.length == 0 ? 0 : sorted[sorted.length * percentile / 100];
    }

    /** Their median, over another. 1 if either is not known. */
    double riseOver(double medianMillis) {
        double own = percentileMillis(50);
        return own > 0 && medianMillis > 0 ? own / medianMillis : 1;
    }

    int over(double limitMillis) {
        int count = 0;
        for (float each : millis) {
            count += each > limitMillis ? 1 : 0;
        }
        return count;
    }

    /** Without the {@link #FREAKS}. */
    double usualShareOver(double limitMillis) {
        return stallsOver(limitMillis).stream()
                .map(Stall::writes)
                .sorted(Comparator.reverseOrder())
                .skip(FREAKS)
                .mapToDouble(writes -> (double) writes / count())
                .sum();
    }

    List<Stall> stallsOver(double limitMillis) {
        List<Stall> stalls = new ArrayList<>();
        for (int i = 0; i < millis.length; i++) {
            if (millis[i] > limitMillis) {
                Stall next = new Stall(endedNanos[i] - (long) (millis[i] * 1e6), endedNanos[i], 1, millis[i]);
                stalls.add(
                        !stalls.isEmpty() && stalls.getLast().meets(next)
                                ? stalls.removeLast().with(next)
                                : next);
            }
        }
        return stalls;
    }
}
