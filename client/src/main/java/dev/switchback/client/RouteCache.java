package dev.switchback.client;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The latest routes that a router has given. They only say which store to try first and when to stop waiting for one:
 * the stores' fences and settling keep a transaction safe however old they are.
 */
final class RouteCache {
    static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FRESH = Duration.ofMillis(5);
    // Epochs start again in a dataset that is released and adopted anew, so lower ones cannot be ignored for ever.
    private static final Duration OUTRANKS_OLDER_FOR = Duration.ofSeconds(10);

    private final Dataset dataset;
    private volatile @Nullable DatasetRoutes routes;
    private volatile @Nullable RuntimeException failure;
    private volatile boolean everAnswered;
    private long takenAtNanos;
    private CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);
    private long fetchedAtNanos;

    RouteCache(Dataset dataset) {
        this.dataset = dataset;
    }

    @Nullable
    DatasetRoutes latest() {
        return routes;
    }

    /** Why the last fetch failed, if it did. */
    @Nullable
    RuntimeException failure() {
        return failure;
    }

    /** Only the first fetch is waited for: without routers, SQL goes on wherever the stores allow it. */
    void awaitFirst() {
        if (!everAnswered) {
            awaitRefresh();
        }
    }

    void awaitRefresh() {
        Background.await(refreshIfOlderThan(FRESH), FETCH_TIMEOUT);
    }

    void refresh() {
        var unused = refreshIfOlderThan(FRESH);
    }

    /** Those who ask at about the same time share one fetch. It never fails. */
    synchronized CompletableFuture<Void> refreshIfOlderThan(Duration age) {
        if (fetch.isDone() && (!everAnswered || System.nanoTime() - fetchedAtNanos >= age.toNanos())) {
            fetch = CompletableFuture.runAsync(this::fetch, Background.CALLS);
        }
        return fetch;
    }

    private void fetch() {
        try {
            offer(dataset.routes(FETCH_TIMEOUT));
            failure = null;
        } catch (RuntimeException failed) {
            failure = failed;
        }
        synchronized (this) {
            fetchedAtNanos = System.nanoTime();
            everAnswered = true;
        }
    }

    private synchronized void offer(DatasetRoutes offered) {
        DatasetRoutes held = routes;
        if (held == null
                || !newest(held).isAfter(newest(offered))
                || System.nanoTime() - takenAtNanos > OUTRANKS_OLDER_FOR.toNanos()) {
            routes = offered;
            takenAtNanos = System.nanoTime();
        }
    }

    private static Epoch newest(DatasetRoutes routes) {
        return routes.shards().stream()
                .flatMap(shard -> shard.routes().stream())
                .map(Route::epoch)
                .reduce(routes.epoch(), Epoch::max);
    }
}
