package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a migration to another store adds to its orders.
 *
 * @param store the new store
 * @param drainFirst in the stage {@code DETACHED}: the new store is believed alive, so its writes in flight may finish
 * @param detachedAt the epoch of the last detach, once the new store has been attached again as it was
 * @param acceptedThrough an operator has accepted the writes that gave way in the readmits up to this epoch
 * @param givenUp in the stage {@code CONTRACTING}: the old shards that are never to be asked anything again
 */
public record MoveOrders(
        StoreSpec store,
        MoveDesign design,
        boolean drainFirst,
        @Nullable Epoch detachedAt,
        @Nullable Epoch acceptedThrough,
        List<Integer> givenUp) {
    public MoveOrders {
        givenUp = Objects.requireNonNullElse(givenUp, List.of());
    }

    public MoveOrders(
            StoreSpec store,
            MoveDesign design,
            boolean drainFirst,
            @Nullable Epoch detachedAt,
            @Nullable Epoch acceptedThrough) {
        this(store, design, drainFirst, detachedAt, acceptedThrough, List.of());
    }

    public MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst, @Nullable Epoch detachedAt) {
        this(store, design, drainFirst, detachedAt, null);
    }

    public MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst) {
        this(store, design, drainFirst, null);
    }

    public MoveOrders accepting(Epoch through) {
        return new MoveOrders(store, design, drainFirst, detachedAt, through, givenUp);
    }

    public MoveOrders withStore(StoreSpec next) {
        return new MoveOrders(next, design, false, detachedAt, acceptedThrough, givenUp);
    }

    public MoveOrders withDesign(MoveDesign next) {
        return new MoveOrders(store, next, drainFirst, detachedAt, acceptedThrough, givenUp);
    }

    public MoveOrders givingUp(List<Integer> oldShards) {
        return new MoveOrders(store, design, drainFirst, detachedAt, acceptedThrough, oldShards);
    }
}
