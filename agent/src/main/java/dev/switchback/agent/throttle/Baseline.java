package dev.switchback.agent.throttle;

import java.util.ArrayDeque;
import java.util.Deque;

/** What a shard's writes were like in the latest {@link Rests}. No throttle can make them better than that. */
final class Baseline {
    /** An error of a twentieth in the median is worth a whole stream, and one rest's is often twice that. */
    private static final int RESTS_KEPT = 9;

    private static final double RISE_BY_CHANCE = 1.2;

    private final double medianBeforeMillis;
    private final Deque<Writes> latestFirst = new ArrayDeque<>();

    Baseline(Writes before) {
        medianBeforeMillis = before.percentileMillis(50);
    }

    void add(Writes rest) {
        if (rest.count() == 0) {
            return;
        }
        // Whatever made those twice as slow has passed, and would now excuse the work.
        latestFirst.removeIf(earlier -> earlier.percentileMillis(50) > 2 * rest.percentileMillis(50));
        latestFirst.addFirst(rest);
        if (latestFirst.size() > RESTS_KEPT) {
            latestFirst.removeLast();
        }
    }

    double medianBeforeMillis() {
        return medianBeforeMillis;
    }

    /** Where noise comes and goes, earlier rests say little of the present. The bound keeps a queue from excusing itself. */
    double medianAmidNoiseMillis() {
        double usual = medianMillis();
        double latest = latestFirst.isEmpty() ? 0 : latestFirst.getFirst().percentileMillis(50);
        return latest > usual * RISE_BY_CHANCE ? Math.min(latest, 2 * usual) : usual;
    }

    /** One rest is not believed: it may still have had the work's queue, and by the next the work has slowed down for that. */
    double medianMillis() {
        double[] medians = latestFirst.stream()
                .mapToDouble(rest -> rest.percentileMillis(50))
                .sorted()
                .toArray();
        return medians.length < 2 ? medianBeforeMillis : medians[(medians.length - 1) / 2];
    }
}
