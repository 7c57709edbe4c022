package dev.switchback.agent.throttle;

/** What a measure of the writes is without the throttled work, for the throttle cannot make it better than that. */
final class Baseline {
    private final double memorySeconds;
    private double whenQuiet;
    private double lately;

    Baseline(double memorySeconds) {
        this.memorySeconds = memorySeconds;
    }

    void observe(double measure, double seconds, boolean quiet) {
        double weight = Math.min(1, seconds / memorySeconds);
        lately += (measure - lately) * weight;
        // Work never makes writes quicker, so a bad moment while quiet is forgotten once they do better beside it.
        whenQuiet = quiet ? whenQuiet + (measure - whenQuiet) * weight : Math.min(whenQuiet, lately);
    }

    double value() {
        return whenQuiet;
    }
}
