package dev.switchback.stores.api;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One try at a step that must lock the application out for a moment.
 *
 * @param number counts the tries, so that a store can vary the order of its locks
 * @param patience the longest that it may wait for one lock, while the application queues behind it
 * @param stillOrdered asks the controllers themselves, for a step that no fence in the store can stop
 */
public record LockAttempt(int number, Duration patience, BooleanSupplier stillOrdered) {
    /** For a step that the store's own fences guard. */
    public LockAttempt(int number, Duration patience) {
        this(number, patience, () -> true);
    }

    public LockAttempt asking(BooleanSupplier controllers) {
        return new LockAttempt(number, patience, controllers);
    }
}
