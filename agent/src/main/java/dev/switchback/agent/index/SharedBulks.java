package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Joins the small writes of one layout's couriers. A document alone in a bulk costs the cluster twenty times what one of
 * many does, and each bulk that runs beside another leaves a segment of its own for the next refresh to write.
 */
final class SharedBulks {
    private static final int AT_ONCE = 2;
    private static final int LARGEST_SHARE_CHARS = 64 << 10;

    private record Share(List<Document> documents, CompletableFuture<Map<Integer, Refusal>> refusals) {}

    private final SearchStore store;
    private final IndexLayout layout;
    private final Duration longestWait;
    private final Semaphore turns = new Semaphore(AT_ONCE, true);
    private final Map<Long, List<Share>> waitingByDoor = new HashMap<>();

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
        return Objects.requireNonNull(waitingByDoor.remove(door));
    }

    private void sendInTurn(long door) {
        boolean hasTurn = awaitTurn();
        List<Share> shares = takeWaiting(door);
        try {
            List<Document> all =
                    shares.stream().flatMap(share -> share.documents().stream()).toList();
            answer(shares, store.write(layout, door, all));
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
