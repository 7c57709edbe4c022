package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The desired state of one dataset.
 *
 * @param layout the layout that the dataset has; during a migration, the old one
 * @param shards during a move, one for each of the slicing's links
 * @param shapedAt the epoch since which {@code shards} have been numbered as they are: a move's start or end changes that
 * @param leftovers present, with no migration, from a move's end until the other store has been cleared
 * @param cancelForRemoval for as long, if the move is being removed: end the sessions that hold that up in either store
 */
public record DatasetOrders(
        String name,
        Stage stage,
        StoreSpec store,
        Slicing slicing,
        Layout layout,
        @Nullable MigrationOrders migration,
        List<ShardOrders> shards,
        Epoch shapedAt,
        @Nullable Leftovers leftovers,
        boolean cancelForRemoval) {
    public DatasetOrders(
            String name,
            Stage stage,
            StoreSpec store,
            Slicing slicing,
            Layout layout,
            @Nullable MigrationOrders migration,
            List<ShardOrders> shards,
            Epoch shapedAt,
            @Nullable Leftovers leftovers) {
        this(name, stage, store, slicing, layout, migration, shards, shapedAt, leftovers, false);
    }

    /** Without the other shards' parts, so as to tell whether new orders concern this one. */
    public DatasetOrders forOnly(int shard) {
        return new DatasetOrders(
                name,
                stage,
                store,
                slicing,
                layout,
                migration,
                List.of(shards.get(shard)),
                shapedAt,
                leftovers,
                cancelForRemoval);
    }

    /** Whether an agent may end the sessions whose transactions hold up these orders. */
    public boolean allowCancelling() {
        return migration == null ? cancelForRemoval : migration.cancelBlockers();
    }

    /** A dataset is {@code ADOPTING} until every shard has reported, and gone once every shard is released. */
    public enum Stage {
        ADOPTING,
        ACTIVE,
        RELEASING
    }
}
