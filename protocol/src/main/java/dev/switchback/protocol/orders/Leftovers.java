package dev.switchback.protocol.orders;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;

/**
 * The layout that a finished move left in the other store, which is to be dropped: the old one after contract, the new
 * one after {@code rollback --all}. Shard {@code s} of {@code n} clears that store's shards {@code s}, {@code s + n} and
 * so on.
 *
 * @param design of the move
 * @param move the layout that the move added
 */
public record Leftovers(StoreSpec store, MoveDesign design, LayoutId move, boolean contracted) {}
