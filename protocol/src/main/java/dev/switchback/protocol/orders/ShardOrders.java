package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The desired fences of one shard.
 *
 * @param agent who does its background work and reports on it; any agent serves its reads and writes
 * @param epoch the epoch of its latest intent; a store applies orders only if this is past what it last applied
 * @param routes the intent for each slice. Adoption, expand, contract, discard, release and readmit raise them all.
 * @param boot the {@link ShardFacts#boot} that the latest readmit admits, if there has been one. In a detached move it names the
 *     run of the old server that is trusted to hold every acknowledged write.
 * @param readmit the latest intent is that readmit. In a move, every other intent is a handoff or the contract.
 * @param suspension the latest intent is instead the suspension of a link's new store. {@code boot} then names the trusted run
 *     of the old server and, once the new store is to catch up, that one's run too.
 */
public record ShardOrders(
        @Nullable String agent,
        Epoch epoch,
        List<Route> routes,
        @Nullable String boot,
        boolean readmit,
        boolean suspension) {

    public ShardOrders(
            @Nullable String agent, Epoch epoch, List<Route> routes, @Nullable String boot, boolean readmit) {
        this(agent, epoch, routes, boot, readmit, false);
    }
}
