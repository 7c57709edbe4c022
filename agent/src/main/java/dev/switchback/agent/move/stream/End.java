package dev.switchback.agent.move.stream;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Versions;

/**
 * One end of a link, as this agent holds it.
 *
 * @param name of its shard
 */
public record End(
        String name, LayoutId layout, Side side, Fences fences, Ranges ranges, Contents contents, Versions versions) {

    End(String name, LayoutId layout, Side side) {
        this(name, layout, side, side.fences(), side.ranges(), side.contents(), side.versions());
    }

    /** Its fences, once it has been given the move's structures if it lacked them. */
    public Standing installed(DatasetOrders orders, LockAttempt attempt) {
        return fences.read().orElseGet(() -> {
            side.install(orders, attempt);
            return fences.read()
                    .orElseThrow(() -> StoreException.notReady(name + " holds the dataset outside this move"));
        });
    }

    public int amendment() {
        return side.journal().disputes().amendment();
    }
}
