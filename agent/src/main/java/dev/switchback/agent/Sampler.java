package dev.switchback.agent;

import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.function.Supplier;

/** Measures a shard's writes for the throttle, an interval at a time. Only its own loop calls {@link #sample}. */
final class Sampler {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
    private static final int WRITES_THAT_SPARE_THE_PROBE = 20;

    private final Runnable probe;
    private final boolean throughIndex;
    private final WriteLatency latency;
    private boolean routedTrafficSeen;
    private volatile double p99Millis;

    /** A write that passes {@code throughIndex} has a median far less steady, and may rise as much as a probe's. */
    Sampler(Runnable probe, WriteLatency latency, boolean throughIndex) {
        this.probe = probe;
        this.throughIndex = throughIndex;
        this.latency = latency;
    }

    /** Takes one interval. While chunks run and few writes come through us, a probe stands in for plain SQL. */
    void sample(Streams streams, Supplier<Duration> replicaLag) throws InterruptedException {
        long end = System.nanoTime() + AgentReport.INTERVAL.toNanos();
        int probes = 0;
        while (streams.working() && !routedTrafficSeen && end - System.nanoTime() > 0 && probe()) {
            probes++;
            Thread.sleep(PROBE_INTERVAL);
        }
        Thread.sleep(Duration.ofNanos(Math.max(0, end - System.nanoTime())));
        WriteLatency.Interval interval = latency.take();
        p99Millis = interval.p99Millis();
        routedTrafficSeen = interval.writes() - probes >= WRITES_THAT_SPARE_THE_PROBE;
        streams.observe(interval, probes > 0 || throughIndex, replicaLag.get());
    }

    /** Of the last interval. */
    double p99Millis() {
        return p99Millis;
    }

    private boolean probe() {
        long began = System.nanoTime();
        try {
            probe.run();
        } catch (StoreException unreachable) {
            return false;
        }
        latency.record(System.nanoTime() - began);
        return true;
    }
}
