package dev.switchback.lab.load;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits with no checked exception, since nothing in the lab goes on after an interrupt. */
public final class Waiting {
    private static final Duration POLL = Duration.ofMillis(20);

    private Waiting() {}

    public static void until(String what, Duration limit, BooleanSupplier condition) {
        until(what, limit, POLL, condition);
    }

    /** Asks less often as the wait grows, since each question to the controllers is an entry in their log. */
    public static void until(String what, Duration limit, Duration slowestPoll, BooleanSupplier condition) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long waitedNanos = System.nanoTime() - start;
            if (waitedNanos > limit.toNanos()) {
                throw new IllegalStateException("waited " + limit.toSeconds() + " s in vain until " + what);
            }
            sleep(Duration.ofNanos(Math.clamp(waitedNanos / 10, POLL.toNanos(), slowestPoll.toNanos())));
        }
    }

    public static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }
}
