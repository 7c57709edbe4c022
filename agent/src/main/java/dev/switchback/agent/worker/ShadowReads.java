package dev.switchback.agent.worker;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShadowFigures;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a sample of one shard's routed reads on both layouts. Traffic only leaves the latest key here, and the
 * shard's worker takes it after each look, so the cost does not grow with the traffic.
 */
public final class ShadowReads {
    private static final Logger LOG = LoggerFactory.getLogger(ShadowReads.class);

    private static final int READS_TIMED = 500;

    /** The verification whose verdict the reads put to the test. */
    private record Round(LayoutId layout, long number) {
        static @Nullable Round of(DatasetOrders orders) {
            MigrationOrders migration = orders.migration();
            return migration == null ? null : new Round(migration.layout().id(), migration.verifyRound());
        }
    }

    private final AtomicReference<@Nullable List<String>> latestKey = new AtomicReference<>();
    private final Deque<Mirror.ShadowRead> timed = new ArrayDeque<>();
    private @Nullable Round round;
    private @Nullable ShadowFigures figures;

    public void noteRead(List<String> key) {
        latestKey.set(key);
    }

    /** Does nothing if no read has come since the last call, or its slice is cut over. */
    void repeatLatest(DatasetOrders orders, Mirror mirror) {
        List<String> key = latestKey.getAndSet(null);
        if (key == null || !isServedByOldLayout(orders, key)) {
            return;
        }
        try {
            mirror.shadowRead(key).ifPresent(read -> count(orders, read));
        } catch (StoreException e) {
            // The client's own read met any bad key, and the looks tell of any outage. The message may quote the key.
            LOG.debug("a shadow read of {} failed with {}", orders.name(), e.code());
        }
    }

    /** Empty until a read has been compared under these orders' round of verification. */
    synchronized Optional<ShadowFigures> figures(DatasetOrders orders) {
        return round != null && round.equals(Round.of(orders)) ? Optional.ofNullable(figures) : Optional.empty();
    }

    private static boolean isServedByOldLayout(DatasetOrders orders, List<String> key) {
        SliceId slice = orders.slicing().sliceOf(key);
        return orders.shards()
                .get(slice.shard())
                .routes()
                .get(slice.bucket())
                .authority()
                .equals(orders.layout().id());
    }

    private synchronized void count(DatasetOrders orders, Mirror.ShadowRead read) {
        Optional<ShadowFigures> before = figures(orders);
        if (before.isEmpty()) {
            round = Round.of(orders);
            timed.clear();
        } else if (timed.size() == READS_TIMED) {
            timed.removeFirst();
        }
        timed.addLast(read);
        figures = new ShadowFigures(
                before.map(ShadowFigures::reads).orElse(0L) + 1,
                before.map(ShadowFigures::differences).orElse(0L) + (read.differs() ? 1 : 0),
                latency(Mirror.ShadowRead::inOld),
                latency(Mirror.ShadowRead::inNew));
    }

    private ShadowFigures.Latency latency(Function<Mirror.ShadowRead, Duration> layout) {
        double[] millis = timed.stream()
                .mapToDouble(read -> layout.apply(read).toNanos() / 1e6)
                .sorted()
                .toArray();
        return new ShadowFigures.Latency(millis[(millis.length - 1) / 2], millis[millis.length * 99 / 100]);
    }
}
