package dev.switchback.agent.throttle;

/**
 * The streams that an agent keeps amid noise. Where writes are slow anyway, their times drift by more than the work adds, and a
 * {@link Level} would fall in every bad spell. This moves by what each of the {@link Rests} shows beside the moments before it.
 */
final class Floor {
    /** Of the median write. */
    private static final double RISE_ALLOWED = 1.2;

    /** One comparison is of few writes. */
    private static final double MOST_BELIEVED = 2;

    /** It is slow to fall, so it stays where a mistake does little harm. */
    private static final double MOST_FOR_A_SHARD = 1.5;

    private double streams = 1;
    private double sumOfLogRises;
    private int rises;

    double streams(int shards) {
        return Math.min(streams, MOST_FOR_A_SHARD * shards);
    }

    /** Takes how many times as long a shard's median write took while {@code running} streams ran as in the rest that followed. */
    void weigh(double rise, double running, int shards) {
        sumOfLogRises += Math.log(Math.clamp(rise, 1 / MOST_BELIEVED, MOST_BELIEVED));
        if (++rises >= shards) {
            double next = Math.sqrt(streams * running * RISE_ALLOWED / Math.exp(sumOfLogRises / rises));
            streams = Math.clamp(next, Level.LEAST, MOST_FOR_A_SHARD * shards);
            sumOfLogRises = 0;
            rises = 0;
        }
    }
}
