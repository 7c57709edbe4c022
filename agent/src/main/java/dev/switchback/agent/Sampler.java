package dev.switchback.agent;

import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.function.Supplier;

/** Measures a shard's writes for the throttle, an interval at a time. Only its own loop calls {@link #sample}. */
final class Sampler {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
    private static final int WRITES_THAT_SPARE_THE_PROBE = 20;

    private final Workplace shard;
    private final WriteLatency latency;
    private boolean routedTrafficSeen;
    private volatile double p99Millis;

    Sampler(Workplace shard, WriteLatency latency) {
        this.shard = shard;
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
        streams.observe(interval, probes > 0, replicaLag.get());
    }

    /** Of the last interval. */
    double p99Millis() {
        return p99Millis;
    }

    private boolean probe() {
        long began = System.nanoTime();
        try {
            shard.probe();
        } catch (StoreException unreachable) {
            return false;
        }
        latency.record(System.nanoTime() - began);
        return true;
    }
}
