package dev.switchback.agent.throttle;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.function.Supplier;

/** Measures a shard's writes for the throttle, an interval at a time. Only its own loop calls {@link #sample}. */
public final class Sampler {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);
    private static final int WRITES_THAT_SPARE_THE_PROBE = 10;

    private final Runnable probe;
    private final WriteLatency latency;
    private boolean routedTrafficSeen;
    private volatile double p99Millis;

    public Sampler(Runnable probe, WriteLatency latency) {
        this.probe = probe;
        this.latency = latency;
    }

    /** Takes one interval. While chunks run and few writes come through us, a probe stands in for plain SQL. */
    public void sample(Streams streams, Supplier<Duration> replicaLag) throws InterruptedException {
        long began = System.nanoTime();
        long end = began + INTERVAL.toNanos();
        int probes = 0;
        while (streams.working() && !routedTrafficSeen && end - System.nanoTime() > 0 && probe()) {
            probes++;
            Thread.sleep(PROBE_INTERVAL);
        }
        Thread.sleep(Duration.ofNanos(Math.max(0, end - System.nanoTime())));
        WriteLatency.Interval interval = latency.take((System.nanoTime() - began) / 1e9);
        p99Millis = interval.percentileMillis(99);
        routedTrafficSeen = interval.writes() - probes >= WRITES_THAT_SPARE_THE_PROBE;
        streams.observe(interval, replicaLag.get());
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
