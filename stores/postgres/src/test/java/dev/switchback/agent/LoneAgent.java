package dev.switchback.agent;

import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.recovery.TombstoneBound;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.Signal;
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
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** An agent with no server, controllers or search store. Its caller gives it orders, and reads its reports. */
public final class LoneAgent implements AutoCloseable {
    public static final String NAME = "agent";

    private final Signal news = new Signal();
    private final Lifeline lifeline = new Lifeline();
    private final Shards shards;
    private long revision;
    private long seen;
    private volatile boolean isClosed;

    public LoneAgent(StoreDriver driver) {
        shards = new Shards(NAME, lifeline.to(driver), null, new SimpleMeterRegistry(), news, _ -> true);
    }

    /** Once closed it hears none, as a process that has ended. New orders would otherwise start new workers. */
    public void obey(DatasetOrders orders) {
        if (!isClosed) {
            shards.obey(new Orders(++revision, List.of(orders), List.of()));
        }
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

    /** One whole pass over the first link's tombstones, as an agent makes each day. False if it could not begin. */
    public static boolean sweep(StoreDriver driver, DatasetOrders orders) {
        StorePair ends = StorePair.open(driver, orders, 0, Thread::startVirtualThread);
        AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
        LinkSweep sweep = new LinkSweep(ends, now::get);
        now.set(Instant.EPOCH.plus(LinkSweep.FIRST));
        int turns = 0;
        while (sweep.turn()) {
            turns++;
        }
        ends.retire();
        return turns > 0;
    }

    /** What an agent does in the first link's old store as a suspension passes its first minute. Says if it swept. */
    public static boolean outlastAMinute(StoreDriver driver, DatasetOrders orders) {
        StorePair ends = StorePair.open(driver, orders, 0, Thread::startVirtualThread);
        AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
        LinkSweep sweep = new LinkSweep(ends, now::get);
        boolean swept = false;
        // Enough turns to count and to collect 200,000 version rows.
        for (int turn = 0; turn < 210; turn++) {
            swept |= sweep.turnAlone(orders.shards().getFirst());
            now.set(Instant.EPOCH.plus(TombstoneBound.REST));
        }
        ends.retire();
        return swept;
    }

    /** Once this has returned, it does nothing more in any store. */
    public void stop() {
        close();
        try {
            lifeline.cut();
        } catch (InterruptedException stopped) {
            throw new IllegalStateException(stopped);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        shards.close();
    }
}
