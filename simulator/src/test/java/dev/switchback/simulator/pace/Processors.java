package dev.switchback.simulator.pace;

/** One machine's. Everything slows as they fill up, and past that a queue builds which takes time to drain. */
final class Processors {
    private final double cores;
    private final double coresOfTheLoad;
    private int streams;
    private double queueMillis;

    Processors(double cores, double coresOfTheLoad) {
        this.cores = cores;
        this.coresOfTheLoad = coresOfTheLoad;
    }

    void addStreams(int more) {
        streams += more;
    }

    void pass(double millis) {
        queueMillis = Math.max(0, queueMillis + (use() - 1) * millis);
    }

    /** How long something takes now that would take so long on an idle machine. */
    double stretch(double millis) {
        return millis * (1 + Math.pow(Math.min(1, use()), 8)) + queueMillis;
    }

    private double use() {
        return (coresOfTheLoad + streams) / cores;
    }
}
