package dev.switchback.controller.raft;

import java.time.Duration;

/** Tells when a state that Raft should end by itself has lasted too long. One thread calls this, once for each census. */
final class Impasse {
    /** So that a controller which was paused does not take its own absence for the impasse. */
    private static final int FEWEST_ROUNDS = 10;

    private final Duration firstLimit;
    private Duration limit;
    private long sinceNanos;
    private int rounds;

    Impasse(Duration limit) {
        this.firstLimit = limit;
        this.limit = limit;
    }

    /** Each yes doubles the limit, so that a machine which is only slow gets through in the end. */
    boolean isOverdue(boolean holds) {
        rounds = holds ? rounds + 1 : 0;
        if (rounds <= 1) {
            sinceNanos = System.nanoTime();
        }
        if (rounds < FEWEST_ROUNDS || System.nanoTime() - sinceNanos < limit.toNanos()) {
            return false;
        }
        rounds = 0;
        limit = limit.multipliedBy(2);
        return true;
    }

    void hasEnded() {
        limit = firstLimit;
    }
}
