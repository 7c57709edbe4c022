package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.ChannelFormat;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.router.port.PortFleet;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives the SQL port the routes, and a {@link Forwarder} of its own. */
final class PortCluster implements PortFleet {
    private final Routes routes;
    private final Context loop;
    private final Forwarder forwarder;

    /** The port counts its parcels itself, and no answer to a transaction that has committed may be dropped for lack of room. */
    private final Budget unbounded = new Budget(Long.MAX_VALUE / 4, 1);

    PortCluster(NodeServer server, NodeConfig config, Routes routes, Limits limits) {
        this.routes = routes;
        this.loop = server.vertx().getOrCreateContext();
        this.forwarder = new Forwarder(server, config, routes, limits, ChannelFormat.PORT);
    }

    @Override
    public RoutingTable routes() {
        return routes.table();
    }

    @Override
    public void watch(Runnable routesChanged) {
        routes.watch(routesChanged);
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        return onLoop(share -> forwarder.ask(
                request.dataset(), request.part().shard(), SettleRequest.PATH, Safety.SETTLE, request, share));
    }

    @Override
    public CompletableFuture<DataReply> ask(PortRequest request) {
        Safety safety = switch (request.question()) {
            // A server holds a large transaction for longer.
            case PortRequest.Land(var sealed) ->
                sealed.chars() > Channel.REQUEST_BYTES ? Safety.LARGE_LANDING : Safety.LANDING;
            case PortRequest.Decide _, PortRequest.Confirm _ -> Safety.SETTLE;
            case PortRequest.Routes _, PortRequest.Pass _, PortRequest.Vouch _, PortRequest.Outlast _ -> Safety.READ;
        };
        return onLoop(share -> {
            Epoch shapedAt = routes.of(request.dataset()).shapedAt();
            return forwarder
                    .ask(request.dataset(), request.link(), PortRequest.PATH, safety, request, share)
                    .andThen(outcome -> {
                        if (outcome.result() instanceof DataReply.Stale(var inStore)) {
                            routes.learn(request.dataset(), shapedAt, request.link(), inStore);
                        }
                    });
        });
    }

    private CompletableFuture<DataReply> onLoop(Function<Budget.Share, Future<DataReply>> call) {
        CompletableFuture<DataReply> reply = new CompletableFuture<>();
        loop.runOnContext(_ -> {
            Budget.Share share = unbounded.admit(() -> false);
            Future.succeededFuture(share)
                    .compose(call)
                    .andThen(_ -> share.release())
                    .onComplete(reply::complete, reply::completeExceptionally);
        });
        return reply;
    }
}
