package dev.switchback.agent.index;

import dev.switchback.protocol.search.SearchRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How long one search may still wait. It makes about ten trips in a row, so a limit on their sum would fail it on a
 * machine that is only slow. Each step that it gets further therefore gives it the whole time again, up to a limit.
 */
final class Patience {
    static final Duration POLL = Duration.ofMillis(50);

    private static final long STALL_NANOS = SearchRequest.STALL_LIMIT.toNanos();

    private static final Duration LAST_TRY = Duration.ofSeconds(1);

    private final LongSupplier clockNanos;
    private final long arrivedNanos;
    private long progressAfterNanos;
    private @Nullable Long steps;

    Patience(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.arrivedNanos = clockNanos.getAsLong();
    }

    /** Negative once it has run out. */
    Duration left() {
        return Duration.ofNanos(arrivedNanos + progressAfterNanos + STALL_NANOS - clockNanos.getAsLong());
    }

    /** A wait that knows its cause ends here, so that the client hears that one and not the next trip's. */
    boolean isNearlyOver() {
        return left().compareTo(LAST_TRY) < 0;
    }

    /** Empty if time runs out first, and the trip is then called off. One that has ended counts, however late. */
    <T> Optional<T> await(Function<Duration, CompletableFuture<T>> trip) throws InterruptedException {
        CompletableFuture<T> pending = trip.apply(SearchRequest.ALL_RUNS_LIMIT);
        try {
            Optional<T> result;
            do {
                result = resultSoon(pending);
            } while (result.isEmpty() && left().isPositive() && !pending.isCompletedExceptionally());
            return result;
        } finally {
            pending.cancel(false);
        }
    }

    static <T> Optional<T> resultSoon(CompletableFuture<T> pending) throws InterruptedException {
        try {
            return Optional.of(pending.get(POLL.toMillis(), TimeUnit.MILLISECONDS));
        } catch (ExecutionException | TimeoutException slow) {
            return Optional.empty();
        }
    }

    void noteProgress() {
        progressAfterNanos = Math.min(clockNanos.getAsLong() - arrivedNanos, SearchRequest.ALL_RUNS_LIMIT.toNanos());
    }

    /** For work that others do for it, and count: any change since the last call is progress. */
    void noteSteps(long count) {
        if (steps != null && steps != count) {
            noteProgress();
        }
        steps = count;
    }
}
