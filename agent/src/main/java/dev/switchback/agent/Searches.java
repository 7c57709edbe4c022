package dev.switchback.agent;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One index's searches. Each waits for a refresh that began after it came, and counts only if the fence stood still. */
final class Searches {

    /** Just less than a router waits. A search may have to sit out the refresh under way, and then its own. */
    private static final Duration PATIENCE = Duration.ofSeconds(7);

    private static final int AT_ONCE = 64;
    private static final Duration SHORTEST_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);
    private static final Duration CLOSED_POLL = Duration.ofMillis(5);

    /** The refresh of a layout that is being switched away from is of no use, and may never come. */
    private static final Duration FENCE_POLL = Duration.ofMillis(50);

    private final Index index;
    private final Executor threads;
    private final Rounds<Feed.Fence> checks;
    private final Map<LayoutId, Rounds<Done>> refreshes = new ConcurrentHashMap<>();
    private final Semaphore turns = new Semaphore(AT_ONCE, true);
    private volatile Feed.@Nullable Fence known;

    Searches(Index index, Executor threads) {
        this.index = index;
        this.threads = threads;
        this.checks = new Rounds<>(
                "the search fence", threads, round -> round.answer(index.feed(0).fence()));
    }

    /** It blocks, and fails with a {@link ProblemException}. */
    SearchReply search(SearchRequest request) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        Feed.Fence seen = known;
        Feed.Fence fence = seen != null && seen.open() ? seen : check(deadline);
        while (true) {
            if (request.layout() == null && !fence.open()) {
                if (fence.turn() == 0 || index.orders().serving() == null) {
                    throw unavailable("index_not_ready", "the index has not been built yet");
                }
                Thread.sleep(CLOSED_POLL);
                fence = check(deadline);
                continue;
            }
            Optional<SearchReply> reply;
            try {
                reply = run(request, fence, deadline);
            } catch (StoreException e) {
                if (check(deadline).equals(fence)) {
                    throw unavailable("search_unavailable", e.getMessage());
                }
                reply = Optional.empty();
            }
            Feed.Fence after = check(deadline);
            if (reply.isPresent() && (request.layout() != null || after.equals(fence))) {
                return reply.get();
            }
            fence = after;
        }
    }

    /** Empty if the fence moved while it waited. */
    private Optional<SearchReply> run(SearchRequest request, Feed.Fence fence, long deadline)
            throws InterruptedException {
        IndexLayout layout = request.layout() == null
                ? index.layout(fence.serving())
                        .orElseThrow(() -> new StoreException(
                                StoreException.Kind.NOT_READY,
                                "no_orders",
                                "this agent's orders lack the serving layout",
                                null))
                : index.layouts()
                        .filter(each -> each.name().equals(request.layout()))
                        .findFirst()
                        .orElseThrow(() -> new ProblemException(
                                404, "no_such_layout", "the index has no attached layout " + request.layout()));
        if (!request.eventual() && !awaitRefresh(layout, fence, deadline)) {
            return Optional.empty();
        }
        if (!turns.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            throw unavailable("search_unavailable", "too many searches are running");
        }
        try {
            SearchStore.Result result = index.store().search(layout, request.parameters(), request.body());
            return Optional.of(new SearchReply(result.status(), result.body(), layout.name(), fence.epoch()));
        } finally {
            turns.release();
        }
    }

    private boolean awaitRefresh(IndexLayout layout, Feed.Fence fence, long deadline) throws InterruptedException {
        refreshes.keySet().removeIf(id -> index.layout(id).isEmpty());
        Rounds<Done> rounds = refreshes.computeIfAbsent(layout.id(), _ -> refreshesOf(layout));
        CompletableFuture<Done> refreshed = rounds.next(left(deadline));
        while (true) {
            try {
                refreshed.get(FENCE_POLL.toMillis(), TimeUnit.MILLISECONDS);
                return true;
            } catch (ExecutionException late) {
                throw unavailable("search_unavailable", rounds.trouble().orElse("the index was not refreshed in time"));
            } catch (TimeoutException slow) {
                if (!check(deadline).equals(fence)) {
                    return false;
                }
            }
        }
    }

    /** The pause comes after the answer, so a lone search waits for one refresh and a crowd cannot cause more than so many. */
    private Rounds<Done> refreshesOf(IndexLayout layout) {
        Rounds<Done> rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, round -> {
            long began = System.nanoTime();
            round.answer(round.deliver(() -> {
                index.store().refresh(layout);
                return new Done();
            }));
            // A server that is short of processors gets as long again for the searches themselves.
            LockSupport.parkNanos(
                    Math.clamp(System.nanoTime() - began, SHORTEST_REST.toNanos(), LONGEST_REST.toNanos()));
        });
        // Nothing depends on knowing that refreshes work again, so they are tried only for a search.
        rounds.retire();
        return rounds;
    }

    private Feed.Fence check(long deadline) throws InterruptedException {
        try {
            Feed.Fence fence = checks.next(left(deadline)).get();
            known = fence;
            return fence;
        } catch (ExecutionException late) {
            throw unavailable(
                    "search_unavailable", "the search fence on the dataset's first shard is closed, or out of reach");
        }
    }

    private static Duration left(long deadline) {
        long nanos = deadline - System.nanoTime();
        if (nanos <= 0) {
            throw unavailable("search_unavailable", "the index is being switched, or does not answer");
        }
        return Duration.ofNanos(nanos);
    }

    private static ProblemException unavailable(String code, String why) {
        return new ProblemException(503, code, why);
    }
}
