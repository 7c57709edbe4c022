package dev.switchback.router.port;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.routing.RoutingTable;
import java.util.concurrent.CompletableFuture;

/** The router's routes, and its way to the agents. A call tries for a few seconds, and fails with a problem. */
public interface PortFleet {
    RoutingTable routes();

    void watch(Runnable routesChanged);

    CompletableFuture<DataReply> settle(SettleRequest request);

    /** Routes in the reply have been taken in by the time that it completes. */
    CompletableFuture<DataReply> ask(PortRequest request);
}
