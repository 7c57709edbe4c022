package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.search.Bookmark;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One layout's refreshes. Each first sends it all that the shards have committed, since plain SQL is acknowledged with no word from
 * the index. Any that began after a search came will do for it, whoever asked for that one.
 */
final class Refreshes {

    private final SearchStore store;
    private final IndexLayout layout;
    private final Runnable drain;
    private final RefreshPace pace;
    private final Rounds<Done> rounds;
    private final AtomicLong steps = new AtomicLong();
    private final HeardBookmarks heard = new HeardBookmarks();
    private HeardBookmarks heardBeforeLatest = new HeardBookmarks();

    /** When the latest began, of those that have succeeded. */
    private @Nullable Long latestBeganNanos;

    private long latestEndedNanos = System.nanoTime();

    Refreshes(SearchStore store, IndexLayout layout, int shards, Runnable drain, Executor threads) {
        this.pace = new RefreshPace(shards);
        this.drain = drain;
        this.store = store;
        this.layout = layout;
        this.rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, this::refreshAndRest);
        // Nothing depends on knowing that refreshes work again, so they are tried only for a search.
        rounds.retire();
    }

    /** Whether searches see all that had committed at that time. */
    synchronized boolean cover(long nanos) {
        return latestBeganNanos != null && latestBeganNanos - nanos > 0;
    }

    /** When the latest refresh ended, or this time if that is later. */
    synchronized long endedOr(long nanos) {
        return latestEndedNanos - nanos > 0 ? latestEndedNanos : nanos;
    }

    /** Whether a search that came at that time would see all that it needs. */
    synchronized boolean suffice(SearchRequest request, long arrivedNanos) {
        Optional.ofNullable(request.sent()).ifPresent(heard::note);
        // A layout that does not serve may have been refreshed before the end of its copy.
        Bookmark after = request.layout() == null ? request.after() : null;
        return cover(arrivedNanos) || (after != null && heardBeforeLatest.include(after));
    }

    /** A refresh at the bounded rate, shared with all who wait. It fails only by timing out. */
    CompletableFuture<Done> next(Duration patience) {
        return rounds.next(patience);
    }

    /** Gives the time that it took of the cluster, without the wait for the shards. */
    Duration refreshNow() {
        long began = System.nanoTime();
        HeardBookmarks before = heard.copy();
        drain.run();
        if (!rounds.outage().hasFailed()) {
            steps.incrementAndGet();
        }
        long drained = System.nanoTime();
        store.refresh(layout);
        steps.incrementAndGet();
        synchronized (this) {
            if (!cover(began)) {
                latestBeganNanos = began;
                latestEndedNanos = System.nanoTime();
                heardBeforeLatest = before;
            }
        }
        return Duration.ofNanos(System.nanoTime() - drained);
    }

    /** How many drains and refreshes have ended. The drain before a refresh that is only tried again does not count. */
    long steps() {
        return steps.get();
    }

    Optional<String> trouble() {
        return rounds.trouble();
    }

    /** The pause comes after the answer, so a lone search waits for one refresh and a crowd cannot cause more than so many. */
    private void refreshAndRest(Rounds<Done>.Round round) {
        Duration took = round.deliver(this::refreshNow);
        round.answer(new Done());
        LockSupport.parkNanos(pace.restAfter(took).toNanos());
    }
}
