package dev.switchback.agent;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.simulator.Agent;
import dev.switchback.stores.api.StoreDriver;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;

/** All of the production agent that lies behind its HTTP server. */
public final class SimulatedAgent implements Agent {
    private final String name;
    private final Signal news = new Signal();
    private final Shards shards;
    private long seen;

    public SimulatedAgent(String name, StoreDriver driver) {
        this.name = name;
        shards = new Shards(name, driver, null, new SimpleMeterRegistry(), news);
    }

    @Override
    public void obey(Orders orders) {
        shards.obey(orders);
    }

    @Override
    public AgentReport nextReport() throws InterruptedException {
        seen = news.await(seen, AgentReport.INTERVAL);
        return new AgentReport(name, shards.reports(), shards.indexes().reports());
    }

    @Override
    public CompletableFuture<DataReply> serve(DataRequest request) {
        return shards.serve(request);
    }

    @Override
    public CompletableFuture<DataReply> serve(SettleRequest request) {
        return shards.serve(request);
    }
}
