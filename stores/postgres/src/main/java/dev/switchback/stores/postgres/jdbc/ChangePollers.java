package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.orders.AgentReport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Keeps the beat for every database's {@link ChangePoller}. Each asks on a thread of its own, so one that hangs delays no other. */
public final class ChangePollers implements AutoCloseable {
    private static final ThreadFactory THREADS =
            Thread.ofPlatform().name("pulse-", 0).daemon().factory();

    private final Map<Server, ChangePoller> byServer = new ConcurrentHashMap<>();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor(THREADS);
    private final ExecutorService askers = Executors.newCachedThreadPool(THREADS);

    public ChangePoller of(Server server) {
        return byServer.computeIfAbsent(server, _ -> {
            ChangePoller pulse = new ChangePoller(server);
            long interval = AgentReport.INTERVAL.toNanos();
            var _ = clock.scheduleWithFixedDelay(() -> pulse.beat(askers), interval, interval, TimeUnit.NANOSECONDS);
            return pulse;
        });
    }

    @Override
    public void close() {
        clock.shutdownNow();
        askers.shutdownNow();
    }
}
