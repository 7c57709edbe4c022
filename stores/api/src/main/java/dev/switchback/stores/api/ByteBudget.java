package dev.switchback.stores.api;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the parcels and documents that an agent holds at once, however many shards it works on. A thread that has
 * {@link #enter entered} keeps room for what it last read, until it reads again or leaves. A store learns the size only as it reads, so it is
 * told how much it may send, and is asked again if that was too little.
 */
public final class ByteBudget {
    /** Each byte is in memory about three times, on its way in and out. */
    private static final long PART_OF_HEAP = 16;

    /** Apart from the other, because background work waits for couriers while it holds room. */
    public static final ByteBudget FOR_COURIERS =
            new ByteBudget(Runtime.getRuntime().maxMemory() / PART_OF_HEAP);

    public static final ByteBudget FOR_BACKGROUND =
            new ByteBudget(Runtime.getRuntime().maxMemory() / PART_OF_HEAP);

    /** So much needs no room, so that ordinary writes never wait for large ones. */
    static final int UNCOUNTED_BYTES = 128 << 10;

    /** A full parcel of ordinary records. */
    static final int USUAL_BYTES = 3 << 20;

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final ThreadLocal<@Nullable Stay> CURRENT = new ThreadLocal<>();

    private final int capacity;
    private final Semaphore free;

    ByteBudget(long bytes) {
        capacity = Math.clamp(bytes, 0, Integer.MAX_VALUE);
        free = new Semaphore(capacity, true);
    }

    /** A store has sent nothing, because it has more than it was allowed. */
    public static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final long bytes;

        public Exceeded(long bytes) {
            super(bytes + " bytes");
            this.bytes = bytes;
        }
    }

    /** One thread's time in a room, or in none. */
    public static final class Stay implements AutoCloseable {
        private final @Nullable ByteBudget room;
        private final @Nullable Stay outer = CURRENT.get();
        private int held;

        private Stay(@Nullable ByteBudget room) {
            this.room = room;
        }

        private void keep(long bytes) {
            if (room != null && bytes < held) {
                room.free.release(held - (int) bytes);
                held = (int) bytes;
            }
        }

        @Override
        public void close() {
            keep(0);
            CURRENT.set(outer);
        }
    }

    public Stay enter() {
        return begin(this);
    }

    /** For reads that are made while the last one's result is still in use. Threads that each held room and waited for more would never end. */
    public static Stay besideTheLastRead() {
        return begin(null);
    }

    private static Stay begin(@Nullable ByteBudget room) {
        Stay stay = new Stay(room);
        CURRENT.set(stay);
        return stay;
    }

    /** {@code call} takes the bytes that it is allowed, and throws {@link Exceeded} rather than read more. */
    public static <T> T read(IntFunction<T> call, ToLongFunction<T> bytesOf) {
        Stay stay = CURRENT.get();
        ByteBudget room = stay == null ? null : stay.room;
        if (stay == null || room == null) {
            return call.apply(Integer.MAX_VALUE);
        }
        stay.keep(0);
        int allowed = room.take(stay, USUAL_BYTES, Duration.ZERO) ? USUAL_BYTES : UNCOUNTED_BYTES;
        while (true) {
            try {
                T result = call.apply(allowed);
                stay.keep(bytesOf.applyAsLong(result));
                return result;
            } catch (Exceeded needed) {
                stay.keep(0);
                // It may have grown by the next call.
                allowed = Math.clamp(needed.bytes + needed.bytes / 4, 0, Integer.MAX_VALUE);
                if (!room.take(stay, allowed, PATIENCE)) {
                    throw StoreException.notReady("too many large records are on their way");
                }
            }
        }
    }

    /** What is larger than the whole room gets it to itself. */
    private boolean take(Stay stay, int bytes, Duration patience) {
        try {
            int wanted = Math.min(bytes, capacity);
            boolean taken = free.tryAcquire(wanted, patience.toNanos(), TimeUnit.NANOSECONDS);
            stay.held = taken ? wanted : 0;
            return taken;
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
