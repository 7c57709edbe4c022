package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Has this agent's routed calls wait here, and not in the server, while it replaces a dataset's functions. A call that
 * waits inside a function that is dropped fails in a way that costs it its connection, and a new one takes far longer
 * than the step. This only saves time: the server's locks keep the order, so either side goes on if it waits too long.
 */
public final class CodeSwapGate {
    private final ReentrantReadWriteLock turns = new ReentrantReadWriteLock();
    private final Duration callsEndWithin;
    private final Duration stepEndsWithin;

    CodeSwapGate() {
        this(Duration.ofMillis(20), Duration.ofMillis(500));
    }

    public CodeSwapGate(Duration callsEndWithin, Duration stepEndsWithin) {
        this.callsEndWithin = callsEndWithin;
        this.stepEndsWithin = stepEndsWithin;
    }

    /** Whether a call would now wait for a step. */
    public boolean isShut() {
        return turns.isWriteLocked() || turns.hasQueuedThreads();
    }

    public <T> T call(Supplier<T> routed) {
        return holding(turns.readLock(), stepEndsWithin, routed);
    }

    public void during(Runnable step) {
        var _ = holding(turns.writeLock(), callsEndWithin, () -> {
            step.run();
            return true;
        });
    }

    private static <T> T holding(Lock lock, Duration patience, Supplier<T> work) {
        boolean held = false;
        try {
            held = lock.tryLock(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        try {
            return work.get();
        } finally {
            if (held) {
                lock.unlock();
            }
        }
    }
}
