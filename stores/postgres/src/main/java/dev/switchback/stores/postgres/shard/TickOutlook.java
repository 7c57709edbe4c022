package dev.switchback.stores.postgres.shard;

import java.time.Duration;

/** What the latest calls of tick.sql's serve say of the next. The store decides each time, so a wrong guess costs only speed. */
final class TickOutlook {
    /** Short, since a hot record falls behind for as long as its writes are not folded. */
    private static final Duration LASTS = Duration.ofSeconds(1);

    /** The other requests of a group can wait for so many rounds of storing. */
    private static final int FEW_ROUNDS = 4;

    private volatile long declinesUntilNanos = System.nanoTime();
    private volatile long lackedUntilNanos = System.nanoTime();
    private volatile long unfoldedUntilNanos = System.nanoTime();

    void noteDeclined() {
        declinesUntilNanos = System.nanoTime() + LASTS.toNanos();
    }

    void noteEarlierRelease() {
        lackedUntilNanos = System.nanoTime() + LoneCalls.BETWEEN_TRIES.toNanos();
    }

    void noteRounds(long rounds, int writes) {
        if (rounds > FEW_ROUNDS && rounds > writes / FEW_ROUNDS) {
            unfoldedUntilNanos = System.nanoTime() + LASTS.toNanos();
        }
    }

    boolean isServed() {
        long now = System.nanoTime();
        return now - declinesUntilNanos >= 0 && now - lackedUntilNanos >= 0;
    }

    boolean isFolded() {
        return System.nanoTime() - unfoldedUntilNanos >= 0;
    }
}
