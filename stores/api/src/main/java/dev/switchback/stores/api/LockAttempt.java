package dev.switchback.stores.api;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One try at a step that must lock the application out for a moment.
 *
 * @param number counts the tries, so that a store can vary the order of its locks
 * @param patience the longest that it may wait for one lock, while the application queues behind it
 * @param stillOrdered asks the controllers themselves, for a step that no fence in the store can stop, or that needs them next
 * @param needed how long a wait would have outlasted the transactions that defeated the last try, or zero
 */
public record LockAttempt(int number, Duration patience, BooleanSupplier stillOrdered, Duration needed) {
    /** For a step that the store's own fences guard. */
    public LockAttempt(int number, Duration patience) {
        this(number, patience, () -> true, Duration.ZERO);
    }

    public LockAttempt needing(Duration wait) {
        return new LockAttempt(number, patience, stillOrdered, wait);
    }

    /** For a step that ends an outage. It keeps its place in the queue, though the writers that are left must then wait too. */
    public LockAttempt insisting() {
        return needed.compareTo(patience) > 0 ? new LockAttempt(number, needed, stillOrdered, needed) : this;
    }

    public LockAttempt asking(BooleanSupplier controllers) {
        return new LockAttempt(number, patience, controllers, needed);
    }
}
