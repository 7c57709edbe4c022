package dev.switchback.agent.throttle;

import java.time.Duration;

/**
 * What a shard's writes are held to. A p99 holds while under 1% of a window's writes are slow. Those come too seldom to steer
 * by alone, so late ones count as a warning. Each limit gives way to what the {@link Baseline} shows to happen anyway.
 *
 * @param foreignShare of the writes, those that are slow with no work beside them
 */
record Tail(double lateMillis, double slowMillis, double foreignShare) {
    static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

    /** The ratio of the p90 to the p99 on a machine that is nearly full. */
    private static final double LATE_PART_OF_TARGET = 0.65;

    /** So many late writes stop the pace from rising, even if none is slow. */
    private static final double LATE_SHARE = 0.12;

    /** A little under 1%, for the chunks that are under way when it has been spent. */
    private static final double SLOW_SHARE = 0.008;

    /** Whatever the target, the work may slow writes by this much. */
    private static final double LEAST_RISE = 1.2;

    /** Where writes are late anyway, the limit for slow ones moves by this many times as much, to stay beyond their usual tail. */
    private static final double TAIL_GROWTH = 3;

    /** Among fewer, a single slow write would count as a trend. */
    private static final int FEWEST_IN_A_WINDOW = 1_000;

    static Tail of(double targetMillis, Baseline baseline) {
        double lateMillis = targetMillis * LATE_PART_OF_TARGET;
        double slowMillis = targetMillis + TAIL_GROWTH * Math.max(0, baseline.p90Millis() - lateMillis);
        return new Tail(
                Math.max(lateMillis, baseline.p90Millis() * LEAST_RISE), slowMillis, baseline.shareOver(slowMillis));
    }

    /** From 0, if these writes leave all the room. Over 1 the work must slow down. */
    double pressure(Writes latest) {
        double ofASlowOne = 1 / (foreignShare + ownShare());
        double sum = latest.over(lateMillis) / LATE_SHARE + latest.over(slowMillis) * ofASlowOne;
        // Among few writes one slow one must still count in full, or the mean of many shards would be too low.
        return Math.min(sum / latest.count(), Math.max(Level.MOST_PRESSURE, ofASlowOne / latest.count()));
    }

    /**
     * How much the work has used of the slow writes that it may cause in a window, where 1 is all. Those from before it, as of
     * expand, take half at most: waiting does not mend a window that they have spoilt.
     */
    double spent(Writes before, Writes during) {
        double allowed = ownShare() * Math.max(FEWEST_IN_A_WINDOW, before.count() + during.count());
        double earlier = Math.clamp(before.over(slowMillis) - foreignShare * before.count(), 0, allowed / 2);
        double own = Writes.withoutAFreak(during.stallsOver(slowMillis), allowed / 4)
                - LEAST_RISE * foreignShare * during.count();
        return (earlier + Math.max(0, own)) / allowed;
    }

    /** Where writes are often slow anyway, a smaller rise than this could not be told from chance. */
    private double ownShare() {
        return Math.max(SLOW_SHARE - foreignShare, foreignShare);
    }
}
