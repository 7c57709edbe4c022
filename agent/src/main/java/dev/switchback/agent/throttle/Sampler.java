package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Has a shard's writes judged ten times a second. One loop calls {@link #sample}. */
public final class Sampler {
    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SHOWN_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long PROBE_NANOS = Duration.ofMillis(10).toNanos();
    private static final int WRITES_THAT_SPARE_THE_PROBE = 5;

    /** A probe does less than an application's write, and a write under way has not yet had all of its time. */
    private static final double PROBES_FOR_A_WRITE = 1.5;

    /** The probe's commits are a load too. */
    private static final int SHARDS_PROBED_AT_FULL_RATE = 4;

    private final Supplier<Optional<Duration>> probe;
    private final WriteLatency latency;
    private final Permits permits;
    private boolean routedTrafficSeen;
    private long countedNanos = System.nanoTime();
    private int intervals;
    private int probesLately;

    /** {@code probe} makes a small write and gives the age of plain SQL's writes under way, unless the store does not answer. */
    public Sampler(Supplier<Optional<Duration>> probe, WriteLatency latency, Permits permits) {
        this.probe = probe;
        this.latency = latency;
        this.permits = permits;
    }

    /** Takes one interval. While chunks run and few writes come through us, a probe stands in for plain SQL. */
    public void sample(Supplier<Duration> replicaLag) throws InterruptedException {
        long began = System.nanoTime();
        long end = began + INTERVAL_NANOS;
        int probes = 0;
        while (permits.working() && !routedTrafficSeen && end - System.nanoTime() > 0) {
            probes += probe();
        }
        Thread.sleep(Duration.ofNanos(Math.max(0, end - System.nanoTime())));
        // Where the probe would come less often, fewer writes are as good.
        probesLately += probes;
        if (++intervals >= spacing()) {
            long now = System.nanoTime();
            routedTrafficSeen =
                    latency.between(intervals == 1 ? began : countedNanos, now).count() - probesLately
                            >= WRITES_THAT_SPARE_THE_PROBE;
            countedNanos = now;
            intervals = 0;
            probesLately = 0;
        }
        permits.observe(replicaLag.get());
    }

    /** Of the last second. */
    public double p99Millis() {
        long now = System.nanoTime();
        return Math.round(latency.between(now - SHOWN_NANOS, now).percentileMillis(99) * 100) / 100.0;
    }

    private int spacing() {
        return Math.max(1, latency.governor().shardsAtWork() / SHARDS_PROBED_AT_FULL_RATE);
    }

    /** Returns how many writes it stood for. Those that were due while it waited would have waited too. */
    private int probe() throws InterruptedException {
        long apart = PROBE_NANOS * spacing();
        long began = System.nanoTime();
        Duration ofOthers = probe.get().orElse(null);
        if (ofOthers == null) {
            Thread.sleep(Duration.ofNanos(INTERVAL_NANOS));
            return 0;
        }
        long waited = System.nanoTime() - began;
        int writes = 0;
        do {
            latency.recordWhole((long) (Math.max(waited, ofOthers.toNanos()) * PROBES_FOR_A_WRITE));
            writes++;
            waited -= apart;
        } while (waited > apart);
        Thread.sleep(Duration.ofNanos(apart));
        return writes;
    }
}
