package dev.switchback.agent.throttle;

/** How many streams may be busy on average. It moves by how far the writes are from their aim. */
final class Level {
    /** Never nothing, so that the work ends. */
    static final double LEAST = 0.1;

    private static final double GAIN = 0.8;

    /**
     * Writes show nothing until the processors are full, and then many are slow at once. So near where it last fell, a level rises
     * by only this part of the gain, which grows back while all is well.
     */
    private static final double CAUTION = 0.2;

    private static final double NEAR = 0.75;
    private static final int STEERINGS_TO_FORGET = 25;

    private double streams = 1;
    private double fellFrom;
    private int steeringsSince = STEERINGS_TO_FORGET;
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

    /** A level that has not been tried does not rise. {@code most} outranks {@code least}. */
    void steer(double pressure, double least, double most) {
        if (pressure > 1) {
            fellFrom = falling ? fellFrom : streams;
            steeringsSince = 0;
            streams += GAIN * (1 - pressure) * streams;
        } else if (reached) {
            steeringsSince++;
            // A low level rises by more than its part, so agents that share a machine drift towards equal shares.
            double rise = GAIN * (1 - pressure) * (streams + 1);
            double boldness = Math.min(1, CAUTION + (double) steeringsSince / STEERINGS_TO_FORGET);
            streams += Math.clamp(NEAR * fellFrom - streams, boldness * rise, rise);
        }
        falling = pressure > 1 && streams > least;
        streams = Math.max(LEAST, Math.min(Math.max(streams, least), most));
        reached = streams < 1;
    }

    void scale(double factor) {
        streams = Math.max(LEAST, streams * factor);
    }

    /** For work that may be unlike the last. */
    void restart() {
        streams = 1;
        falling = false;
        steeringsSince = STEERINGS_TO_FORGET;
    }
}
