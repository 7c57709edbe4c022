package dev.switchback.agent;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.stores.api.StoreDriver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;

/** An agent with no server, controllers or search store. Its caller gives it orders, and reads its reports. */
public final class LoneAgent implements AutoCloseable {
    public static final String NAME = "agent";

    private final Signal news = new Signal();
    private final Shards shards;
    private long revision;
    private long seen;

    public LoneAgent(StoreDriver driver) {
        shards = new Shards(NAME, driver, null, new SimpleMeterRegistry(), news, _ -> true);
    }

    public void obey(DatasetOrders orders) {
        shards.obey(new Orders(++revision, List.of(orders), List.of()));
    }

    /** Waits a little, or until a report has changed. */
    public List<ShardReport> nextReports() throws InterruptedException {
        seen = news.await(seen, Duration.ofMillis(10));
        return shards.reports();
    }

    public DataReply serve(DataRequest request) {
        return shards.serve(request).join();
    }

    public DataReply serve(ListRequest request) {
        return shards.serve(request).join();
    }

    public DataReply serve(SettleRequest request) {
        return shards.serve(request).join();
    }

    @Override
    public void close() {
        shards.close();
    }
}
