package dev.switchback.agent.throttle;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What a shard's writes were like in the latest {@link Rests}. No throttle can make them better than that. */
final class Baseline {
    /** Stalls are rare, so it takes many rests to tell how rare. */
    private static final int RESTS_KEPT = 30;

    /** The fewest whose median outvotes one bad moment. */
    private static final int RESTS_FOR_THE_P90 = 3;

    /** No mirror or distance explains a p90 of this many targets, and of this many times what it was before the work. */
    private static final double SWAMPED_TARGETS = 10;

    private static final double SWAMPED_RISE = 4;

    private final double p90BeforeMillis;
    private final Deque<Writes> latestFirst = new ArrayDeque<>();
    private final Deque<Double> latestP90s = new ArrayDeque<>();

    /**
     * The writes from {@code before} the work cast the first vote. So one rest never raises the p90: it may still have had the
     * work's queue, and by the next the work has slowed down for that.
     */
    Baseline(Writes before) {
        // A step's stall may have made over a tenth of them slow.
        p90BeforeMillis = Math.min(before.percentileMillis(90), 2 * before.percentileMillis(50));
        latestP90s.add(p90BeforeMillis);
    }

    void add(Writes rest) {
        if (rest.count() > 0) {
            keep(latestFirst, rest, RESTS_KEPT);
            keep(latestP90s, rest.percentileMillis(90), RESTS_FOR_THE_P90);
        }
    }

    private static <T> void keep(Deque<T> latest, T next, int most) {
        latest.addFirst(next);
        if (latest.size() > most) {
            latest.removeLast();
        }
    }

    double p90Millis() {
        return latestP90s.stream().sorted().toList().get((latestP90s.size() - 1) / 2);
    }

    /** A queue of that length outlasts a rest, which then says nothing of who causes it. */
    boolean isSwamped(double targetMillis) {
        return p90Millis() > Math.max(targetMillis * SWAMPED_TARGETS, p90BeforeMillis * SWAMPED_RISE);
    }

    double shareOver(double limitMillis) {
        List<Integer> stalls = latestFirst.stream()
                .flatMap(each -> each.stallsOver(limitMillis).stream())
                .toList();
        return Writes.withoutAFreak(stalls, 0)
                / Math.max(1, latestFirst.stream().mapToInt(Writes::count).sum());
    }
}
