package dev.switchback.agent;

import dev.switchback.agent.index.IndexConfirmer;
import dev.switchback.agent.traffic.Serving;
import dev.switchback.agent.traffic.Traffic;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.concurrent.CompletableFuture;

/** An ordinary shard's requests. */
record WholeTraffic(Traffic traffic, IndexConfirmer indexes) implements Serving {

    @Override
    public CompletableFuture<DataReply> submit(DatasetOrders orders, DataRequest request) {
        return traffic.submit(request.operations());
    }

    @Override
    public CompletableFuture<DataReply> list(DatasetOrders orders, ListRequest request) {
        return traffic.list(request);
    }

    @Override
    public CompletableFuture<DataReply> settle(SettleRequest request) {
        return indexes.settle(request);
    }

    @Override
    public CompletableFuture<DataReply> answer(PortRequest request) {
        return CompletableFuture.completedFuture(
                DataReply.failed(503, "no_orders", "this agent knows of no move of the dataset"));
    }

    @Override
    public void obey(DatasetOrders orders) {}

    @Override
    public void expire() {
        traffic.expire();
    }

    @Override
    public void retire() {
        traffic.retire();
    }
}
