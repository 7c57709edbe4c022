package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Measures a shard's writes for the throttle, an interval at a time. One loop calls {@link #sample}. */
public final class Sampler {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);
    private static final int WRITES_THAT_SPARE_THE_PROBE = 10;

    private final BooleanSupplier probe;
    private final Permits permits;
    private final WriteLatency latency;
    private boolean routedTrafficSeen;
    private volatile double p99Millis;
    private long takenNanos = System.nanoTime();

    /** {@code probe} says whether the store answered. */
    public Sampler(BooleanSupplier probe, WriteLatency latency, Permits permits) {
        this.permits = permits;
        this.probe = probe;
        this.latency = latency;
    }

    /** Takes one interval. While chunks run and few writes come through us, a probe stands in for plain SQL. */
    public void sample(Supplier<Duration> replicaLag) throws InterruptedException {
        long end = System.nanoTime() + INTERVAL.toNanos();
        int probes = 0;
        while (permits.working() && !routedTrafficSeen && end - System.nanoTime() > 0 && probe()) {
            probes++;
            Thread.sleep(PROBE_INTERVAL.multipliedBy(permits.probeSpacing()));
        }
        Thread.sleep(Duration.ofNanos(Math.max(0, end - System.nanoTime())));
        routedTrafficSeen = take(replicaLag.get()) - probes >= WRITES_THAT_SPARE_THE_PROBE;
    }

    /** While no chunk runs, so that the throttle knows how slow writes are by themselves. It does not wait. */
    public void sampleSoFar() {
        take(Duration.ZERO);
    }

    private synchronized long take(Duration replicaLag) {
        long now = System.nanoTime();
        WriteLatency.Interval interval = latency.take((now - takenNanos) / 1e9);
        takenNanos = now;
        p99Millis = interval.percentileMillis(99);
        permits.observe(interval, replicaLag);
        return interval.writes();
    }

    /** Of the last interval. */
    public double p99Millis() {
        return p99Millis;
    }

    private boolean probe() {
        long began = System.nanoTime();
        if (!probe.getAsBoolean()) {
            return false;
        }
        latency.recordWhole(System.nanoTime() - began);
        return true;
    }
}
