package dev.switchback.agent.traffic;

import java.util.concurrent.atomic.AtomicLong;

/** Reclaims an outbox's space whenever enough entries have passed through it. */
public final class OutboxVacuum {
    private static final int ENTRIES_BETWEEN = 4_000;

    private final Runnable compact;
    private final AtomicLong cleared = new AtomicLong();

    public OutboxVacuum(Runnable compact) {
        this.compact = compact;
    }

    public void noteCleared(int entries) {
        cleared.addAndGet(entries);
    }

    /** Not for a courier's round, which writers wait for. */
    public void runIfDue() {
        if (cleared.get() >= ENTRIES_BETWEEN) {
            cleared.set(0);
            compact.run();
        }
    }
}
