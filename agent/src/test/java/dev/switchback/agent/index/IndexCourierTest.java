package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.agent.traffic.Pending;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Suspensions;
import dev.switchback.stores.api.Verification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a courier does with documents that writers hand to it. */
class IndexCourierTest {
    private static final IndexLayout LAYOUT = new IndexLayout(new LayoutId(5), null, new IndexDesign("staff", 0));
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final DataReply SERVED = new DataReply.Served(List.of());
    private static final long OPEN_DOOR = 1;

    private final List<Feed.Entry> outbox = new CopyOnWriteArrayList<>();
    private final List<List<String>> bulks = new CopyOnWriteArrayList<>();
    private final AtomicInteger takes = new AtomicInteger();
    private final CompletableFuture<Void> sending = new CompletableFuture<>();
    private volatile CompletableFuture<Void> hold = CompletableFuture.completedFuture(null);
    private final ServedIndex index = IndexOutageTest.index(
            fake(Feed.class, Map.of("take", this::take, "clear", this::clear)),
            fake(SearchStore.class, Map.of("write", this::send)),
            LAYOUT);

    private volatile int fitting = Integer.MAX_VALUE;

    @Test
    void aBatchThatWasCutShortIsNotTakenForTheEndOfTheOutbox() {
        fitting = 1;
        for (String id : List.of("a", "b", "c")) {
            outbox.add(new Feed.Entry(List.of(id), new Version(new Epoch(1), 1), "{}", null, OPEN_DOOR));
        }

        drain().join();
        assertThat(bulks).containsExactly(List.of("a"), List.of("b"), List.of("c"));
    }

    @Test
    void aReleaseKeepsTheOutboxUntilTheIndexHasItAlsoOnAnAgentThatHasJustStarted() throws InterruptedException {
        outbox.add(entry("a", OPEN_DOOR));
        Suspensions none = fake(Suspensions.class, Map.of("standing", _ -> Optional.empty()));
        Source source = fake(Source.class, Map.of("look", _ -> Optional.empty()));
        Feed feed = fake(
                Feed.class,
                Map.of("take", this::take, "clear", this::clear, "suspensions", _ -> none, "source", _ -> source));
        IndexOrders release = new IndexOrders(
                "staff",
                "people",
                null,
                new Epoch(6),
                List.of(),
                index.orders().serving(),
                List.of(),
                List.of(),
                true,
                List.of(),
                Epoch.NONE,
                LAYOUT);
        ServedIndex down = IndexOutageTest.index(feed, fake(SearchStore.class, Map.of()), LAYOUT);
        ServedIndex restarted = IndexOutageTest.index(feed, fake(SearchStore.class, Map.of("write", this::send)));
        down.obey(release);
        restarted.obey(release);

        assertThatThrownBy(() -> down.sendLastWrites(0)).hasMessageContaining("queued writes");
        restarted.sendLastWrites(0);

        assertThat(bulks).containsExactly(List.of("a"));
    }

    @Test
    void aHandedDocumentIsSentOnceWithNoTakeAndIsClearedLater() {
        write("a", OPEN_DOOR).join();
        write("b", OPEN_DOOR).join();
        assertThat(takes).hasValue(0);

        drain().join();
        drain().join();
        assertThat(bulks).containsExactly(List.of("a"), List.of("b"));
        assertThat(outbox).isEmpty();
    }

    @Test
    void aDrainInARoundWithHandedDocumentsGetsThoseAndTheOutbox() {
        hold = new CompletableFuture<>();
        CompletableFuture<DataReply> first = write("a", OPEN_DOOR);
        sending.join();
        outbox.add(entry("plain", OPEN_DOOR));
        CompletableFuture<DataReply> second = write("b", OPEN_DOOR);
        CompletableFuture<Void> drained = drain();

        hold.complete(null);
        CompletableFuture.allOf(first, second, drained).join();
        assertThat(bulks).containsExactly(List.of("a"), List.of("plain", "b"));
    }

    @Test
    void aDrainIsAnsweredOnlyOnceABacklogHasGone() {
        IntStream.rangeClosed(0, 1_000).forEach(key -> outbox.add(entry("plain" + key, OPEN_DOOR)));
        hold = new CompletableFuture<>();
        CompletableFuture<Integer> sentByThen =
                drain().thenApply(_ -> bulks.stream().mapToInt(List::size).sum());
        hold.complete(null);
        assertThat(sentByThen.join()).isEqualTo(1_001);
    }

    @Test
    void aDocumentWhoseDoorHasClosedIsReadAgain() {
        write("a", OPEN_DOOR - 1).join();
        assertThat(takes).hasValue(1);
        assertThat(bulks).containsExactly(List.of("a"));
    }

    @Test
    void untilAnAdoptedIndexServesADocumentThatWouldLoseAFieldIsSparedAndNamed() {
        IndexLayout adopted = new IndexLayout(LAYOUT.id(), null, new IndexDesign("staff", 100));
        List<Object> misfits = new CopyOnWriteArrayList<>();
        ServedIndex adopting = IndexOutageTest.index(
                fake(Feed.class, Map.of("noteMisfits", values -> misfits.addAll((List<?>) values[1]))),
                fake(
                        SearchStore.class,
                        Map.of("write", this::send, "fieldsErasedBy", _ -> Map.of("b", Set.of("rank")))),
                adopted);
        IndexOrders serving = adopting.orders();
        adopting.obey(new IndexOrders(
                "staff",
                "people",
                null,
                serving.epoch(),
                serving.attached(),
                null,
                List.of(),
                List.of(),
                false,
                List.of(),
                Epoch.NONE,
                null));
        List<Feed.Entry> both = List.of(entry("a", OPEN_DOOR), entry("b", OPEN_DOOR));

        adopting.courier(0, adopted).send(both);
        adopting.obey(serving);
        adopting.courier(0, adopted).send(both);
        assertThat(bulks).containsExactly(List.of("a"), List.of("a", "b"));
        assertThat(misfits).singleElement().asString().contains("[b]", "rank");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', nullValues = "none", textBlock = """
            size      | {"title":"a","size":"BAD","n":1.10}                 | {"title":"a","n":1.10}
            size.raw  | {"title":"a","size":"BAD"}                          | {"title":"a"}
            pay.gross | {"pay":[{"gross":"BAD","net":1},{"net":2}],"n":[1]} | {"pay":[{"net":1},{"net":2}],"n":[1]}
            none      | {"title":"the longest of them","size":"BAD"}        | {"title":"the longest of them"}
            none      | {"title":"BAD","size":"BAD","hidden":true}          | {"hidden":true}
            none      | {"title":"BAD"}                                     | {}
            """)
    void aRejectedDocumentLandsWithoutWhatIsAtFaultAndIsNamed(String named, String document, String kept) {
        List<Object> misfits = new ArrayList<>();
        List<String> landed = new ArrayList<>();
        SearchStore picky = fake(
                SearchStore.class,
                Map.of("accepts", values -> !((String) values[2]).contains("BAD"), "write", values -> {
                    String source = ((SearchStore.Document) ((List<?>) values[2]).getFirst()).source();
                    if (source != null && source.contains("BAD")) {
                        return Map.of(0, new SearchStore.Refusal.Rejected("it is bad", named));
                    }
                    landed.add(source);
                    return Map.of();
                }));
        Verification verification = fake(Verification.class, Map.of("noteLargeDocument", _ -> true));
        Feed feed = fake(
                Feed.class,
                Map.of(
                        "noteMisfits",
                        values -> misfits.addAll((List<?>) values[1]),
                        "verification",
                        _ -> verification));

        IndexOutageTest.index(feed, picky, LAYOUT)
                .courier(0, LAYOUT)
                .send(List.of(new Feed.Entry(List.of("a"), new Version(new Epoch(1), 1), document, null, OPEN_DOOR)));
        assertThat(landed).containsExactly(kept);
        assertThat(misfits).last().asString().contains("it is bad");
    }

    @Test
    void howeverExtremeThatValueIs() {
        for (String extreme : List.of(
                "1" + "0".repeat(1_200),
                "{\"" + "k".repeat(60_000) + "\":1}",
                "{\"a\":".repeat(20_000) + 1 + "}".repeat(20_000))) {
            String document = "{\"title\":\"a\",\"extra\":[\"BAD\"," + extreme + "]}";
            aRejectedDocumentLandsWithoutWhatIsAtFaultAndIsNamed("extra", document, "{\"title\":\"a\"}");
            aRejectedDocumentLandsWithoutWhatIsAtFaultAndIsNamed(null, document, "{\"title\":\"a\"}");
            aRejectedDocumentLandsWithoutWhatIsAtFaultAndIsNamed(
                    "title", "{\"title\":\"BAD\",\"extra\":" + extreme + "}", "{\"extra\":" + extreme + "}");
        }
    }

    private CompletableFuture<DataReply> write(String key, long door) {
        outbox.add(entry(key, OPEN_DOOR));
        Operation put = new Operation(Operation.Kind.PUT, List.of(key), new Epoch(1), "{}", null, null);
        Answers answers = new Answers(List.of(SERVED), null, Map.of(LAYOUT.id(), List.of(entry(key, door))));
        return new IndexConfirmer(() -> index.couriers(0).toList())
                .confirm(List.of(Pending.of(List.of(put))), answers)
                .getFirst()
                .whenComplete((reply, _) -> assertThat(reply).isEqualTo(SERVED));
    }

    private CompletableFuture<Void> drain() {
        return IndexCourier.drainAll(index.couriers(0), PATIENCE);
    }

    private Object take(Object[] arguments) {
        takes.incrementAndGet();
        List<?> held = (List<?>) arguments[2];
        List<Feed.Entry> waiting =
                outbox.stream().filter(entry -> !held.contains(entry.stamp())).toList();
        int passed = Math.min(waiting.size(), Math.min((int) arguments[1], fitting));
        return new Feed.Batch(waiting.subList(0, passed), passed, passed < waiting.size());
    }

    private Object clear(Object[] arguments) {
        return outbox.removeIf(entry -> ((List<?>) arguments[1]).contains(entry.stamp()));
    }

    private Object send(Object[] arguments) {
        if (!arguments[1].equals(OPEN_DOOR)) {
            throw new StoreException(StoreException.Kind.NOT_READY, "search_unavailable", "the door is closed", null);
        }
        sending.complete(null);
        hold.join();
        bulks.add(((List<?>) arguments[2])
                .stream()
                        .map(document -> ((SearchStore.Document) document).id())
                        .toList());
        return Map.of();
    }

    private static Feed.Entry entry(String key, long door) {
        return new Feed.Entry(List.of(key), new Version(new Epoch(1), 1), "{}", null, door);
    }
}
