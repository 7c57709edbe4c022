package dev.switchback.agent.throttle;

import java.util.ArrayDeque;
import java.util.Deque;

/** What a shard's writes were like in the latest {@link Rests}. No throttle can make them better than that. */
final class Baseline {
    /** An error of a twentieth in the median is worth a whole stream, and one rest's is often twice that. */
    private static final int RESTS_KEPT = 9;

    private static final double RISE_BY_CHANCE = 1.2;
    private static final double RISE_THAT_NEEDS_PROOF = 2;
    private static final double RISE_BEYOND_NOISE = 2.5;

    private final double medianBeforeMillis;
    private double provenMillis;
    private final Deque<Writes> latestFirst = new ArrayDeque<>();

    Baseline(Writes before) {
        medianBeforeMillis = before.percentileMillis(50);
        provenMillis = medianBeforeMillis;
    }

    void add(Writes rest, boolean wasLong) {
        if (rest.count() == 0) {
            return;
        }
        if (wasLong) {
            provenMillis = Math.max(medianBeforeMillis, rest.percentileMillis(50));
            latestFirst.removeIf(earlier -> earlier.percentileMillis(50) > RISE_BY_CHANCE * provenMillis);
        }
        // Whatever made those twice as slow has passed, and would now excuse the work.
        latestFirst.removeIf(earlier -> earlier.percentileMillis(50) > 2 * rest.percentileMillis(50));
        latestFirst.addFirst(rest);
        if (latestFirst.size() > RESTS_KEPT) {
            latestFirst.removeLast();
        }
    }

    /** The work's own queue may have outlasted the rests, and so would excuse itself. Only a long rest can tell. */
    boolean needsProof(double targetMillis) {
        return medianMillis() > mostBelievedMillis(targetMillis);
    }

    /** Of the median at rest, until a long rest shows more. */
    double mostBelievedMillis(double targetMillis) {
        return Math.max(targetMillis, RISE_THAT_NEEDS_PROOF * provenMillis);
    }

    /** Whether writes with this median may be in a queue, for all that noise could explain. */
    boolean mayBeAQueue(double medianMillis, double targetMillis) {
        return medianMillis > RISE_BEYOND_NOISE * Math.min(medianMillis(), mostBelievedMillis(targetMillis));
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
