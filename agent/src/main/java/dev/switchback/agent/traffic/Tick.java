package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How far apart a shard's groups start. An agent with many busy shards has few requests for each, and would pay for a call with
 * nearly every one. So the more of them are busy, the longer each gathers. A few busy shards have no tick.
 */
public final class Tick {
    /** For lanes that keep out of it. */
    static final Tick NONE = new Tick(Duration.ZERO);

    private static final int FEWEST_BUSY_SHARDS = 3;
    private static final long NANOS_FOR_A_BUSY_SHARD = 1_200_000;

    private final long longestNanos;
    private final AtomicInteger busyShards = new AtomicInteger();

    /** The longest leaves more than half of a p99 of 20 ms to the call. */
    public Tick() {
        this(Duration.ofMillis(8));
    }

    private Tick(Duration longest) {
        longestNanos = longest.toNanos();
    }

    /** A shard is busy while it has a request, waiting or in the store. */
    void noteBusy(boolean busy) {
        busyShards.addAndGet(busy ? 1 : -1);
    }

    long nanos() {
        int busy = busyShards.get();
        return busy < FEWEST_BUSY_SHARDS ? 0 : Math.min(longestNanos, busy * NANOS_FOR_A_BUSY_SHARD);
    }
}
