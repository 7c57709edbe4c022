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
 * @param acceptedThrough an operator has accepted the writes that gave way in the readmits up to this epoch
 */
public record MoveOrders(
        StoreSpec store,
        MoveDesign design,
        boolean drainFirst,
        @Nullable Epoch detachedAt,
        @Nullable Epoch acceptedThrough) {
    public MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst, @Nullable Epoch detachedAt) {
        this(store, design, drainFirst, detachedAt, null);
    }

    public MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst) {
        this(store, design, drainFirst, null);
    }

    public MoveOrders accepting(Epoch through) {
        return new MoveOrders(store, design, drainFirst, detachedAt, through);
    }
}
