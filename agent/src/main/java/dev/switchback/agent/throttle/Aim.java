package dev.switchback.agent.throttle;

/**
 * What a shard's writes are held to. The p99 itself is too noisy to steer by: most of it is stalls, which come at any pace. So
 * the pace follows the bulk of the writes, and {@link SlowWriteBudget} bounds it. Each limit gives way to what happens anyway.
 *
 * @param restingMillis the median write with no work beside it
 * @param squeezed the shard has less than one stream, or noise makes its writes slow anyway
 * @param owes a step has lately used up some of the slow writes that a p99 allows
 */
record Aim(double targetMillis, double restingMillis, boolean squeezed, boolean owes) {
    /** However near the target writes are, the work may slow them by this much. */
    private static final double LEAST_RISE = 1.1;

    /** Where they miss the target anyway, or the work would otherwise crawl. */
    private static final double MOST_RISE = 1.25;

    /** On a machine that is nearly full, this has the p99 just under the target. */
    private static final double P95_PART_OF_TARGET = 0.65;

    /** At the usual part, a hot record's shard has 0.6% of slow writes between the steps. At this one it has 0.1%. */
    private static final double P95_PART_WHILE_OWING = 0.55;

    /** Where the tail is long, the p95 must be lower: by a tenth if one write in 400 is slow. */
    private static final double WEIGHT_OF_A_SLOW_WRITE = 40;

    /** One stall, or one bad shard among many, counts for no more. */
    private static final double MOST_PRESSURE = 1.6;

    /** With a higher median, writes miss the target by themselves. */
    private static final double MEDIAN_PART_OF_TARGET = 0.4;

    /** The limit for slow writes then moves by this many times as much, to stay beyond their usual tail. */
    private static final double TAIL_GROWTH = 6;

    /**
     * Over 1 the work must slow down. The limit is the one that the writes have {@code lately} found easier. To take the easier in
     * each interval would hide every burst, which hardly moves the median.
     */
    double pressure(Writes latest, Writes lately) {
        return Math.min(MOST_PRESSURE, byRise(lately) < byTarget(lately) ? byRise(latest) : byTarget(latest));
    }

    private double byTarget(Writes writes) {
        return writes.percentileMillis(95) / (targetMillis * (owes ? P95_PART_WHILE_OWING : P95_PART_OF_TARGET))
                + WEIGHT_OF_A_SLOW_WRITE * writes.over(targetMillis) / writes.count();
    }

    /** Infinite while nothing is known of writes at rest. */
    private double byRise(Writes writes) {
        double rise = slowMillis() > targetMillis || squeezed ? MOST_RISE : LEAST_RISE;
        return writes.percentileMillis(50) / (restingMillis * rise);
    }

    double slowMillis() {
        return targetMillis + TAIL_GROWTH * Math.max(0, restingMillis - targetMillis * MEDIAN_PART_OF_TARGET);
    }

    /**
     * No mirror or distance explains a median of ten targets, and of four times what it was before the work. A queue of that
     * length outlasts a rest, which then says nothing of who causes it.
     */
    boolean isSwamped(double medianBeforeMillis) {
        return restingMillis > Math.max(10 * targetMillis, 4 * medianBeforeMillis);
    }
}
