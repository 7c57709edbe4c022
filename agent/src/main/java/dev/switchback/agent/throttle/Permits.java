package dev.switchback.agent.throttle;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Says when a shard's next chunk may run, and how large it is, as the {@link Pace} allows. */
public final class Permits {
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(1);
    private static final long RECHECK_MILLIS = 50;

    private final Pace pace;
    private double recordsPerSecond;
    private long nextChunkNanos = System.nanoTime();
    private int busy;
    private boolean working;

    public Permits(SharedPace shared) {
        pace = new Pace(shared);
    }

    public synchronized void limit(Throttle throttle, int shards) {
        pace.limit(throttle);
        double cap = (double) throttle.maxRecordsPerSecond() / shards;
        if (cap != recordsPerSecond) {
            recordsPerSecond = cap;
            nextChunkNanos = System.nanoTime();
        }
    }

    synchronized void observe(WriteLatency.Interval writes, Duration replicaLag) {
        if (working) {
            pace.observe(writes, replicaLag);
            notifyAll();
        } else {
            pace.observeIdle(writes);
        }
    }

    public synchronized boolean working() {
        return working;
    }

    public synchronized Optional<String> slowed() {
        if (!working) {
            return Optional.empty();
        }
        return pace.slowed()
                .or(() -> recordsPerSecond > 0 ? Optional.of("at the rate limit") : Optional.empty())
                .or(() -> pace.isHeldBackByOthers()
                        ? Optional.of("the agent's shards share one budget")
                        : Optional.empty());
    }

    /** A rest among many shards may be long, so it ends as soon as the share has grown or the work is no longer wanted. */
    public void rest(Duration took, BooleanSupplier goOn) throws InterruptedException {
        long began = System.nanoTime();
        for (Duration left = restAfter(took);
                left.isPositive() && goOn.getAsBoolean();
                left = restAfter(took).minusNanos(System.nanoTime() - began)) {
            Thread.sleep(Collections.min(List.of(left, LONGEST_SLEEP)));
        }
    }

    synchronized int probeSpacing() {
        return pace.probeSpacing();
    }

    /** The size of the chunk to run, or 0 to stop. */
    public synchronized int takeTurn(BooleanSupplier goOn) throws InterruptedException {
        while (goOn.getAsBoolean()) {
            long now = System.nanoTime();
            long early = recordsPerSecond > 0 ? nextChunkNanos - now : 0;
            if (early <= 0 && busy < pace.streams()) {
                int size = pace.chunkSize(recordsPerSecond);
                busy++;
                // A little credit makes up for late wake-ups, without a burst after a long pause.
                nextChunkNanos =
                        Math.max(nextChunkNanos, now - TimeUnit.MILLISECONDS.toNanos(RECHECK_MILLIS)) + nanosFor(size);
                return size;
            }
            wait(early > 0 ? Math.clamp(TimeUnit.NANOSECONDS.toMillis(early), 1, RECHECK_MILLIS) : RECHECK_MILLIS);
        }
        return 0;
    }

    public synchronized void chunkTook(int size, int records, Duration took) {
        pace.chunkTook(size, records, took);
    }

    private synchronized Duration restAfter(Duration took) {
        return pace.restAfter(took);
    }

    public synchronized void endTurn(int unusedRecords) {
        busy--;
        nextChunkNanos -= nanosFor(unusedRecords);
        notifyAll();
    }

    private long nanosFor(int records) {
        return recordsPerSecond > 0 ? (long) (records * 1e9 / recordsPerSecond) : 0;
    }

    public synchronized void begin(Pace.Work work) {
        pace.begin(work);
        working = true;
    }

    public synchronized void end() {
        pace.end();
        working = false;
    }
}
