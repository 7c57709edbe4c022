package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Shares a pool among the datasets of one server. Each has a few connections of its own, so one whose calls all wait for
 * a lock leaves the others theirs. That holds for as many datasets at once as {@link #MOST_OWN} allows.
 */
public final class Turns {
    public static final int OWN_CONNECTIONS = 2;

    /** Of all datasets together, so that hundreds of them do not take all of a server's connections. */
    public static final int MOST_OWN = 30;

    /** Enough for the writes of some twenty old shards that fall silent at once. */
    private static final int MOST_ASIDE = 64;

    private final int common;
    private final Map<Object, Integer> held = new HashMap<>();
    private int heldInCommon;
    private int heldInAll;
    private int aside;

    /** {@code size} is what a lone dataset may hold. */
    Turns(int size) {
        this.common = size - OWN_CONNECTIONS;
    }

    /** False if none has come free in time. */
    synchronized boolean take(Object dataset, Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (heldInAll == common + MOST_OWN
                || (held.getOrDefault(dataset, 0) >= OWN_CONNECTIONS && heldInCommon == common)) {
            if (deadline - System.nanoTime() <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        heldInCommon += held.merge(dataset, 1, Integer::sum) > OWN_CONNECTIONS ? 1 : 0;
        heldInAll++;
        return true;
    }

    synchronized void giveBack(Object dataset) {
        heldInCommon -= held.merge(dataset, -1, Integer::sum) >= OWN_CONNECTIONS ? 1 : 0;
        heldInAll--;
        notifyAll();
    }

    /** Gives the turn back while its connection stays borrowed, until {@link #endAside}. False if too many are aside already. */
    synchronized boolean setAside(Object dataset) {
        if (aside == MOST_ASIDE) {
            return false;
        }
        aside++;
        giveBack(dataset);
        return true;
    }

    synchronized void endAside() {
        aside--;
    }

    /** How large the pool must be for every dataset that has asked. */
    synchronized int size() {
        return aside + common + Math.clamp(OWN_CONNECTIONS * (long) held.size(), OWN_CONNECTIONS, MOST_OWN);
    }
}
