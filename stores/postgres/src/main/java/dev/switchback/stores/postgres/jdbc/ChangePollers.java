package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.orders.AgentReport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps the beat for every database's {@link ChangePoller}. Each asks on a thread of its own, so one that hangs delays no other. */
public final class ChangePollers implements AutoCloseable {
    private static final ThreadFactory THREADS =
            Thread.ofPlatform().name("pulse-", 0).daemon().factory();

    /** An agent that watches more databases than this asks each less often. */
    private static final int DATABASES_AT_FULL_PACE = 20;

    private static final int MOST_TICKS_FOR_A_BEAT = 5;

    private final Map<Server, ChangePoller> byServer = new ConcurrentHashMap<>();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor(THREADS);
    private final ExecutorService askers = Executors.newCachedThreadPool(THREADS);

    public ChangePoller of(Server server) {
        return byServer.computeIfAbsent(server, _ -> {
            ChangePoller pulse = new ChangePoller(server);
            long interval = AgentReport.INTERVAL.toNanos();
            AtomicLong ticks = new AtomicLong(ThreadLocalRandom.current().nextInt(MOST_TICKS_FOR_A_BEAT));
            var _ = clock.scheduleWithFixedDelay(
                    () -> tick(pulse, ticks.incrementAndGet()), interval, interval, TimeUnit.NANOSECONDS);
            return pulse;
        });
    }

    private void tick(ChangePoller pulse, long number) {
        int apart = ticksForABeat((int)
                byServer.values().stream().filter(ChangePoller::hasListeners).count());
        pulse.beatsComeEvery(AgentReport.INTERVAL.multipliedBy(apart));
        if (number % apart == 0) {
            pulse.beat(askers);
        } else {
            pulse.remind();
        }
    }

    static int ticksForABeat(int databases) {
        return Math.clamp(Math.ceilDiv(databases, DATABASES_AT_FULL_PACE), 1, MOST_TICKS_FOR_A_BEAT);
    }

    @Override
    public void close() {
        clock.shutdownNow();
        askers.shutdownNow();
    }
}
