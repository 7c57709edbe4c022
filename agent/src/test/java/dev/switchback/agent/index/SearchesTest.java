package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.Bookmark;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Source;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A switch or a suspension overtakes a search. The old layout's refresh never ends. */
class SearchesTest {
    private static final IndexLayout OLD = layout("old", 2);
    private static final IndexLayout NEW = layout("new", 5);
    private static final SearchRequest ORDINARY = new SearchRequest("staff", Map.of(), "", false, null);
    private static final Duration SLOW_STEP = Duration.ofSeconds(8);

    private final AtomicReference<Feed.Fence> fence = new AtomicReference<>(openAt(OLD));
    private final CompletableFuture<Boolean> oldRefreshBegan = new CompletableFuture<>();
    private final CompletableFuture<Boolean> testEnded = new CompletableFuture<>();
    private final AtomicInteger newRefreshes = new AtomicInteger();
    private final AtomicInteger fenceReads = new AtomicInteger();
    private final ServedIndex index = index();
    private volatile Duration tick = Duration.ZERO;
    private final AtomicLong clock = new AtomicLong();
    private final Searches searches =
            new Searches(index, Thread::startVirtualThread, () -> clock.addAndGet(tick.toNanos()));
    private volatile Runnable duringRefresh = () -> {};
    private volatile IntConsumer beforeFenceRead = _ -> {};
    private volatile Runnable duringSearch = () -> {};
    private volatile BooleanSupplier shardSays = () -> true;
    private volatile boolean copied = true;
    private volatile long rejected;
    private volatile List<Feed.Entry> outbox = List.of();
    private volatile int refreshesBeforeSending = -1;

    @AfterEach
    void endTheOldRefresh() {
        testEnded.complete(true);
    }

    @Test
    void thatOfTheSwitchWillDo() throws Exception {
        FutureTask<SearchReply> search = waitingSearch();
        searches.refreshes(NEW).refreshNow();
        fence.set(openAt(NEW));

        assertThat(search.get().layout()).isEqualTo("new");
        assertThat(newRefreshes).hasValue(1);
    }

    @Test
    void oneFromBeforeItCameWillNot() throws Exception {
        searches.refreshes(NEW).refreshNow();
        FutureTask<SearchReply> search = waitingSearch();
        fence.set(openAt(NEW));

        assertThat(search.get().layout()).isEqualTo("new");
        assertThat(newRefreshes).hasValue(2);
    }

    @Test
    void aBookmarkSparesTheRefreshOnlyIfOneHasBegunSinceItsRouterPassedIt() throws InterruptedException {
        fence.set(openAt(NEW));
        assertThat(refreshesFor(new Bookmark("a", 1), new Bookmark("a", 5))).isOne();
        assertThat(refreshesFor(new Bookmark("a", 4), new Bookmark("b", 1))).isZero();
        assertThat(refreshesFor(new Bookmark("a", 4), new Bookmark("a", 7))).isZero();
        assertThat(refreshesFor(new Bookmark("a", 6), new Bookmark("a", 8))).isOne();
        for (int count = 2; count <= 3; count++) {
            assertThat(refreshesFor(new Bookmark("a", 9), new Bookmark("b", count)))
                    .isOne();
        }
    }

    private int refreshesFor(Bookmark after, Bookmark sent) throws InterruptedException {
        searches.search(new SearchRequest("staff", Map.of(), "", false, null, after, sent));
        return newRefreshes.getAndSet(0);
    }

    @Test
    void aSearchOfANamedLayoutThatASuspensionOvertookIsRefused() {
        SearchRequest named = new SearchRequest("staff", Map.of(), "", true, "new");
        duringSearch = () -> fence.set(new Feed.Fence(Epoch.NONE, Epoch.NONE, 3, true, OLD.id(), List.of(NEW.id())));

        beforeFenceRead = _ -> pass(Duration.ofMillis(500));
        assertThatThrownBy(() -> searches.search(named)).hasMessageContaining("suspended");
    }

    @Test
    void aSearchThatSpansAWholeSuspensionRunsAgain() throws InterruptedException {
        AtomicInteger runs = new AtomicInteger();
        duringSearch = () -> {
            runs.incrementAndGet();
            fence.set(new Feed.Fence(Epoch.NONE, Epoch.NONE, 5, true, OLD.id(), List.of()));
        };

        searches.search(new SearchRequest("staff", Map.of(), "", true, "new"));
        assertThat(runs).hasValue(2);
    }

    @Test
    void theTimeThatTheStoreTakesOverASearchIsNotCountedAsWaiting() throws InterruptedException {
        fence.set(openAt(NEW));
        duringSearch = () -> pass(SearchRequest.STORE_LIMIT);

        assertThat(searches.search(ORDINARY).status()).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSlowSearchThatTwoSwitchesOvertakeIsAnswered() {
        fence.set(openAt(NEW));
        AtomicInteger runs = new AtomicInteger();
        duringSearch = () -> {
            pass(Duration.ofSeconds(25));
            fence.set(new Feed.Fence(
                    fence.get().epoch(),
                    Epoch.NONE,
                    10 + Math.min(runs.incrementAndGet(), 2),
                    true,
                    NEW.id(),
                    List.of()));
        };

        assertThatCode(() -> searches.search(ORDINARY)).doesNotThrowAnyException();
    }

    @Test
    void aSearchWhoseEveryStepIsSlowIsAnswered() throws InterruptedException {
        fence.set(openAt(NEW));
        duringRefresh = () -> pass(SLOW_STEP);
        duringSearch = duringRefresh;
        beforeFenceRead = reads -> pass(reads == 1 ? SLOW_STEP : Duration.ZERO);
        assertThat(searches.search(ORDINARY).status()).isEqualTo(200);
    }

    @Test
    void aSuspensionThatEndsSoonOnlyDelaysASearch() throws InterruptedException {
        Feed.Fence barred = new Feed.Fence(Epoch.NONE, Epoch.NONE, 3, false, NEW.id(), List.of(NEW.id()));
        beforeFenceRead = reads -> {
            pass(reads == 2 ? SLOW_STEP : Duration.ZERO);
            fence.set(reads < 4 ? barred : openAt(NEW));
        };
        assertThat(searches.search(ORDINARY).status()).isEqualTo(200);
    }

    private void pass(Duration time) {
        clock.addAndGet(time.toNanos());
    }

    /** Only here does a search's time pass by itself. */
    private ProblemException refusalOf(SearchRequest request) {
        tick = Duration.ofMillis(200);
        ProblemException refusal = catchThrowableOfType(ProblemException.class, () -> searches.search(request));
        tick = Duration.ZERO;
        return refusal;
    }

    private Object search(Object[] values) {
        duringSearch.run();
        return new SearchStore.Result(200, "");
    }

    @Test
    void aFenceThatARestoreTookBackPastASwitchAnswersNothing() throws Exception {
        SearchRequest eventual = new SearchRequest("staff", Map.of(), "", true, null);
        fence.set(openAt(NEW));
        assertThat(searches.search(eventual).layout()).isEqualTo("new");

        fence.set(openAt(OLD));
        assertThat(refusalOf(eventual)).isInstanceOf(ProblemException.class);
        fence.set(openAt(NEW));
        assertThat(searches.search(eventual).layout()).isEqualTo("new");
    }

    @Test
    void anAgentThatNeverSawTheSwitchWaitsUntilItHasBeenMadeAgain() throws Exception {
        index.obey(index.orders().afterSwitch(openAt(NEW).epoch()));
        beforeFenceRead = reads -> fence.set(openAt(reads < 10 ? OLD : NEW));

        assertThat(searches.search(new SearchRequest("staff", Map.of(), "", true, null))
                        .layout())
                .isEqualTo("new");
    }

    private Feed.Fence readFence() {
        beforeFenceRead.accept(fenceReads.incrementAndGet());
        return fence.get();
    }

    @Test
    void aSilentShardCountsAsItLastDidOnlyUntilItIsReadmitted() {
        Source silent = fake(Source.class, Map.of("unchanged", _ -> testEnded.join()));
        Feed feed = fake(Feed.class, Map.of("source", _ -> silent));
        IndexSources sources = IndexOutageTest.index(feed, fake(SearchStore.class, Map.of()), OLD)
                .sources();
        sources.noteRun(0, "first");
        assertThat(sources.changed(OLD.id()).join()).isEmpty();

        sources.noteRun(0, "restored");
        assertThat(sources.changed(OLD.id()).join()).containsExactly(0);
    }

    @Test
    void whatHasCommittedIsSentBeforeTheRefreshThatASearchCountsOn() throws InterruptedException {
        fence.set(openAt(NEW));
        outbox = List.of(new Feed.Entry(List.of("1"), new Version(new Epoch(1), 1), "{}", null, 0));

        searches.search(ORDINARY);
        assertThat(refreshesBeforeSending).isZero();
        assertThat(newRefreshes).hasValue(1);
    }

    @Test
    void whileAShardIsSilentOnlyAnEventualSearchIsAnswered() throws InterruptedException {
        fence.set(openAt(NEW));
        shardSays = testEnded::join;
        assertThat(refusalOf(ORDINARY)).isInstanceOf(ProblemException.class);
        assertThat(searches.search(new SearchRequest("staff", Map.of(), "", true, null))
                        .layout())
                .isEqualTo("new");
    }

    @Test
    void soItIsWhileAMovesNewStoreIsSilent() throws InterruptedException {
        fence.set(openAt(NEW));
        index.sources().noteAuthorities(Set.of(0), _ -> testEnded.join());

        assertThat(refusalOf(ORDINARY)).hasMessageContaining("new store, which does not answer");
        assertThat(searches.search(new SearchRequest("staff", Map.of(), "", true, null))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aReplyCountsTheRecordsThatItsOwnRefreshHasFoundIncomplete() throws InterruptedException {
        fence.set(openAt(NEW));
        duringRefresh = () -> rejected = 2;

        assertThat(searches.search(ORDINARY).incompleteRecords())
                .isEqualTo(2L * index.slicing().shards());
    }

    @Test
    void searchesThatShareARefreshShareItsQuestionToTheShards() throws Exception {
        AtomicInteger questions = new AtomicInteger();
        FutureTask<SearchReply> search = waitingSearch();
        index.sources().changed(OLD.id()).join();
        shardSays = () -> questions.incrementAndGet() > 0;
        searches.refreshes(NEW).refreshNow();
        while (questions.get() == 0) {
            Thread.onSpinWait();
        }
        fence.set(openAt(NEW));

        assertThat(search.get().layout()).isEqualTo("new");
        assertThat(questions).hasValue(1);
    }

    @Test
    void whatAShardSaidForAnEarlierSearchDoesNotCount() throws InterruptedException {
        fence.set(openAt(NEW));
        searches.search(ORDINARY);
        shardSays = () -> false;

        assertThat(refusalOf(ORDINARY)).isInstanceOf(ProblemException.class);
    }

    @Test
    void aLayoutAnswersByNameOnlyOnceItIsCopied() throws InterruptedException {
        SearchRequest named = new SearchRequest("staff", Map.of(), "", false, "new");
        copied = false;
        assertThatThrownBy(() -> searches.search(named)).hasMessageContaining("still being copied");

        copied = true;
        assertThat(searches.search(named).layout()).isEqualTo("new");
    }

    private Feed.Batch takeFromOutbox() {
        List<Feed.Entry> taken = outbox;
        outbox = List.of();
        return new Feed.Batch(taken, taken.size(), false);
    }

    private Object send() {
        refreshesBeforeSending = newRefreshes.get();
        return Map.of();
    }

    private FutureTask<SearchReply> waitingSearch() {
        FutureTask<SearchReply> search = new FutureTask<>(() -> searches.search(ORDINARY));
        Thread.startVirtualThread(search);
        oldRefreshBegan.join();
        return search;
    }

    private Object refresh(Object[] layout) {
        duringRefresh.run();
        return layout[0].equals(NEW)
                ? newRefreshes.incrementAndGet()
                : oldRefreshBegan.complete(true) && testEnded.join();
    }

    private ServedIndex index() {
        SearchStore.Runs runs = new SearchStore.Runs(Map.of());
        SearchStore store = fake(
                SearchStore.class,
                Map.of(
                        "refresh",
                        this::refresh,
                        "write",
                        _ -> send(),
                        "runs",
                        _ -> runs,
                        "search",
                        this::search,
                        "searchAnyCopy",
                        this::search));
        Checkpoints trusted = fake(
                Checkpoints.class,
                Map.of("trust", _ -> Optional.of(new Checkpoints.Trust(1, runs)), "copied", _ -> copied));
        Feed feed = fake(
                Feed.class,
                Map.of(
                        "take",
                        _ -> takeFromOutbox(),
                        "clear",
                        _ -> true,
                        "fence",
                        _ -> readFence(),
                        "checkpoints",
                        _ -> trusted,
                        "source",
                        _ -> fake(
                                Source.class,
                                Map.of(
                                        "unchanged",
                                        _ -> shardSays.getAsBoolean(),
                                        "incompleteRecords",
                                        _ -> rejected))));
        return IndexOutageTest.index(feed, store, OLD, NEW);
    }

    private static Feed.Fence openAt(IndexLayout layout) {
        Epoch epoch = new Epoch(layout.id().value());
        return new Feed.Fence(epoch, epoch, epoch.value(), true, layout.id(), List.of());
    }

    static IndexLayout layout(String name, long id) {
        return new IndexLayout(
                new LayoutId(id),
                new IndexPlan(
                        name,
                        "people",
                        Duration.ZERO,
                        "staff",
                        "staff",
                        "search",
                        null,
                        "{}",
                        "{}",
                        "SELECT",
                        WhenDown.SUSPEND,
                        Acknowledge.INDEXED),
                new IndexDesign(null, 0));
    }
}
