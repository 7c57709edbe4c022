package dev.switchback.agent.throttle;

/** How many streams may be busy on average. It moves by how far the writes are from their aim. */
final class Level {
    /** Never nothing, so that the work ends. */
    private static final double LEAST = 0.1;

    private static final double GAIN = 0.8;

    private double streams = 1;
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
        falling = pressure > 1;
        if (falling || reached) {
            // A low level rises by more than its part, so agents that share a machine drift towards equal shares.
            streams += GAIN * (1 - pressure) * (falling ? streams : streams + 1);
        }
        streams = Math.clamp(streams, LEAST, Math.max(LEAST, most));
        reached = streams < 1;
    }

    void scale(double factor) {
        streams = Math.max(LEAST, streams * factor);
    }

    /** For work that may be unlike the last. */
    void restart() {
        streams = 1;
        falling = false;
    }
}
