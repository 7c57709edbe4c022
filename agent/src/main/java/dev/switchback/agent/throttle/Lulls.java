package dev.switchback.agent.throttle;

/**
 * Short breaks in the work, to see whether writes are still slow without it. A bad moment, such as the cold sessions
 * after expand, would otherwise excuse slow writes for as long as the work itself keeps them slow.
 */
final class Lulls {
    /** A lull is short, so each of its moments counts for this many. */
    static final double WEIGHT = 20;

    private static final double APART_SECONDS = 2;
    private static final double LENGTH_SECONDS = 0.35;

    private double seconds;
    private boolean on;

    /** {@code excusing} says that the work ran on the belief that writes are slow anyway. */
    void pass(double passedSeconds, boolean excusing) {
        seconds = excusing ? seconds + passedSeconds : 0;
        if (seconds >= (on ? LENGTH_SECONDS : APART_SECONDS)) {
            on = !on;
            seconds = 0;
        }
    }

    boolean isOn() {
        return on;
    }

    /** A lull's first interval still has the work's last chunks. */
    boolean hasDrained() {
        return seconds > 0;
    }
}
