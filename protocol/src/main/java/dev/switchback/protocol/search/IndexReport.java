package dev.switchback.protocol.search;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardProgress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One look at one shard's part of an index.
 *
 * @param look orders the looks of all agents; drawn from the shard, so a restore can take it back
 * @param ordersEpoch the {@link IndexOrders#epoch} that the agent held when it looked
 * @param facts absent if the shard did not answer
 * @param progress of the layout that is being copied or verified. Its {@code waiting} has the code
 *     {@code mirror_unavailable} while a layout refuses writes or cannot be reached.
 */
public record IndexReport(
        String index,
        int shard,
        long look,
        Epoch ordersEpoch,
        @Nullable Facts facts,
        ShardProgress progress) {

    /** The code that shard 0 is waiting with while a layout catches up after a restart, and answers no search. */
    public static final String BEHIND = "index_behind";

    /**
     * What changes rarely, and so enters the log.
     *
     * @param epoch the {@link IndexOrders#epoch} that the shard last applied; 0 if it holds nothing of this index
     * @param layouts one for each attached layout. Its faults are {@code misfits}, {@code differences} and {@code verdict_void}.
     * @param serving from shard 0 only: the route that the search fence is open at, and the stable alias follows
     * @param removed from shard 0 only: those of the orders' dropped and kept layouts that have been dealt with
     * @param conditions one for each attached layout
     */
    public record Facts(
            Epoch epoch,
            List<MirrorFacts> layouts,
            @Nullable Route serving,
            List<LayoutId> removed,
            List<Condition> conditions) {

        /** An earlier release sent and stored no conditions. */
        public Facts {
            conditions = Objects.requireNonNullElse(conditions, List.of());
        }
    }

    /**
     * Whether the shard's writers can wait for a layout.
     *
     * @param failure why they have waited too long, if they have
     * @param epoch of the last {@link IndexSuspension} that the shard has taken, or 0
     * @param barred from shard 0 only: the layout answers no search
     * @param caughtUp it is suspended, and yet has been taking the shard's writes as they come
     * @param trusted it is suspended, and has been sent whatever its disks lost in a restart
     */
    public record Condition(
            LayoutId layout,
            @Nullable String failure,
            Epoch epoch,
            boolean barred,
            boolean caughtUp,
            boolean trusted) {}
}
