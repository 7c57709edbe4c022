package dev.switchback.stores.api;

import dev.switchback.protocol.orders.DatasetOrders;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A new layout's way from empty to verified, in the order of these methods, though verification may follow the copy
 * range by range. The store keeps all progress.
 */
public interface Mirror {
    /** What a chunk returns when all that is left is done, or in another caller's hands. */
    int NOTHING_FREE = -1;

    /** Cuts the keys that existed when mirroring began into ranges. */
    void divide();

    /** Copies up to {@code size} records of some range, and returns how many it passed. */
    int copy(int size);

    /** Turns on what would have slowed or failed the copy, such as foreign keys. */
    void attach(DatasetOrders orders, LockAttempt attempt);

    /**
     * Builds the indexes that waited for the copied rows, and proves the constraints. It blocks no writer, may run beside
     * verification, and may leave a part for the next call.
     */
    void build();

    /** Starts the orders' round of verification, unless it has started. */
    void beginRound(DatasetOrders orders, LockAttempt attempt);

    /** Compares up to about {@code size} records of some range that has been copied, and returns how many. */
    int verify(int size);

    /** Gives the round its verdict if it has covered every range. */
    void finishRound();

    /** One record as read from both layouts, and how long each took. */
    record ShadowRead(boolean differs, Duration inOld, Duration inNew) {}

    /**
     * Reads a record from both layouts, once they are verified. A difference voids the verdict. Empty if they cannot be
     * compared now: a write is on its way from one to the other, or the record is a misfit.
     */
    Optional<ShadowRead> shadowRead(List<String> key);
}
