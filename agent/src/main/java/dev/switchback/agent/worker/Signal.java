package dev.switchback.agent.worker;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Wakes loops early. A raise between two waits is not missed, because each waiter says which one it saw last. */
public final class Signal {
    private long raises;

    public synchronized void raise() {
        raises++;
        notifyAll();
    }

    synchronized long raises() {
        return raises;
    }

    /** Raises the other signal, and waits for the raise of this one that follows. */
    void awaitAfter(Signal cause, Duration atMost) throws InterruptedException {
        long seen = raises();
        cause.raise();
        await(seen, atMost);
    }

    /** Returns the number to pass next time. */
    public synchronized long await(long seen, Duration atMost) throws InterruptedException {
        long deadline = System.nanoTime() + atMost.toNanos();
        while (raises == seen && deadline - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return raises;
    }
}
