package dev.switchback.agent.throttle;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A shard's part of the operator's limit on records a second. */
final class Cap {
    private static final long RECHECK_MILLIS = 50;

    /** A chunk holds the records of this much time, so that the work is even. */
    private static final double SHORTEST_TURN_SECONDS = 0.1;

    private static final double LONGEST_TURN_SECONDS = 2;

    /** Where round trips are slow, small chunks would keep every stream and connection busy and still miss the cap. */
    private static final int STREAMS_FOR_A_CAP = 2;

    private double recordsPerSecond;
    private double turnSeconds = SHORTEST_TURN_SECONDS;
    private long nextChunkNanos = System.nanoTime();

    /** 0 lifts it. Returns whether that is a change. */
    synchronized boolean set(double next) {
        if (next == recordsPerSecond) {
            return false;
        }
        recordsPerSecond = next;
        nextChunkNanos = System.nanoTime();
        return true;
    }

    synchronized boolean isSet() {
        return recordsPerSecond > 0;
    }

    /** Waits until a chunk is due. Returns how many of these records it may have, or 0 once it is no longer wanted. */
    synchronized int take(int records, BooleanSupplier wanted) throws InterruptedException {
        while (wanted.getAsBoolean()) {
            if (!isSet()) {
                return records;
            }
            long now = System.nanoTime();
            if (nextChunkNanos - now <= 0) {
                int size = Math.clamp(Math.round(recordsPerSecond * turnSeconds), 1, records);
                // A little credit makes up for late wake-ups, without a burst after a long pause.
                nextChunkNanos =
                        Math.max(nextChunkNanos, now - TimeUnit.MILLISECONDS.toNanos(RECHECK_MILLIS)) + nanosFor(size);
                return size;
            }
            wait(Math.clamp(TimeUnit.NANOSECONDS.toMillis(nextChunkNanos - now), 1, RECHECK_MILLIS));
        }
        return 0;
    }

    /** A chunk that outgrows its size is catching up with inserts, which no cap may keep it from. */
    synchronized void chunkTook(int size, int records, double seconds) {
        nextChunkNanos -= nanosFor(size - Math.clamp(records, 0, size));
        if (records > 0) {
            turnSeconds = Math.clamp(seconds / STREAMS_FOR_A_CAP, SHORTEST_TURN_SECONDS, LONGEST_TURN_SECONDS);
        }
        notifyAll();
    }

    private long nanosFor(int records) {
        return recordsPerSecond > 0 ? (long) (records * 1e9 / recordsPerSecond) : 0;
    }
}
