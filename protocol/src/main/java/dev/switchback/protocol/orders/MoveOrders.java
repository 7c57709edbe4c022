package dev.switchback.protocol.orders;

import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;

/**
 * What a migration to another store adds to its orders.
 *
 * @param store the new store
 * @param drainFirst in the stage {@code DETACHED}: the new store is believed alive, so its writes in flight may finish
 */
public record MoveOrders(StoreSpec store, MoveDesign design, boolean drainFirst) {}
