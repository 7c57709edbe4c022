package dev.switchback.protocol;

import java.time.Duration;

/**
 * Paces the attempts of one request. Each pause is a quarter of the time waited so far, so a request that meets a handoff
 * waits little longer than the handoff, and one that meets an outage asks only ten times a second.
 */
public final class Backoff {
    private static final long MIN_PAUSE_MILLIS = 2;
    private static final long MAX_PAUSE_MILLIS = 100;

    private final long startNanos = System.nanoTime();
    private final Duration patience;

    public Backoff(Duration patience) {
        this.patience = patience;
    }

    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    public boolean isOver() {
        return elapsed().compareTo(patience) >= 0;
    }

    public long pauseMillis() {
        return Math.max(MIN_PAUSE_MILLIS, Math.min(elapsed().toMillis() / 4, MAX_PAUSE_MILLIS));
    }
}
