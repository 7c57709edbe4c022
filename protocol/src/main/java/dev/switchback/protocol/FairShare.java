package dev.switchback.protocol;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Room that several owners draw on, and that none can fill: an owner gets more only while it holds less than a multiple of
 * what is still free. So those that are stuck leave some to those whose work ends.
 */
public final class FairShare {
    private final int multiple;
    private final Map<Object, Long> held = new HashMap<>();
    private long free;

    /** A lone owner gets about {@code multiple / (multiple + 1)} of the capacity. */
    public FairShare(long capacity, int multiple) {
        this.free = capacity;
        this.multiple = multiple;
    }

    public synchronized boolean hasRoom(Object owner, long amount) {
        return amount <= free && held.getOrDefault(owner, 0L) < multiple * free;
    }

    public synchronized boolean tryTake(Object owner, long amount) {
        if (!hasRoom(owner, amount)) {
            return false;
        }
        add(owner, amount);
        return true;
    }

    public synchronized boolean tryTake(Object owner, long amount, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!tryTake(owner, amount)) {
            if (deadline - System.nanoTime() <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return true;
    }

    /** For what cannot be refused. It leaves the others that much less. */
    public synchronized void take(Object owner, long amount) {
        add(owner, amount);
    }

    public synchronized void giveBack(Object owner, long amount) {
        add(owner, -amount);
        notifyAll();
    }

    private void add(Object owner, long amount) {
        free -= amount;
        held.merge(owner, amount, (before, more) -> before + more == 0 ? null : before + more);
    }
}
