package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Joins the small writes of one layout's couriers. A document alone in a bulk costs the cluster twenty times what one of
 * many does, and each bulk that runs beside another leaves a segment of its own for the next refresh to write.
 */
final class SharedBulks {
    private static final int AT_ONCE = 2;

    /** From so many in one bulk on, the next starts only after a while, and so is as full. */
    private static final int FEWEST_SHARES_TO_GATHER = 3;

    private static final Duration GATHERING_FOR_A_SHARE = Duration.ofMillis(3);
    private static final Duration USUAL_GATHERING = Duration.ofMillis(12);
    private static final Duration LONGEST_GATHERING = Duration.ofMillis(100);
    private static final int LARGEST_SHARE_CHARS = 64 << 10;

    private record Share(List<Document> documents, CompletableFuture<Map<Integer, Refusal>> refusals) {}

    private final SearchStore store;
    private final IndexLayout layout;
    private final Duration longestWait;
    private final Semaphore turns = new Semaphore(AT_ONCE, true);
    private final Map<Long, List<Share>> waitingByDoor = new HashMap<>();
    private volatile Duration latestBulk = Duration.ZERO;
    private volatile long nextStartNanos = System.nanoTime();

    /** @param longestWait after this a bulk goes without its turn, so that one which hangs holds up only its own writers */
    SharedBulks(SearchStore store, IndexLayout layout, Duration longestWait) {
        this.store = store;
        this.layout = layout;
        this.longestWait = longestWait;
    }

    /** Like {@link SearchStore#write}, but it may also fail because of another's documents. */
    Map<Integer, Refusal> write(long door, List<Document> documents) {
        long chars = documents.stream()
                .mapToLong(each -> each.id().length()
                        + Objects.requireNonNullElse(each.source(), "").length())
                .sum();
        if (chars > LARGEST_SHARE_CHARS) {
            return store.write(layout, door, documents);
        }
        Share own = new Share(documents, new CompletableFuture<>());
        if (joinsAsFirst(door, own)) {
            sendInTurn(door);
        }
        try {
            return own.refusals().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private synchronized boolean joinsAsFirst(long door, Share share) {
        List<Share> waiting = waitingByDoor.computeIfAbsent(door, _ -> new ArrayList<>());
        waiting.add(share);
        return waiting.size() == 1;
    }

    private synchronized List<Share> takeWaiting(long door) {
        List<Share> shares = Objects.requireNonNull(waitingByDoor.remove(door));
        nextStartNanos =
                System.nanoTime() + gatheringAfter(shares.size(), latestBulk).toNanos();
        return shares;
    }

    /** A slow cluster gets no more bulks at once than a quick one, although they do not wait for their turns. */
    static Duration gatheringAfter(int shares, Duration bulk) {
        return shares < FEWEST_SHARES_TO_GATHER
                ? Duration.ZERO
                : Collections.max(List.of(
                        Collections.min(List.of(GATHERING_FOR_A_SHARE.multipliedBy(shares), USUAL_GATHERING)),
                        Collections.min(List.of(bulk, LONGEST_GATHERING))));
    }

    private void sendInTurn(long door) {
        LockSupport.parkNanos(nextStartNanos - System.nanoTime());
        boolean hasTurn = awaitTurn();
        List<Share> shares = takeWaiting(door);
        try {
            List<Document> all =
                    shares.stream().flatMap(share -> share.documents().stream()).toList();
            long began = System.nanoTime();
            answer(shares, store.write(layout, door, all));
            latestBulk = Duration.ofNanos(System.nanoTime() - began);
        } catch (RuntimeException | Error failure) {
            shares.forEach(share -> share.refusals().completeExceptionally(failure));
        } finally {
            if (hasTurn) {
                turns.release();
            }
        }
    }

    private boolean awaitTurn() {
        try {
            return turns.tryAcquire(longestWait.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private static void answer(List<Share> shares, Map<Integer, Refusal> refusals) {
        int first = 0;
        for (Share share : shares) {
            Map<Integer, Refusal> own = new HashMap<>();
            for (int place = 0; place < share.documents().size(); place++) {
                Refusal refusal = refusals.get(first + place);
                if (refusal != null) {
                    own.put(place, refusal);
                }
            }
            share.refusals().complete(own);
            first += share.documents().size();
        }
    }
}
