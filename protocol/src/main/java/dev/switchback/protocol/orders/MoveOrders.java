package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a migration to another store adds to its orders.
 *
 * @param store the new store
 * @param drainFirst in the stage {@code DETACHED}: the new store is believed alive, so its writes in flight may finish
 * @param detachedAt the epoch of the last detach, once the new store has been attached again as it was
 */
public record MoveOrders(
        StoreSpec store,
        MoveDesign design,
        boolean drainFirst,
        @Nullable Epoch detachedAt) {
    public MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst) {
        this(store, design, drainFirst, null);
    }
}
