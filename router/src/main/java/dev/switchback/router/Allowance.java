package dev.switchback.router;

import io.vertx.core.Future;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Keeps stalled shards, indexes or services from using up the budget of the others. One for each event loop. */
final class Allowance<K> {
    private final int most;
    private final Map<K, Integer> inFlight = new HashMap<>();

    Allowance(int most) {
        this.most = most;
    }

    /** {@code work} must not throw. */
    <T> Future<T> run(K key, Budget.Share share, Supplier<Future<T>> work) {
        Optional<Runnable> ended = inFlight.getOrDefault(key, 0) < most ? share.waitFor(key) : Optional.empty();
        if (ended.isEmpty()) {
            return Future.failedFuture(Budget.overloaded());
        }
        inFlight.merge(key, 1, Integer::sum);
        return work.get().andThen(_ -> {
            inFlight.merge(key, -1, Integer::sum);
            ended.get().run();
        });
    }
}
