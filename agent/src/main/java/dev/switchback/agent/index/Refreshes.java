package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One layout's refreshes. Any that began after a search came will do for it, whoever asked for that one. */
final class Refreshes {

    private static final Duration SHORTEST_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    private final SearchStore store;
    private final IndexLayout layout;
    private final Rounds<Done> rounds;

    /** When the latest began, of those that have succeeded. */
    private @Nullable Long latestBeganNanos;

    Refreshes(SearchStore store, IndexLayout layout, Executor threads) {
        this.store = store;
        this.layout = layout;
        this.rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, this::refreshAndRest);
        // Nothing depends on knowing that refreshes work again, so they are tried only for a search.
        rounds.retire();
    }

    /** Whether searches see all that the layout had at that time. */
    synchronized boolean cover(long nanos) {
        return latestBeganNanos != null && latestBeganNanos - nanos > 0;
    }

    /** A refresh at the bounded rate, shared with all who wait. It fails only by timing out. */
    CompletableFuture<Done> next(Duration patience) {
        return rounds.next(patience);
    }

    Done refreshNow() {
        long began = System.nanoTime();
        store.refresh(layout);
        synchronized (this) {
            if (!cover(began)) {
                latestBeganNanos = began;
            }
        }
        return new Done();
    }

    Optional<String> trouble() {
        return rounds.trouble();
    }

    /** The pause comes after the answer, so a lone search waits for one refresh and a crowd cannot cause more than so many. */
    private void refreshAndRest(Rounds<Done>.Round round) {
        long began = System.nanoTime();
        round.answer(round.deliver(this::refreshNow));
        // A server that is short of processors gets as long again for the searches themselves.
        LockSupport.parkNanos(Math.clamp(System.nanoTime() - began, SHORTEST_REST.toNanos(), LONGEST_REST.toNanos()));
    }
}
