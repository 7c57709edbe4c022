package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Searches and scans. */
class ReadingTest extends OnAServer {
    @Test
    void noSearchCountOrAggregationShowsATombstone() {
        IndexLayout layout = created("hidden");
        store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{'team':'x'}"), tombstone("b", 1)));
        pointAlias(store, layout);
        store.refresh(layout);
        String body = store.search(
                        layout,
                        Map.of(),
                        json("{'fields':['*'],'aggs':{'all':{'global':{}},'none':{'missing':{'field':'team'}}}}"))
                .body();
        JsonNode found = Reply.JSON.readTree(body);
        assertThat(body).doesNotContain(TombstoneDocuments.FIELD);
        assertThat(found.findValuesAsString("_id")).containsExactly("a");
        assertThat(found.at("/aggregations/all/doc_count").asInt()).isOne();
        assertThat(found.at("/aggregations/none/doc_count").asInt()).isZero();
        assertThat(behind.call("GET", "/hidden/_count", "").path("count").asInt())
                .isOne();
    }

    @Test
    void noCallPassesWhileAShardIsDown() {
        IndexLayout layout = layout(
                building("down", "{'number_of_shards':2,'routing.allocation.total_shards_per_node':1}", MAPPINGS), 1);
        behind.call(
                "PUT",
                "/down-1?wait_for_active_shards=0",
                "{'aliases':{'switchback-down-1':{}},'settings':"
                        + layout.plan().settings() + "}");
        behind.call("GET", "/_cluster/health/down-1?wait_for_active_shards=1", "");
        List<Document> documents = many(20);
        List<Runnable> calls = List.of(
                () -> store.write(layout, WriteAliases.FIRST, documents),
                () -> store.read(layout, documents.stream().map(Document::id).toList()),
                () -> scanned(store, layout, 1),
                () -> store.refresh(layout),
                () -> store.search(layout, Map.of(), ""),
                () -> store.search(layout, Map.of("filter_path", "hits"), ""));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            calls.stream()
                    .map(call -> CompletableFuture.supplyAsync(() -> failure(call), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        store.drop(layout);
    }

    @Test
    void aReplyThatIsTooLargeIsDroppedAndItsDocumentsAreAskedForAgain() {
        IndexLayout layout = created("bulky");
        List<Document> documents = IntStream.range(0, 40)
                .mapToObj(i -> document("" + i, 1, "{'age':1" + " ".repeat(i < 20 ? 0 : 500_000) + "}"))
                .toList();
        store.write(layout, WriteAliases.FIRST, documents);

        List<Document> read = scanned(store, layout, 1, null);
        assertThat(read.size()).isEqualTo(40);
        assertThat(read.containsAll(documents)).isTrue();
    }

    @Test
    void howeverManySlicesThereAreEachDocumentIsInOne() {
        IndexLayout layout = layout(building("sliced", "{'number_of_shards':3}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(layout, WriteAliases.FIRST, many(200));
        IndexLayout ofLastRelease = new IndexLayout(layout.id(), layout.plan(), new IndexDesign(null, 0, null, false));
        for (int slices = 1; slices <= 10; slices++) {
            assertThat(scanned(store, layout, slices, null)).containsExactlyInAnyOrderElementsOf(many(200));
            assertThat(scanned(store, ofLastRelease, slices, null)).containsExactlyInAnyOrderElementsOf(many(200));
        }
        try (SearchStore.Scan whole = store.scan(layout, 3, 4, null);
                SearchStore.Scan shared = store.scan(ofLastRelease, 3, 4, null)) {
            assertThat(whole.ended()).isTrue();
            assertThat(shared.next()).isNotEmpty();
        }
    }

    @Test
    void onlyASliceThatHasAShardRefreshesTheIndex() throws IOException {
        IndexLayout layout = layout(building("crowded", "{'number_of_shards':3}", MAPPINGS), 1);
        store.create(layout, () -> true);
        AtomicInteger refreshes = new AtomicInteger();
        try (Proxy counting = Proxy.plain(behind.direct, (request, body, forward) -> {
            if (request.getRequestURI().getPath().endsWith("/_refresh")) {
                refreshes.incrementAndGet();
            }
            return forward.apply(body);
        })) {
            SearchStore counted = open(counting.url());
            counted.refresh(layout);
            store.write(layout, WriteAliases.FIRST, many(200));
            refreshes.set(0);
            assertThat(scanned(counted, layout, 64, null)).containsExactlyInAnyOrderElementsOf(many(200));
            assertThat(refreshes).hasValue(3);
        }
    }

    @Test
    void threadsThatShareAScanReadEachDocumentOnce() {
        IndexLayout layout = layout(building("shared", "{'max_result_window':4}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(layout, WriteAliases.FIRST, many(333));
        Queue<Document> read = new ConcurrentLinkedQueue<>();
        try (SearchStore.Scan scan = store.scan(layout, 0, 1, null)) {
            read.addAll(page(scan));
            assertThat(scan.ended()).isFalse();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, 4).forEach(_ -> threads.execute(() -> read.addAll(rest(scan))));
            }
            assertThat(scan.ended()).isTrue();
        }
        assertThat(read).containsExactlyInAnyOrderElementsOf(many(333));
    }

    @Test
    void aScanGivesDigestsOfSmallDocumentsAndKeepsNoPageOfLargeOnes() {
        IndexLayout layout = layout(building("digested", "{'max_result_window':4}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(layout, WriteAliases.FIRST, many(80));
        try (SearchStore.Scan scan = store.scanWithDigests(layout, 0, 1, null, () -> true)) {
            assertThat(scan.next())
                    .hasSize(4)
                    .isSubsetOf(many(80).stream()
                            .map(each -> new SearchStore.Listed(
                                    each.id(), each.version(), SearchStore.Listed.digestOf(each.source())))
                            .toList());
        }

        SearchStore.Mark mark = store.mark(layout);
        store.write(layout, WriteAliases.FIRST, List.of(document("large", 1, "{" + " ".repeat(9 << 20) + "}")));
        store.write(layout, WriteAliases.FIRST, many(80));
        try (SearchStore.Scan scan = store.scanWithDigests(layout, 0, 1, mark, () -> true)) {
            assertThat(failure(() -> rest(scan)).code()).isEqualTo("too_large");
        }
        assertThat(scanned(store, layout, 1, mark)).hasSize(81);
    }

    @Test
    void documentsThatAreRewrittenDuringAScanAreNotMissed() {
        IndexLayout layout = layout(building("rewritten", "{'max_result_window':4}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(layout, WriteAliases.FIRST, many(200));
        try (SearchStore.Scan scan = store.scan(layout, 0, 1, null)) {
            List<Document> read = page(scan);
            store.write(layout, WriteAliases.FIRST, many(200));
            store.refresh(layout);
            read.addAll(rest(scan));
            assertThat(read).hasSizeGreaterThan(200).containsAll(many(200));
        }
    }

    @Test
    void aScanFromAMarkHasJustTheLaterWritesAndADeleteBreaksTheHistory() {
        IndexLayout layout = created("marked");
        store.write(layout, WriteAliases.FIRST, many(50));
        SearchStore.Mark mark = store.mark(layout);
        assertThat(scanned(store, layout, 3, mark)).isEmpty();

        store.write(layout, WriteAliases.FIRST, List.of(tombstone("1", 2)));
        behind.call("PUT", "/marked-1/_doc/2?version_type=external_gte&version=1", "{'age':-2}");
        behind.call("PUT", "/marked-1/_doc/added", "{}");
        behind.call("POST", "/marked-1/_forcemerge?max_num_segments=1", "");
        assertThat(scanned(store, layout, 3, mark))
                .containsExactlyInAnyOrder(
                        tombstone("1", 2), document("2", 1, "{'age':-2}"), document("added", 1, "{}"));
        assertThat(store.mark(layout).history()).isEqualTo(mark.history());

        behind.call("DELETE", "/marked-1/_doc/3", "");
        assertThat(store.mark(layout).history()).isNotEqualTo(mark.history());
        // That starts the count of deletes again.
        behind.call("POST", "/marked-1/_close", "");
        behind.call("POST", "/marked-1/_open?wait_for_active_shards=1", "");
        assertThat(store.mark(layout).history()).isNotEqualTo(mark.history());
    }

    @Test
    void aScanThatMissedAPageDoesNotEnd() throws IOException {
        IndexLayout layout = layout(building("paged", "{'max_result_window':10}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(layout, WriteAliases.FIRST, many(45));
        assertThat(scanned(store, layout, 2)).hasSize(45).doesNotHaveDuplicates();
        try (Proxy repeating = Proxy.plain(behind.direct, (_, body, forward) -> {
            Reply first = forward.apply(body);
            return body.contains("scroll_id") ? forward.apply(body) : first;
        })) {
            assertThat(failure(() -> scanned(open(repeating.url()), layout, 1)).code())
                    .isEqualTo("search_incomplete");
        }
    }

    @Test
    void searchesKeepToTheAliasAndCoverEveryShard() throws IOException {
        IndexLayout layout = created("asked");
        store.write(layout, WriteAliases.FIRST, many(3));
        store.refresh(layout);
        for (String name :
                List.of("scroll", "index", "ignore_unavailable", "allow_partial_search_results", "size=1&scroll")) {
            assertThat(store.search(layout, Map.of(name, "true"), "").status())
                    .as(name)
                    .isEqualTo(400);
        }
        assertThat(store.search(layout, Map.of(), json("{'pit':{'id':'x'}}")).body())
                .contains("search_after");
        assertThat(store.search(layout, Map.of("q", "name:\"a&size=0 #\" OR age:1"), "")
                        .body())
                .contains(json("'_id':'1'"));
        assertThat(store.search(layout, Map.of(), json("{'query':{'nonsense':{}}}"))
                        .status())
                .isEqualTo(400);
        assertThat(store.search(layout, Map.of(), json("{'query':{'term':{'age':'x'}}}"))
                        .status())
                .isEqualTo(400);
        for (String partial : List.of(
                "{'timed_out':true,'hits':{}}", "{'_shards':{'total':2,'successful':1,'failed':1},'hits':{}}")) {
            try (Proxy proxy = Proxy.plain(
                    behind.direct,
                    (request, body, forward) ->
                            request.getRequestURI().getPath().endsWith("/_search")
                                    ? Proxy.reply(200, json(partial))
                                    : forward.apply(body))) {
                assertThat(failure(() -> open(proxy.url()).search(layout, Map.of(), ""))
                                .code())
                        .isEqualTo("search_incomplete");
            }
        }
    }
}
