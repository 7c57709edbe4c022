package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a store holds, read in one snapshot. These change rarely, and gates decide on them, so they enter the log.
 *
 * @param boot names this run of the server; it changes at a restart, a crash recovery, a failover or a restore
 * @param admitted false until a readmit has named {@code boot}; routed traffic is refused meanwhile
 * @param epoch the {@link ShardOrders#epoch} that it last applied
 * @param routes its fences. Where it declined a cutover (a misfit came after the gate, say), a route has the intent's
 *     epoch and still the old authority. A link's slice that no store has open has a route at epoch 0.
 * @param layout its only layout, or the old one of two
 * @param mirror present while it holds two layouts
 */
public record ShardFacts(
        String boot,
        boolean admitted,
        Epoch epoch,
        List<Route> routes,
        LayoutId layout,
        @Nullable MirrorFacts mirror,
        @Nullable MoveFacts move) {

    /** A link's boot names the runs of both servers. A server that it does not need is named by the empty string. */
    public static String bootOfLink(String oldBoot, String newBoot) {
        return oldBoot + "/" + newBoot;
    }

    /** The old server's part of a link's boot, or all of an ordinary shard's. */
    public static String oldBootOf(String boot) {
        return boot.contains("/") ? boot.substring(0, boot.indexOf('/')) : boot;
    }

    public static String newBootOf(String boot) {
        return boot.substring(boot.indexOf('/') + 1);
    }

    public ShardFacts with(MoveFacts next) {
        return new ShardFacts(boot, admitted, epoch, routes, layout, mirror, next);
    }
}
