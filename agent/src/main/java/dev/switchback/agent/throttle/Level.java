package dev.switchback.agent.throttle;

/** How many streams may be busy on average. Its steps grow while they go one way, so it finds its place quickly and then stays near it. */
final class Level {
    /** Never nothing, so that the work ends. */
    static final double LEAST = 0.1;

    /** One bad moment, or one bad shard among many, counts for no more. */
    static final double MOST_PRESSURE = 4;

    private static final double FIRST = 1;
    private static final double SMALLEST_STEP = 0.04;
    private static final double LARGEST_STEP = 0.25;

    private double streams = FIRST;
    private double step = LARGEST_STEP;
    private boolean falling;
    private boolean reached;

    double streams() {
        return streams;
    }

    boolean isFalling() {
        return falling;
    }

    /** Whether one more may run beside so many. */
    boolean admits(long busy) {
        reached |= busy + 1 >= streams;
        return busy < streams;
    }

    /** For how many of its own lengths a chunk must be followed by a pause, for the average to come out. */
    double pause() {
        return Math.ceil(streams) / streams - 1;
    }

    /** A level that has not been tried does not rise. */
    void steer(double pressure, double most) {
        step = falling == (pressure > 1)
                ? Math.min(LARGEST_STEP, step + SMALLEST_STEP)
                : Math.max(SMALLEST_STEP, step / 2);
        falling = pressure > 1;
        if (falling || reached) {
            // A low level rises by more than its part, so agents that share a machine drift towards equal shares.
            streams += step * (1 - Math.min(pressure, MOST_PRESSURE)) * (falling ? streams : streams + 1);
        }
        streams = Math.clamp(streams, LEAST, Math.max(LEAST, most));
        reached = streams < 1;
    }

    /** For work that may be unlike the last. */
    void restart() {
        streams = FIRST;
        step = LARGEST_STEP;
        falling = false;
    }
}
