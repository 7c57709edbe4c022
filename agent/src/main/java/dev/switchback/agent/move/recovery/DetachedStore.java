package dev.switchback.agent.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Asks a detached new store how far it has come. If the controllers and the old store have both been restored, only that store
 * knows that it was attached again since.
 */
public final class DetachedStore {
    /** It may be gone for good, and the old store waits meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);
    private static final int UNREACHED_TRIES = 5;

    private final Supplier<Epoch> store;
    private String askedIn = "";
    private CompletableFuture<Optional<Epoch>> answer = CompletableFuture.completedFuture(Optional.empty());

    public DetachedStore(Supplier<Epoch> store) {
        this.store = store;
    }

    /** For one caller. It waits once for each run of the old server. Empty until the store answers, which is asked on. */
    public Optional<Epoch> highestEpoch(String oldRun) {
        if (!oldRun.equals(askedIn)) {
            answer = ask();
            answer.join();
            askedIn = oldRun;
        }
        Optional<Epoch> known = answer.getNow(Optional.empty());
        if (known.isEmpty() && answer.isDone() && answer.join().isEmpty()) {
            answer = ask();
        }
        return known;
    }

    private CompletableFuture<Optional<Epoch>> ask() {
        CompletableFuture<Optional<Epoch>> asked = new CompletableFuture<Optional<Epoch>>()
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        Thread.startVirtualThread(() -> ask(asked));
        return asked;
    }

    /** One that is only busy is asked until the time is up. */
    private void ask(CompletableFuture<Optional<Epoch>> asked) {
        for (int unreached = 0; unreached < UNREACHED_TRIES && !asked.isDone(); ) {
            try {
                asked.complete(Optional.of(store.get()));
            } catch (StoreException e) {
                unreached += e.kind() == StoreException.Kind.UNREACHABLE ? 1 : 0;
                try {
                    Thread.sleep(BETWEEN_TRIES);
                } catch (InterruptedException _) {
                    return;
                }
            }
        }
        asked.complete(Optional.empty());
    }
}
