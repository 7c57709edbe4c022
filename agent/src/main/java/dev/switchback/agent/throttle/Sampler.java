package dev.switchback.agent.throttle;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.function.Supplier;

/** Measures a shard's writes for the throttle, an interval at a time. One loop calls {@link #sample}. */
public final class Sampler {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);
    private static final int WRITES_THAT_SPARE_THE_PROBE = 10;

    private final Runnable probe;
    private final WriteLatency latency;
    private boolean routedTrafficSeen;
    private volatile double p99Millis;
    private long takenNanos = System.nanoTime();

    public Sampler(Runnable probe, WriteLatency latency) {
        this.probe = probe;
        this.latency = latency;
    }

    /** Takes one interval. While chunks run and few writes come through us, a probe stands in for plain SQL. */
    public void sample(Streams streams, Supplier<Duration> replicaLag) throws InterruptedException {
        long end = System.nanoTime() + INTERVAL.toNanos();
        int probes = 0;
        while (streams.working() && !routedTrafficSeen && end - System.nanoTime() > 0 && probe()) {
            probes++;
            Thread.sleep(PROBE_INTERVAL.multipliedBy(streams.probeSpacing()));
        }
        Thread.sleep(Duration.ofNanos(Math.max(0, end - System.nanoTime())));
        routedTrafficSeen = take(streams, replicaLag.get()) - probes >= WRITES_THAT_SPARE_THE_PROBE;
    }

    /** While no chunk runs, so that the throttle knows how slow writes are by themselves. It does not wait. */
    public void sampleSoFar(Streams streams) {
        take(streams, Duration.ZERO);
    }

    private synchronized long take(Streams streams, Duration replicaLag) {
        long now = System.nanoTime();
        WriteLatency.Interval interval = latency.take((now - takenNanos) / 1e9);
        takenNanos = now;
        p99Millis = interval.percentileMillis(99);
        streams.observe(interval, replicaLag);
        return interval.writes();
    }

    /** Of the last interval. */
    public double p99Millis() {
        return p99Millis;
    }

    private boolean probe() {
        long began = System.nanoTime();
        try {
            probe.run();
        } catch (StoreException unreachable) {
            return false;
        }
        latency.recordWhole(System.nanoTime() - began);
        return true;
    }
}
