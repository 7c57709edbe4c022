package dev.switchback.router.port;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets sessions that ask the same share one call. Each is answered by a call that began after it asked. */
final class SharedCalls<T> {
    /** Whoever finds them all taken misses the agent's next round too, which begins before one of them is back. */
    private static final int UNDER_WAY = 8;

    private final Map<Object, Line<T>> lines = new HashMap<>();

    private static final class Line<T> {
        int underWay;

        @Nullable
        CompletableFuture<T> next;
    }

    /** Calls with equal keys must be interchangeable. */
    CompletableFuture<T> call(Object key, Supplier<CompletableFuture<T>> call) {
        synchronized (this) {
            Line<T> line = lines.computeIfAbsent(key, _ -> new Line<>());
            if (line.underWay == UNDER_WAY) {
                if (line.next == null) {
                    line.next = new CompletableFuture<>();
                }
                return line.next.copy();
            }
            line.underWay++;
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        run(key, call, result);
        return result;
    }

    private void run(Object key, Supplier<CompletableFuture<T>> call, CompletableFuture<T> result) {
        var _ = call.get().whenComplete((answer, failure) -> {
            CompletableFuture<T> next = takeNext(key);
            if (next != null) {
                run(key, call, next);
            }
            var _ = failure == null ? result.complete(answer) : result.completeExceptionally(failure);
        });
    }

    private synchronized @Nullable CompletableFuture<T> takeNext(Object key) {
        Line<T> line = Objects.requireNonNull(lines.get(key));
        CompletableFuture<T> next = line.next;
        line.next = null;
        if (next == null && --line.underWay == 0) {
            lines.remove(key);
        }
        return next;
    }
}
