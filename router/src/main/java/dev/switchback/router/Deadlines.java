package dev.switchback.router;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Timeouts of one length, of which nearly all are cancelled. They fall due in the order in which they were set, so a
 * list and one timer do for them all, at a fraction of the cost of a timer each. Used on one event loop.
 */
final class Deadlines {
    private final Vertx vertx;
    private final Duration length;
    private final long lengthNanos;

    /** Closes the ring: the oldest deadline comes after it, and the newest before it. */
    private final Deadline ends = new Deadline(0, () -> {});

    private boolean timerIsSet;

    Deadlines(Vertx vertx, Duration length) {
        this.vertx = vertx;
        this.length = length;
        this.lengthNanos = length.toNanos();
    }

    Duration length() {
        return length;
    }

    Deadline set(Runnable whenDue) {
        Deadline added = new Deadline(System.nanoTime() + lengthNanos, whenDue);
        added.before = ends.before;
        added.after = ends;
        ends.before.after = added;
        ends.before = added;
        setTimer();
        return added;
    }

    private void setTimer() {
        if (!timerIsSet && ends.after != ends) {
            timerIsSet = true;
            long leftMillis = TimeUnit.NANOSECONDS.toMillis(ends.after.dueNanos - System.nanoTime());
            vertx.setTimer(Math.max(0, leftMillis) + 1, _ -> runThoseDue());
        }
    }

    private void runThoseDue() {
        try {
            long now = System.nanoTime();
            for (Deadline oldest = ends.after; oldest != ends && oldest.dueNanos - now <= 0; oldest = ends.after) {
                oldest.cancel();
                oldest.whenDue.run();
            }
        } finally {
            timerIsSet = false;
            setTimer();
        }
    }

    static final class Deadline {
        private final long dueNanos;
        private final Runnable whenDue;
        private Deadline before = this;
        private Deadline after = this;

        private Deadline(long dueNanos, Runnable whenDue) {
            this.dueNanos = dueNanos;
            this.whenDue = whenDue;
        }

        /** Does nothing a second time, or once it has fallen due. */
        void cancel() {
            before.after = after;
            after.before = before;
            before = this;
            after = this;
        }
    }
}
