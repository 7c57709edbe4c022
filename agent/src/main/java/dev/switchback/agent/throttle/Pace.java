package dev.switchback.agent.throttle;

import java.util.Arrays;

/**
 * The size of a shard's chunks. A chunk's time has a fixed part, its round trips and its commit, which a smaller chunk would not
 * lower. So only the rest is held to a part of the target. A tiny chunk now and then shows what is fixed.
 */
public final class Pace {
    /** The most that one shard runs side by side. */
    public static final int STREAMS = 8;

    static final int LARGEST_CHUNK = 4_000;

    private static final int FIRST_CHUNK = 128;
    static final int TINY_CHUNK = 8;
    private static final int CHUNKS_FOR_A_TINY_ONE = 32;

    /** Verification that follows the copy holds up no write, so its chunks can be longer, and cheaper. */
    private static final int CHUNKS_FOR_A_FOLLOWER = 3;

    private final Work work;
    private final double[] latestMillis = new double[3 * CHUNKS_FOR_A_TINY_ONE];
    private long given;
    private long timed;
    private double size;
    private long followed;
    private int unfollowed;

    /** A kind of chunk, and how long its records should take, as a part of the target. */
    public enum Work {
        /** A write to a record in the chunk waits for it, and so does the rest of that write's group. */
        COPY(0.5, 32),
        /** A write meets it only in the new store. */
        COPY_BETWEEN_STORES(0.9, 32),
        VERIFY(1, 32),
        /** A larger batch is a little cheaper, but keeps several of the index's threads and the agent's collector busy. */
        INDEX(1.75, 200);

        private final double partOfTarget;
        private final int smallestChunk;

        Work(double partOfTarget, int smallestChunk) {
            this.partOfTarget = partOfTarget;
            this.smallestChunk = smallestChunk;
        }
    }

    Pace(Work work) {
        this.work = work;
        size = Math.max(FIRST_CHUNK, work.smallestChunk);
        Arrays.fill(latestMillis, Double.MAX_VALUE);
    }

    int nextSize() {
        return ++given % CHUNKS_FOR_A_TINY_ONE == STREAMS ? TINY_CHUNK : (int) size;
    }

    /** Takes a chunk's size, and gives that of the follower which is due after it, or 0. */
    int toFollow(int chunkSize) {
        unfollowed += chunkSize;
        int due = ++followed % CHUNKS_FOR_A_FOLLOWER == 0 || unfollowed + chunkSize > LARGEST_CHUNK ? unfollowed : 0;
        unfollowed -= due;
        return due;
    }

    void chunkTook(int records, double millis, double targetMillis) {
        latestMillis[(int) (timed++ % latestMillis.length)] = millis;
        double fixedMillis = Arrays.stream(latestMillis).min().orElseThrow();
        // Where the fixed part is long, small chunks would spend nearly all of their time on it.
        double aimMillis = Math.max(targetMillis * work.partOfTarget, fixedMillis / 2);
        double ratio = aimMillis / Math.max(millis - fixedMillis, aimMillis / 9);
        // A chunk that was cut short, as at the end of a range, says little unless it was too long even so.
        if (records >= size / 2 || (ratio < 1 && records > TINY_CHUNK)) {
            size = Math.clamp(Math.max(size / 2, Math.sqrt(size * records * ratio)), work.smallestChunk, LARGEST_CHUNK);
        }
    }
}
