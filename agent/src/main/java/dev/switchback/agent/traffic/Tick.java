package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How far apart a shard's groups start. An agent with many busy shards has few requests for each, and would pay for a call with
 * nearly every one. So the more of them are busy, the longer each gathers. A few busy shards have no tick.
 * Under {@link Strain} it stretches, since fewer calls are then the only way to give the machine less to do.
 */
public final class Tick {
    /** For lanes that keep out of it. */
    static final Tick NONE = new Tick(Duration.ZERO, new Strain(System::nanoTime));

    private static final int FEWEST_BUSY_SHARDS = 3;
    private static final long NANOS_FOR_A_BUSY_SHARD = 1_200_000;

    private static final int STRETCH_FOR_THE_EXCESS = 8;
    private static final long LONGEST_STRETCH_NANOS = 120_000_000;

    /** The calls of fewer cannot fill a machine, and may be slow for reasons of their own. */
    private static final int FEWEST_BUSY_SHARDS_TO_STRAIN = 5;

    private final Strain strain;
    private final long longestNanos;
    private final AtomicInteger busyShards = new AtomicInteger();

    /** The longest leaves more than half of a p99 of 20 ms to the call. */
    public Tick() {
        this(new Strain(System::nanoTime));
    }

    public Tick(Strain strain) {
        this(Duration.ofMillis(8), strain);
    }

    private Tick(Duration longest, Strain strain) {
        this.strain = strain;
        longestNanos = longest.toNanos();
    }

    /** A shard is busy while it has a request, waiting or in the store. */
    void noteBusy(boolean busy) {
        busyShards.addAndGet(busy ? 1 : -1);
    }

    long nanos() {
        int busy = busyShards.get();
        return busy < FEWEST_BUSY_SHARDS ? 0 : Math.min(longestNanos, busy * NANOS_FOR_A_BUSY_SHARD) + stretchNanos();
    }

    /** For a group with a write. */
    void noteCall(long tookNanos) {
        if (longestNanos > 0) {
            strain.noteCall(tookNanos, busyShards.get() >= FEWEST_BUSY_SHARDS_TO_STRAIN);
        }
    }

    /** Whatever waits for a tick must wait so much longer. */
    long stretchNanos() {
        return Math.min(LONGEST_STRETCH_NANOS, STRETCH_FOR_THE_EXCESS * strain.excessNanos());
    }
}
