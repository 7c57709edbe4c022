package dev.switchback.protocol.orders;

import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that feed a dataset's search indexes. In a move they are the old store's, which has every acknowledged write whichever
 * store serves, and from the contract on the new store's.
 *
 * @param routed the dataset's slicing, whose shards are links in a move
 */
public record Feeders(StoreSpec store, Slicing routed, boolean areNew) {

    public static Feeders of(StoreSpec store, Slicing slicing, @Nullable MigrationOrders migration) {
        MoveOrders move =
                migration != null && migration.stage() == MigrationOrders.Stage.CONTRACTING ? migration.move() : null;
        return new Feeders(move == null ? store : move.store(), slicing, move != null);
    }

    public static Feeders of(DatasetOrders dataset) {
        return of(dataset.store(), dataset.slicing(), dataset.migration());
    }

    public Slicing slicing() {
        Slicing target = routed.target();
        return areNew && target != null ? target : routed.towards(null);
    }

    public int shardOf(int link) {
        return areNew ? routed.link(link).to() : routed.link(link).from();
    }

    /** Its agent does the shard's work on the indexes. */
    public int firstLinkOf(int shard) {
        return routed.target() == null
                ? shard
                : IntStream.range(0, routed.routedShards())
                        .filter(link -> shardOf(link) == shard)
                        .findFirst()
                        .orElseThrow();
    }
}
