package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.concurrent.CompletableFuture;

/** Answers routers' requests for one shard, or one link of a move. */
public interface Serving {

    CompletableFuture<DataReply> submit(DatasetOrders orders, DataRequest request);

    CompletableFuture<DataReply> list(DatasetOrders orders, ListRequest request);

    CompletableFuture<DataReply> settle(SettleRequest request);

    CompletableFuture<DataReply> answer(PortRequest request);

    /** Takes in the latest orders, for the sake of the requests that are already waiting. */
    void obey(DatasetOrders orders);

    /** Answers the requests that have waited too long. */
    void expire();

    /** Answers those that have not been sent, because another instance has taken over. */
    void retire();
}
