package dev.switchback.agent.throttle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A shard's writes of some stretch of time, in the order in which they ended. */
final class Writes {
    private final long[] endedNanos;
    private final float[] millis;

    Writes(long[] endedNanos, float[] millis) {
        this.endedNanos = endedNanos;
        this.millis = millis;
    }

    int count() {
        return millis.length;
    }

    /** 0 if there are none. */
    double percentileMillis(int percentile) {
        float[] sorted = millis.clone();
        Arrays.sort(sorted);
        return sorted.length == 0 ? 0 : sorted[sorted.length * percentile / 100];
    }

    int over(double limitMillis) {
        int count = 0;
        for (float each : millis) {
            count += each > limitMillis ? 1 : 0;
        }
        return count;
    }

    /** Slow writes that waited at the same time are one stall. Gives how many each had. */
    List<Integer> stallsOver(double limitMillis) {
        List<Integer> stalls = new ArrayList<>();
        long lastEndedNanos = 0;
        for (int i = 0; i < millis.length; i++) {
            if (millis[i] > limitMillis) {
                boolean overlaps = !stalls.isEmpty() && (endedNanos[i] - lastEndedNanos) / 1e6 < millis[i];
                stalls.add(overlaps ? stalls.removeLast() + 1 : 1);
                lastEndedNanos = endedNanos[i];
            }
        }
        return stalls;
    }

    /** One stall may be anyone's doing, so the largest counts for no more than the next, or than {@code lone}. */
    static double withoutAFreak(List<Integer> stalls, double lone) {
        List<Integer> sorted = stalls.stream().sorted(Comparator.reverseOrder()).toList();
        if (sorted.isEmpty()) {
            return 0;
        }
        double largest = Math.min(sorted.getFirst(), Math.max(lone, sorted.size() > 1 ? sorted.get(1) : 0));
        return largest + sorted.stream().skip(1).mapToInt(Integer::intValue).sum();
    }
}
