package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The latest routes that a router has given. They only choose a pool: the port keeps SQL safe however old they are. */
final class RouteCache {
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FETCHED_AGAIN_AFTER = Duration.ofSeconds(1);
    private static final Duration AWAITED_AFTER = Duration.ofSeconds(5);
    // Epochs start again in a dataset that is released and adopted anew, so lower ones cannot be ignored for ever.
    private static final Duration OUTRANKS_OLDER_FOR = Duration.ofSeconds(10);

    private final Dataset dataset;
    private final Duration patience;
    private volatile @Nullable DatasetRoutes routes;
    private volatile @Nullable RuntimeException failure;
    private volatile long askedAtNanos = System.nanoTime();
    private long takenAtNanos;
    private CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);

    RouteCache(Dataset dataset, Duration patience) {
        this.dataset = dataset;
        this.patience = patience;
    }

    /** Under traffic they are fetched in the background, so that a router which hangs holds nobody up. */
    DatasetRoutes recent() throws SQLException {
        DatasetRoutes held = routes;
        long ageNanos = System.nanoTime() - askedAtNanos;
        if (held == null || ageNanos > AWAITED_AFTER.toNanos()) {
            return fresh();
        }
        if (ageNanos > FETCHED_AGAIN_AFTER.toNanos()) {
            var unused = refresh();
        }
        return held;
    }

    /** Asks a router now. If it does not answer, earlier routes will do. */
    DatasetRoutes fresh() throws SQLException {
        Backoff backoff = new Backoff(patience);
        do {
            refresh().join();
            DatasetRoutes held = routes;
            if (held != null) {
                return held;
            }
        } while (!backoff.isOver() && Routers.pause(backoff));
        throw new SQLTransientConnectionException(
                "no router has given the routes of " + dataset.name() + ": " + failure, "08001", failure);
    }

    /** Has the next caller wait for new ones. */
    void distrust() {
        askedAtNanos = System.nanoTime() - 2 * AWAITED_AFTER.toNanos();
    }

    /** Those who ask at about the same time share one fetch, which never fails. */
    private synchronized CompletableFuture<Void> refresh() {
        if (fetch.isDone()) {
            fetch = CompletableFuture.runAsync(this::fetch, work -> {
                Thread thread = new Thread(work, "switchback-routes");
                thread.setDaemon(true);
                thread.start();
            });
        }
        return fetch;
    }

    private void fetch() {
        try {
            offer(dataset.routes(FETCH_TIMEOUT));
        } catch (RuntimeException failed) {
            failure = failed;
        }
        askedAtNanos = System.nanoTime();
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
