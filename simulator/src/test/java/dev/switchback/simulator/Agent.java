package dev.switchback.simulator;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.Trial;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An agent, whose own classes have been rewritten and so cannot be named here. */
public interface Agent {
    void obey(Orders orders);

    /** The reply to a report. */
    void want(List<Trial> wanted);

    /** One pass over a link's tombstones, such as it makes each day. */
    void sweep(DatasetOrders orders, int link);

    /** Waits until one is due. */
    AgentReport nextReport() throws InterruptedException;

    CompletableFuture<DataReply> serve(DataRequest request);

    CompletableFuture<DataReply> serve(SettleRequest request);

    CompletableFuture<DataReply> serve(ListRequest request);

    CompletableFuture<DataReply> serve(PortRequest request);
}
