package dev.switchback.lab.data;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps this process's snapshot transactions apart from its rewrites of tables. By PostgreSQL's own rule a rewritten table
 * looks empty to an earlier snapshot, and no checker could tell that from a loss.
 */
public final class OpenSnapshots {
    private static final int ALL = Integer.MAX_VALUE;
    private static final Semaphore TURNS = new Semaphore(ALL, true);

    private OpenSnapshots() {}

    public static <T> T during(Supplier<T> transaction) {
        TURNS.acquireUninterruptibly();
        try {
            return transaction.get();
        } finally {
            TURNS.release();
        }
    }

    /** None is open until the result is run. Empty if some stayed open for too long. */
    public static Optional<Runnable> bar(Duration patience) {
        try {
            return TURNS.tryAcquire(ALL, patience.toMillis(), TimeUnit.MILLISECONDS)
                    ? Optional.of(() -> TURNS.release(ALL))
                    : Optional.empty();
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }
}
