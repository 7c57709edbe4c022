package dev.switchback.agent;

import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.simulator.Agent;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** All of the production agent that lies behind its HTTP server. */
public final class SimulatedAgent implements Agent {
    private final String name;
    private final StoreDriver driver;
    private final Signal news = new Signal();
    private final Shards shards;
    private final Trials trials;
    private long seen;

    public SimulatedAgent(String name, StoreDriver driver) {
        this.name = name;
        this.driver = driver;
        // No run releases its dataset, so an adoption is never out of date.
        shards = new Shards(name, driver, null, new SimpleMeterRegistry(), news, _ -> true);
        trials = new Trials(shards::reaches);
    }

    @Override
    public void obey(Orders orders) {
        shards.obey(orders);
    }

    @Override
    public void sweep(DatasetOrders orders, int link) {
        StorePair ends = StorePair.open(driver, orders, link, Thread::startVirtualThread);
        AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
        LinkSweep sweep = new LinkSweep(ends, now::get);
        now.set(Instant.EPOCH.plus(LinkSweep.FIRST));
        try {
            ShardOrders own = orders.shards().get(link);
            while ((own.suspension() && own.boot().endsWith("/")) ? sweep.turnAlone(own) : sweep.turn()) {
                // Each turn takes a chunk.
            }
        } catch (StoreException tomorrow) {
            // The next one starts afresh.
        } finally {
            ends.retire();
        }
    }

    @Override
    public AgentReport nextReport() throws InterruptedException {
        seen = news.await(seen, AgentReport.INTERVAL);
        return new AgentReport(name, shards.reports(), shards.indexes().reports(), trials.reached());
    }

    @Override
    public void want(List<Trial> wanted) {
        trials.want(wanted);
    }

    @Override
    public CompletableFuture<DataReply> serve(DataRequest request) {
        return shards.serve(request);
    }

    @Override
    public CompletableFuture<DataReply> serve(SettleRequest request) {
        return shards.serve(request);
    }

    @Override
    public CompletableFuture<DataReply> serve(ListRequest request) {
        return shards.serve(request);
    }

    @Override
    public CompletableFuture<DataReply> serve(PortRequest request) {
        return shards.serve(request);
    }
}
