package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.agent.index.IndexWatch.Standing;
import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.WriteAliases;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent does with the work that another left half done. */
public class IndexOutageTest {
    private static final LayoutId OLD = new LayoutId(2);
    private static final IndexLayout NEW = new IndexLayout(new LayoutId(5), null, new IndexDesign("staff", 0));
    private static final Route WANTED = new Route(new Epoch(7), NEW.id());
    private static final Feed.Fence SERVING =
            new Feed.Fence(WANTED.epoch(), WANTED.epoch(), 3, true, NEW.id(), List.of());

    private final List<List<Object>> opened = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {404, 412})
    void aRetryLearnsOfItsFirstTryOnlyOnceTheIndexHasThat(int status) {
        CompletableFuture<List<Feed.Entry>> outbox = new CompletableFuture<>();
        ServedIndex index = index(fake(Feed.class, Map.of("take", _ -> new Feed.Batch(outbox.join(), 0, false))));
        DataReply refusal = DataReply.failed(status, "refused", "");
        Pending retry = new Pending(
                List.of(), List.of(List.of("7")), 0, 0, new CompletableFuture<>(), new CompletableFuture<>());

        CompletableFuture<DataReply> reply = new IndexConfirmer(
                        () -> index.couriers(0).toList())
                .confirm(List.of(retry), new Answers(List.of(refusal), null))
                .getFirst();
        assertThat(reply).isNotDone();
        outbox.complete(List.of());
        assertThat(reply.join()).isEqualTo(refusal);
    }

    @Test
    void aFenceLeftClosedReopensWhileTheTargetIsDown() {
        assertThatThrownBy(
                        switchFrom(new Feed.Fence(new Epoch(2), WANTED.epoch(), 3, false, OLD, List.of()))
                                ::switchSearches)
                .hasMessage("down");
        assertThat(opened).containsExactly(List.of(3L, new Route(new Epoch(2), OLD)));
    }

    @Test
    void aStaleAgentLeavesALaterSwitchAlone() {
        assertThatThrownBy(
                        switchFrom(new Feed.Fence(new Epoch(2), new Epoch(8), 3, false, OLD, List.of()))
                                ::switchSearches)
                .hasMessage("down");
        assertThat(opened).isEmpty();
    }

    @Test
    void theAliasesFailForAsLongAsTheServingLayoutIsKnownToBeBehind() throws InterruptedException {
        assertThat(callsAboutAliases(SERVING, Standing.CURRENT, Standing.STALE, Standing.CURRENT))
                .containsExactly("open", "shut", "open");
    }

    @Test
    void anAgentThatTakesOverOpensThemOnlyOnceItKnowsThatTheLayoutIsCurrent() throws InterruptedException {
        assertThat(callsAboutAliases(SERVING, Standing.UNSURE, Standing.STALE, Standing.UNSURE))
                .containsExactly("shut");
        assertThat(callsAboutAliases(SERVING, Standing.UNSURE, Standing.CURRENT))
                .containsExactly("open");
    }

    @Test
    void theyAreShutAndOpenedAlsoWhileASwitchWaitsForItsTarget() throws InterruptedException {
        Feed.Fence waiting = new Feed.Fence(new Epoch(2), new Epoch(2), 3, true, OLD, List.of(NEW.id()));
        assertThat(callsAboutAliases(waiting, Standing.STALE, Standing.CURRENT)).containsExactly("shut", "open");
    }

    @Test
    @Timeout(60)
    void theyAreShutOnAClusterThatAnswersThatAShardIsLost() throws InterruptedException {
        CompletableFuture<Void> shut = new CompletableFuture<>();
        Feed.Fence barred = new Feed.Fence(WANTED.epoch(), WANTED.epoch(), 3, false, NEW.id(), List.of(NEW.id()));
        SearchStore red = fake(SearchStore.class, Map.of("shutAliases", _ -> shut.complete(null), "runs", _ -> {
            throw new StoreException(StoreException.Kind.LOST, "search_unavailable", "503", null);
        }));
        IndexSwitch switcher = new IndexSwitch(
                index(
                        fake(Feed.class, Map.of("fence", _ -> barred)),
                        red,
                        SearchesTest.layout("new", NEW.id().value())),
                _ -> Standing.UNSURE);

        while (!shut.isDone()) {
            switcher.switchSearches();
            Thread.sleep(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(30)
    void thoseOfALayoutThatDoesNotServeFailWhileItIsSuspendedOrBehind(boolean suspended) throws InterruptedException {
        AtomicReference<List<LayoutId>> barred = new AtomicReference<>(suspended ? List.of(OLD) : List.of());
        AtomicReference<Standing> ofOld = new AtomicReference<>(suspended ? Standing.UNSURE : Standing.STALE);
        Set<LayoutId> shut = new HashSet<>();
        Feed feed = fake(
                Feed.class,
                Map.of("fence", _ -> new Feed.Fence(WANTED.epoch(), WANTED.epoch(), 3, true, NEW.id(), barred.get())));
        SearchStore store = fake(
                SearchStore.class,
                Map.of(
                        "runs", _ -> new SearchStore.Runs(Map.of()),
                        "dropUnfinished", _ -> true,
                        "pointAlias", _ -> true,
                        "failingAliases", _ -> Optional.empty(),
                        "shutSideAliases", values -> shut.add(((IndexLayout) values[0]).id()),
                        "openSideAliases", values -> shut.remove(((IndexLayout) values[0]).id())));
        IndexSwitch switcher = new IndexSwitch(
                index(
                        feed,
                        store,
                        SearchesTest.layout("old", OLD.value()),
                        SearchesTest.layout("new", NEW.id().value())),
                id -> id.equals(OLD) ? ofOld.get() : Standing.UNSURE);

        while (shut.isEmpty()) {
            switcher.switchSearches();
            Thread.sleep(1);
        }
        assertThat(shut).containsExactly(OLD);
        barred.set(List.of());
        ofOld.set(Standing.UNSURE);
        switcher.switchSearches();
        assertThat(shut).containsExactly(OLD);
        ofOld.set(Standing.CURRENT);
        switcher.switchSearches();
        assertThat(shut).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10, 15})
    void aDiskIsOldIfAnyShardKnowsOfALaterWitness(long keptWitness) throws InterruptedException {
        long onDisk = 10;
        CompletableFuture<Void> voided = new CompletableFuture<>();
        Checkpoints shard = fake(
                Checkpoints.class,
                Map.of(
                        "place", _ -> Optional.of(new Checkpoints.Place(0, 0, keptWitness)),
                        "voidVerdict", _ -> voided.complete(null),
                        "writesSuffice", _ -> true,
                        "versionsAfter", _ -> List.of(),
                        "copied", _ -> false));
        SearchStore store = fake(
                SearchStore.class,
                Map.of(
                        "judge",
                                values -> (long) values[1] > onDisk ? SearchStore.Disk.OLD : SearchStore.Disk.WITNESSED,
                        "closeRevived", _ -> true,
                        "doors", _ -> fake(WriteAliases.class, Map.of())));
        IndexLayout layout = SearchesTest.layout("new", NEW.id().value());
        ServedIndex index = index(fake(Feed.class, Map.of("checkpoints", _ -> shard)), store, layout);

        try (IndexWatch watch = new IndexWatch(index, layout)) {
            boolean latestWritesSuffice = watch.catchUp(
                    new SearchStore.Runs(Map.of(0, Set.of("later")), Map.of(0, "later")),
                    new Checkpoints.Trust(
                            onDisk, new SearchStore.Runs(Map.of(0, Set.of("first")), Map.of(0, "first"))));

            assertThat(voided.isDone()).isEqualTo(keptWitness > onDisk).isNotEqualTo(latestWritesSuffice);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10})
    void anEmptyIndexIsTrustedOnlyIfNoShardHasKeptAWitness(long keptWitness) throws InterruptedException {
        CompletableFuture<Void> trusted = new CompletableFuture<>();
        SearchStore.Runs runs = new SearchStore.Runs(Map.of());
        Checkpoints shard = fake(
                Checkpoints.class,
                Map.of(
                        "place", _ -> Optional.of(new Checkpoints.Place(0, 0, keptWitness)),
                        "replaceTrust", _ -> trusted.complete(null),
                        "voidVerdict", _ -> true,
                        "copied", _ -> false));
        SearchStore store = fake(
                SearchStore.class, Map.of("judge", _ -> SearchStore.Disk.OLD, "witness", _ -> 11L, "runs", _ -> runs));
        IndexLayout layout = SearchesTest.layout("new", NEW.id().value());
        try (IndexWatch watch =
                new IndexWatch(index(fake(Feed.class, Map.of("checkpoints", _ -> shard)), store, layout), layout)) {
            watch.trustAnew(runs);
        }
        assertThat(trusted.isDone()).isEqualTo(keptWitness == 0);
    }

    /** Those of a new agent, whose layouts stand so in one round after another. A call that repeats the last is left out. */
    private static List<String> callsAboutAliases(Feed.Fence fence, Standing... rounds) throws InterruptedException {
        List<String> calls = new CopyOnWriteArrayList<>();
        Function<String, Object> note =
                call -> (!calls.isEmpty() && calls.getLast().equals(call)) || calls.add(call);
        SearchStore store = fake(
                SearchStore.class,
                Map.of(
                        "runs", _ -> new SearchStore.Runs(Map.of()),
                        "dropUnfinished", _ -> true,
                        "pointAlias", _ -> true,
                        "failingAliases", _ -> Optional.empty(),
                        "openAliases", _ -> note.apply("open"),
                        "shutAliases", _ -> note.apply("shut")));
        ServedIndex index = index(
                fake(Feed.class, Map.of("fence", _ -> fence)),
                store,
                SearchesTest.layout("old", OLD.value()),
                SearchesTest.layout("new", NEW.id().value()));
        IndexPulse pulse = index.pulse(index.layout(fence.serving()).orElseThrow());
        pulse.beat();
        while (!pulse.answers()) {
            Thread.sleep(1);
        }
        AtomicReference<Standing> standing = new AtomicReference<>();
        IndexSwitch switcher = new IndexSwitch(index, _ -> standing.get());
        for (Standing round : rounds) {
            standing.set(round);
            switcher.switchSearches();
        }
        return calls;
    }

    private IndexSwitch switchFrom(Feed.Fence fence) {
        return new IndexSwitch(
                index(fake(
                        Feed.class,
                        Map.of(
                                "fence",
                                _ -> fence,
                                "take",
                                _ -> new Feed.Batch(List.of(), 0, false),
                                "open",
                                values -> opened.add(List.of(values))))),
                _ -> Standing.UNSURE);
    }

    private static ServedIndex index(Feed feed) {
        return index(feed, fake(SearchStore.class, Map.of()), NEW);
    }

    static ServedIndex index(Feed feed, SearchStore store, IndexLayout... attached) {
        IndexOrders orders = new IndexOrders(
                "staff",
                "people",
                null,
                new Epoch(5),
                Stream.of(attached)
                        .map(layout -> new IndexOrders.Attached(layout, false, null, 1, false))
                        .toList(),
                WANTED,
                List.of(),
                List.of(),
                false,
                List.of(),
                Epoch.NONE,
                null);
        Slicing oneShard =
                new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 1, null);
        return new ServedIndex(orders, oneShard, store, _ -> feed, Thread::startVirtualThread);
    }

    /** Any other call finds the store down. */
    @SuppressWarnings("ReferenceEquality") // It implements equals.
    public static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (self, method, values) -> {
                    if (method.getName().equals("equals")) {
                        return self == values[0];
                    }
                    if (!answers.containsKey(method.getName())) {
                        throw new StoreException(StoreException.Kind.UNREACHABLE, "store_unreachable", "down", null);
                    }
                    return answers.get(method.getName()).apply(values);
                }));
    }
}
