package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lands own parcels beside the courier's rounds while the new store is far away, where waiting for the round under way adds half
 * a round trip.
 */
public final class Express {
    private final Distance distance;
    private final Duration patience;
    private final Executor threads;
    private int underWay;

    /** @param patience should be short, since only the rounds notice an outage, and are released by a suspension */
    public Express(Distance distance, Duration patience, Executor threads) {
        this.distance = distance;
        this.patience = patience;
        this.threads = threads;
    }

    void noteLanding(Duration took) {
        distance.noteCall(took);
    }

    /** Empty if it does not take the landing. The result is false if that declines, fails or is late. */
    Optional<CompletableFuture<Boolean>> offer(BooleanSupplier landing) {
        if (!enter()) {
            return Optional.empty();
        }
        CompletableFuture<Boolean> landed = new CompletableFuture<>();
        threads.execute(() -> {
            boolean outcome = false;
            try {
                outcome = landing.getAsBoolean();
            } catch (StoreException e) {
                // The round that follows meets the same failure, and tells of it.
            } finally {
                leave();
                landed.complete(outcome);
            }
        });
        return Optional.of(
                landed.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).exceptionally(_ -> false));
    }

    private synchronized boolean enter() {
        boolean may = underWay < distance.furtherCalls();
        underWay += may ? 1 : 0;
        return may;
    }

    private synchronized void leave() {
        underWay--;
    }
}
