package dev.switchback.agent.traffic;

import java.time.Duration;

/** Keeps an outbox to one entry for each record while its receiver takes nothing, since plain SQL goes on writing. */
public final class OutboxDedupe {
    private static final Duration BETWEEN = Duration.ofSeconds(5);

    private volatile long lastNanos = System.nanoTime();

    public void runIfDue(boolean outage, Runnable thin) {
        if (!outage) {
            lastNanos = System.nanoTime();
        } else if (System.nanoTime() - lastNanos > BETWEEN.toNanos()) {
            try {
                thin.run();
            } finally {
                lastNanos = System.nanoTime();
            }
        }
    }
}
