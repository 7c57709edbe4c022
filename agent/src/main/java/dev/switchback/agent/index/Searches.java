package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One index's searches. Each waits for a refresh that began after it came, and counts only if the fence stood still. */
final class Searches {

    private static final Duration DRAIN_PATIENCE = Duration.ofSeconds(10);
    private static final int AT_ONCE = 64;
    private static final Duration CLOSED_POLL = Duration.ofMillis(5);
    private static final Duration LULL_POLL = Duration.ofMillis(2);
    private static final String SILENT_SHARD = "may be behind a shard that does not answer";
    private static final String SILENT_NEW_STORE =
            "may be behind the move's new store, which does not answer; bring that back,"
                    + " run rollback --detach, or search with consistency=eventual";

    /** What the searches that share one of a layout's refreshes ask of every shard, once for all of them. */
    private record Questions(
            LatestAnswer<IndexSources.Answers> changes, LatestAnswer<IndexSources.Answer<Long>> incomplete) {}

    private final ServedIndex index;
    private final Executor threads;
    private final LongSupplier patienceClockNanos;
    private final IndexTrust trust;
    private final Rounds<Feed.Fence> checks;
    private final Map<LayoutId, Refreshes> refreshes = new ConcurrentHashMap<>();
    private final Map<LayoutId, Questions> questions = new ConcurrentHashMap<>();
    private final Map<IndexSuspension, ReturnOutlook> outlooks = new ConcurrentHashMap<>();
    private final Set<LayoutId> copied = ConcurrentHashMap.newKeySet();
    private final Queue<Long> underWaySinceNanos = new ConcurrentLinkedQueue<>();
    private final Semaphore turns = new Semaphore(AT_ONCE, true);
    private final AtomicLong latestSwitch = new AtomicLong();
    private volatile Feed.@Nullable Fence known;
    private volatile long knownSinceNanos;

    Searches(ServedIndex index, Executor threads, LongSupplier patienceClockNanos) {
        this.patienceClockNanos = patienceClockNanos;
        this.index = index;
        this.threads = threads;
        this.trust = new IndexTrust(index, threads);
        this.checks = new Rounds<>(
                "the search fence", threads, round -> round.answer(index.feed(0).fence()));
    }

    void ordersChanged() {
        List<IndexSuspension> standing = index.orders().suspensions().stream()
                .filter(step -> !step.lifted())
                .toList();
        outlooks.keySet().retainAll(standing);
        standing.forEach(step -> outlooks.computeIfAbsent(step, _ -> new ReturnOutlook(patienceClockNanos)));
    }

    /** It blocks, and fails with a {@link ProblemException}. */
    SearchReply search(SearchRequest request) throws InterruptedException {
        return search(request, () -> false);
    }

    /** The same, for one that must give up once another store feeds the index. */
    SearchReply search(SearchRequest request, BooleanSupplier superseded) throws InterruptedException {
        Long arrived = System.nanoTime();
        underWaySinceNanos.add(arrived);
        try {
            return search(request, arrived, superseded);
        } finally {
            underWaySinceNanos.remove(arrived);
        }
    }

    /**
     * Waits for the moment at which closing the fence wastes least: the searches that were here have ended, and so have
     * all that had their refresh. The rest came lately, and a switch's refresh takes the place of their own.
     */
    void awaitLull(IndexLayout serving, Duration patience) throws InterruptedException {
        long began = System.nanoTime();
        Refreshes done = refreshes(serving);
        while (System.nanoTime() - began < patience.toNanos()
                && underWaySinceNanos.stream().anyMatch(arrived -> began - arrived > 0 || done.cover(arrived))) {
            Thread.sleep(LULL_POLL);
        }
    }

    Refreshes refreshes(IndexLayout layout) {
        refreshes.keySet().removeIf(id -> index.layout(id).isEmpty());
        return refreshes.computeIfAbsent(
                layout.id(),
                _ -> new Refreshes(
                        index.store(), layout, index.slicing().shards(), () -> drainAndAsk(layout), threads));
    }

    /** The shards answer while the index is refreshed. */
    private void drainAndAsk(IndexLayout layout) {
        var _ = questions(layout).changes().since(System.nanoTime());
        index.drain(layout, shards(), DRAIN_PATIENCE);
    }

    private Questions questions(IndexLayout layout) {
        questions.keySet().removeIf(id -> index.layout(id).isEmpty());
        return questions.computeIfAbsent(
                layout.id(),
                id -> new Questions(
                        new LatestAnswer<>(
                                () -> index.sources().ask(id, SearchRequest.STORE_LIMIT),
                                IndexSources.Answers::allMatch),
                        new LatestAnswer<>(
                                () -> index.sources().incompleteRecords(id, SearchRequest.STORE_LIMIT),
                                IndexSources.Answer::fresh)));
    }

    private IntStream shards() {
        return IntStream.range(0, index.slicing().shards());
    }

    private SearchReply search(SearchRequest request, long arrived, BooleanSupplier superseded)
            throws InterruptedException {
        Patience patience = new Patience(patienceClockNanos);
        Feed.Fence seen = known;
        Feed.Fence fence =
                seen != null && seen.open() && suspended(request, seen).isEmpty() ? seen : check(patience);
        Feed.Fence tried = null;
        while (true) {
            if (superseded.getAsBoolean()) {
                // Its router sends it again.
                throw unavailable("no_orders", "other shards have come to feed the index");
            }
            Optional<IndexLayout> suspended = suspended(request, fence);
            if (suspended.isPresent()) {
                sitOutOrRefuse(request, suspended.get(), patience);
                fence = check(patience);
                continue;
            }
            if (request.layout() == null && (!fence.open() || wasTakenBack(fence))) {
                if (fence.turn() == 0 || index.orders().serving() == null) {
                    throw unavailable("index_not_ready", "the index has not been built yet");
                }
                Thread.sleep(CLOSED_POLL);
                fence = check(patience);
                continue;
            }
            if (!fence.equals(tried)) {
                patience.noteProgress();
                tried = fence;
            }
            Optional<SearchReply> reply;
            try {
                reply = run(request, fence, arrived, patience);
            } catch (StoreException e) {
                if (check(patience).equals(fence)) {
                    throw unavailable("search_unavailable", e.getMessage());
                }
                reply = Optional.empty();
            }
            Feed.Fence after = check(patience);
            if (reply.isPresent() && after.equals(fence)) {
                return reply.get();
            }
            fence = after;
        }
    }

    /** A restore of its shard may have taken the fence back past a switch, which is then made again. */
    private boolean wasTakenBack(Feed.Fence fence) {
        return latestSwitch.get() > fence.epoch().value()
                || index.orders().lastSwitch().isAfter(fence.epoch());
    }

    /** Once the orders have lifted a suspension, only a refresh is missing, and the search's own patience decides. */
    private void sitOutOrRefuse(SearchRequest request, IndexLayout layout, Patience patience)
            throws InterruptedException {
        patience.noteSteps(refreshes(layout).steps());
        boolean endsSoon = index.orders()
                .suspension(layout.id())
                .map(outlooks::get)
                .map(outlook -> outlook.isGood(() -> couldAnswer(layout)))
                .orElse(true);
        if (!endsSoon || patience.isNearlyOver()) {
            throw unavailable(
                    WhenDown.SUSPENDED,
                    "the layout is suspended, and answers no search until it has caught up; see: switchback status "
                            + request.index());
        }
        Thread.sleep(Patience.POLL);
    }

    private CompletableFuture<Boolean> couldAnswer(IndexLayout layout) {
        IndexPulse pulse = index.pulse(layout);
        pulse.beat();
        return refreshes(layout).next(DRAIN_PATIENCE).thenApply(_ -> pulse.isTrusted());
    }

    /** The fence decides. The orders are asked too, since a restore of its shard may have taken it back. */
    private Optional<IndexLayout> suspended(SearchRequest request, Feed.Fence fence) {
        return index.layouts()
                .filter(layout -> request.layout() == null
                        ? layout.id().equals(fence.serving())
                        : layout.name().equals(request.layout()))
                .filter(layout ->
                        fence.barred().contains(layout.id()) || index.orders().suspends(layout.id()))
                .findFirst();
    }

    /** Empty if the fence moved while it waited, or the layout has restarted. */
    private Optional<SearchReply> run(SearchRequest request, Feed.Fence fence, long arrived, Patience patience)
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
        if (!request.eventual() && !layout.id().equals(fence.serving())) {
            requireCopied(layout);
        }
        long fedAsOf = arrived;
        if (index.sources().hasAuthorities()) {
            IndexSources.Answer<Boolean> agreed = patience.await(
                            _ -> index.sources().authoritiesAgree(!request.eventual()))
                    .orElseThrow(() -> behind(layout, SILENT_NEW_STORE));
            if (!agreed.fresh() && !request.eventual()) {
                return IndexTrust.awaitCatchUp(layout, SILENT_NEW_STORE, patience);
            }
            if (!agreed.value()) {
                return IndexTrust.awaitCatchUp(
                        layout,
                        "lacks what changed with no write in the move's new store, until amend has carried it, or"
                                + " verify and the repair that it advises",
                        patience);
            }
            // What they were carrying may have reached the old store only now.
            fedAsOf = System.nanoTime();
        }
        Refreshes shared = refreshes(layout);
        if (!request.eventual() && !shared.suffice(request, fedAsOf) && !awaitRefresh(shared, fence, patience)) {
            return Optional.empty();
        }
        CompletableFuture<IndexSources.Answers> asked = request.eventual()
                ? index.sources().ask(layout.id(), null)
                : questions(layout).changes().since(fedAsOf);
        IndexSources.Answers answers = patience.await(_ -> asked).orElseThrow(() -> behind(layout, SILENT_SHARD));
        if (!request.eventual() && !answers.silent().isEmpty()) {
            return IndexTrust.awaitCatchUp(
                    layout, "may be behind shard " + answers.silent().getFirst() + ", which does not answer", patience);
        }
        if (!answers.changed().isEmpty()) {
            return IndexTrust.awaitCatchUp(
                    layout, "has yet to catch up with records that changed with no write", patience);
        }
        if (!turns.tryAcquire(patience.left().toNanos(), TimeUnit.NANOSECONDS)) {
            throw unavailable("search_unavailable", "too many searches are running");
        }
        // After the refresh, whose drain has found what the index rejects.
        CompletableFuture<IndexSources.Answer<Long>> counted = request.eventual()
                ? index.sources().incompleteRecords(layout.id(), null)
                : questions(layout).incomplete().since(shared.endedOr(fedAsOf));
        Optional<SearchStore.Result> found;
        try {
            found = trust.search(layout, request, patience);
        } finally {
            turns.release();
        }
        if (found.isEmpty()) {
            return Optional.empty();
        }
        long incomplete = patience.await(_ -> counted)
                .filter(count -> count.fresh() || request.eventual())
                .orElseThrow(() -> behind(layout, SILENT_SHARD))
                .value();
        return found.map(
                result -> new SearchReply(result.status(), result.body(), layout.name(), fence.epoch(), incomplete));
    }

    private void requireCopied(IndexLayout layout) {
        if (!copied.contains(layout.id())
                && !shards().allMatch(shard ->
                        index.feed(shard).checkpoints(layout.id()).copied())) {
            throw unavailable("index_not_ready", "the layout " + layout.name() + " is still being copied");
        }
        copied.add(layout.id());
    }

    /** The refresh of a layout that is being switched away from is of no use, and may never come. */
    private boolean awaitRefresh(Refreshes shared, Feed.Fence fence, Patience patience) throws InterruptedException {
        patience.noteSteps(shared.steps());
        CompletableFuture<Done> refreshed = shared.next(SearchRequest.ALL_RUNS_LIMIT);
        try {
            while (Patience.resultSoon(refreshed).isEmpty()) {
                patience.noteSteps(shared.steps());
                if (patience.isNearlyOver() || refreshed.isCompletedExceptionally()) {
                    throw unavailable(
                            "search_unavailable",
                            shared.trouble().orElse("the index did not get the writes of every shard in time"));
                }
                // Another search's reading will do here, since each checks for itself before it answers.
                boolean wasJustRead = System.nanoTime() - knownSinceNanos < Patience.POLL.toNanos();
                if (!(wasJustRead && fence.equals(known)) && !check(patience).equals(fence)) {
                    return false;
                }
            }
            patience.noteProgress();
            return true;
        } finally {
            // Or it would be made all the same, and slow a switch's own.
            refreshed.cancel(false);
        }
    }

    private Feed.Fence check(Patience patience) throws InterruptedException {
        if (!patience.left().isPositive()) {
            throw unavailable("search_unavailable", "the index is being switched, or does not answer");
        }
        Feed.Fence fence = patience.await(checks::next)
                .orElseThrow(() -> unavailable(
                        "search_unavailable",
                        "the search fence on the dataset's first shard is closed, or out of reach"));
        known = fence;
        knownSinceNanos = System.nanoTime();
        latestSwitch.accumulateAndGet(fence.epoch().value(), Math::max);
        return fence;
    }

    private static ProblemException behind(IndexLayout layout, String why) {
        return unavailable(IndexReport.BEHIND, "the index " + layout.concreteIndex() + " " + why);
    }

    private static ProblemException unavailable(String code, String why) {
        return new ProblemException(503, code, why);
    }
}
