package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;
import org.jspecify.annotations.Nullable;

/**
 * The layout that a finished move left in the other store, which is to be dropped: the old one after contract, the new
 * one after {@code rollback --all}. Shard {@code s} of {@code n} clears that store's shards {@code s}, {@code s + n} and
 * so on.
 *
 * @param design of the move
 * @param move the layout that the move added
 * @param aloneAt the least epoch at which a link had reported that it served alone. Absent if one never did, or an earlier release ended the move.
 */
public record Leftovers(
        StoreSpec store,
        MoveDesign design,
        LayoutId move,
        boolean contracted,
        @Nullable Epoch aloneAt) {}
