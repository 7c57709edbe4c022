package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.adopting;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.fleet.LoneSearchServer;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The contract of a search store, on a real server. Each test has indexes of its own. */
@Timeout(300)
class OpenSearchStoreTest {
    private static final OpenSearchDriver DRIVER = new OpenSearchDriver(Map.of());
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static LoneSearchServer server;
    private static SearchStore store;
    private static Fixtures behind;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        server = new LoneSearchServer(dir);
        store = open(server.url());
        behind = new Fixtures(server.url(), HTTP);
    }

    @AfterAll
    static void stop() throws Exception {
        DRIVER.close();
        HTTP.close();
        server.stop();
    }

    @Test
    void sourcesComeBackByteForByte() {
        IndexLayout layout = created("bytes");
        List<Document> documents = List.of(
                document("numbers", 1, "{'age': 9007199254740993,  'pay':0.10000000000000000000000001,'e':1.0E+2}"),
                document("text", 1, "{'name':'\\u00e9 é 𝒳 \\'}\\' \\n'}"),
                document("a/b c", Long.MAX_VALUE, "{'list':[{'a':1}, \n {'a':2}]\r\n}"),
                document("long", 1, "{'name':'" + "wörd ".repeat(1_000_000) + "'}"),
                document("empty", 1, "{}"),
                tombstone("gone", 1));
        assertThat(store.write(layout, documents)).isEmpty();
        assertHolds(layout, documents);
        store.refresh(layout);
        assertHolds(layout, documents);
        assertThat(store.search(layout, Map.of("q", "_id:numbers"), "").body())
                .contains(documents.getFirst().source());
    }

    @Test
    void awkwardIdsAreDistinct() {
        IndexLayout layout = created("ids");
        List<String> ids = List.of(
                "a/b",
                "a%2Fb",
                "a b",
                "a+b",
                " a",
                "a",
                "A",
                "é",
                "e\u0301",
                "李",
                "\"\n\\",
                "..",
                "_search",
                "007",
                "7",
                "AAAA",
                "é".repeat(256));
        List<Document> documents = IntStream.range(0, ids.size())
                .mapToObj(i -> document(ids.get(i), 1, "{'age':" + i + "}"))
                .toList();
        assertThat(store.write(layout, documents)).isEmpty();
        assertHolds(layout, documents);
        assertThat(scanned(store, layout, 3)).containsExactlyInAnyOrderElementsOf(ids);
        store.delete(layout, ids.subList(1, ids.size()));
        assertThat(store.read(layout, ids)).containsOnlyKeys("a/b");
    }

    @Test
    void misfitsAreNamedWithoutTheirValuesAndTheRestLand() {
        IndexLayout layout = layout(building("misfits", "{}", "{'dynamic':'strict'," + MAPPINGS.substring(1)), 1);
        store.create(layout);
        List<Document> documents = List.of(
                document("fits", 1, "{'age':1}"),
                document("type", 1, "{'age':'secret'}"),
                document("unknown", 1, "{'other':'secret'}"),
                document("immense", 1, "{'team':'" + "secret".repeat(6000) + "'}"),
                document("meta", 1, "{'_id':'secret'}"),
                document("list", 1, "['secret']"),
                document("twice", 1, "{'name':'secret','name':'secret'}"),
                document("ours", 1, "{'switchback_deleted': true}"),
                document("", 1, "{}"),
                tombstone("é".repeat(257), 1));
        Map<Integer, Refusal> refusals = store.write(layout, documents);
        assertThat(refusals).containsOnlyKeys(1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(refusals.values()).allMatch(Refusal.Rejected.class::isInstance);
        assertThat(refusals.toString())
                .doesNotContain("secret", "115, 101")
                .contains("[age] of type [long]", "[other]", "field=\"team\"");
        assertThat(store.read(layout, documents.stream().map(Document::id).toList()))
                .containsOnlyKeys("fits");
    }

    @Test
    void aDeleteOutlivesTheServersMemoryOfItAndACrash() throws Exception {
        IndexLayout layout = layout(building("late", "{'gc_deletes':'0s'}", MAPPINGS), 1);
        store.create(layout);
        store.write(layout, List.of(document("kept", 5, "{'age':5}"), document("gone", 5, "{'age':5}")));
        store.write(layout, List.of(tombstone("gone", 6)));
        server.killAndRestart();
        behind.attempt("GET", "/_cluster/health/late-1?wait_for_status=yellow&timeout=9s", "");
        assertThat(store.write(
                        layout, List.of(document("gone", 5, "{'age':5}"), tombstone("kept", 4), tombstone("gone", 6))))
                .isEqualTo(Map.of(0, new Refusal.Conflict(6), 1, new Refusal.Conflict(5)));
        assertThat(scanned(store, layout, 1)).containsExactly("kept");
    }

    @Test
    void noSearchCountOrAggregationShowsATombstone() {
        IndexLayout layout = created("hidden");
        store.write(layout, List.of(document("a", 1, "{'team':'x'}"), tombstone("b", 1)));
        store.pointAlias(layout);
        store.refresh(layout);
        String body = store.search(
                        layout,
                        Map.of(),
                        json("{'fields':['*'],'aggs':{'all':{'global':{}},'none':{'missing':{'field':'team'}}}}"))
                .body();
        JsonNode found = Reply.JSON.readTree(body);
        assertThat(body).doesNotContain(Tombstones.FIELD);
        assertThat(found.findValuesAsString("_id")).containsExactly("a");
        assertThat(found.at("/aggregations/all/doc_count").asInt()).isOne();
        assertThat(found.at("/aggregations/none/doc_count").asInt()).isZero();
        assertThat(behind.call("GET", "/hidden/_count", "").path("count").asInt())
                .isOne();
    }

    @Test
    void theStableAliasMovesAndTakesNoWrites() {
        IndexLayout old = created("moving");
        IndexLayout rebuilt = layout("moving", 2);
        store.create(rebuilt);
        for (IndexLayout target : List.of(old, rebuilt, rebuilt, old)) {
            store.pointAlias(target);
            assertThat(behind.indexes("moving")).containsExactly(target.concreteIndex());
        }
        assertThat(behind.attempt("PUT", "/moving/_doc/1", "{}").status()).isEqualTo(400);
        store.drop(rebuilt);
        failure(() -> store.pointAlias(rebuilt));
        assertThat(behind.indexes("moving")).containsExactly(old.concreteIndex());
    }

    @Test
    void nothingBringsADroppedIndexBack() {
        IndexLayout layout = created("dropped");
        store.drop(layout);
        store.drop(layout);
        store.leave(layout);
        List<Runnable> calls = List.of(
                () -> store.write(layout, List.of(document("a", 1, "{}"), tombstone("b", 1))),
                () -> store.write(layout, List.of(document("a", 1, "{\n}"))),
                () -> store.delete(layout, List.of("a")),
                () -> store.read(layout, List.of("a")),
                () -> store.refresh(layout),
                () -> store.search(layout, Map.of(), ""));
        assertThat(calls).allSatisfy(call -> assertThat(failure(call).code()).isEqualTo("index_missing"));
        assertThat(behind.indexes("*dropped*")).isEmpty();
    }

    @Test
    void aStrangersIndexOfTheSameNameIsNeitherWrittenNorDropped() {
        behind.call("PUT", "/theirs-1", "");
        assertThat(failure(() -> store.create(layout("theirs", 1))).code()).isEqualTo("index_name_taken");
        store.drop(layout("theirs", 1));
        assertThat(behind.indexes("theirs-*")).containsExactly("theirs-1");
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
                () -> store.write(layout, documents),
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
    void aBlockedOrClosedIndexFailsTheWriteAndMakesNoMisfit() {
        IndexLayout layout = created("blocked");
        for (String block : List.of("write", "read_only_allow_delete")) {
            behind.call("PUT", "/blocked-1/_settings", "{'index.blocks." + block + "':true}");
            assertThat(failure(() -> store.write(layout, many(2))).code()).isEqualTo(StoreException.REFUSES_WRITES);
            behind.call("PUT", "/blocked-1/_settings", "{'index.blocks." + block + "':false}");
        }
        behind.call("POST", "/blocked-1/_close", "");
        failure(() -> store.write(layout, many(2)));
        failure(() -> store.search(layout, Map.of(), ""));
    }

    @Test
    void onlyTheItemThatWasTurnedAwayIsSentAgain() throws IOException {
        IndexLayout layout = created("busy");
        String busy = "{'index':{'status':429,'error':{'type':'rejected_execution_exception'}}}";
        List<String> bodies = new ArrayList<>();
        try (Proxy once = Proxy.plain(behind.direct, (_, body, forward) -> {
                    bodies.add(body);
                    return bodies.size() == 1
                            ? Proxy.reply(200, json("{'items':[{'index':{'status':201}}," + busy + "]}"))
                            : forward.apply(body);
                });
                Proxy always =
                        Proxy.plain(behind.direct, (_, _, _) -> Proxy.reply(200, json("{'items':[" + busy + "]}")))) {
            assertThat(open(once.url()).write(layout, many(2))).isEmpty();
            assertThat(store.read(layout, List.of("0", "1"))).containsOnlyKeys("1");
            assertThat(failure(() -> open(always.url()).write(layout, many(1))).kind())
                    .isEqualTo(Kind.LOST);
        }
    }

    @Test
    void aScanThatMissedAPageDoesNotEnd() throws IOException {
        IndexLayout layout = layout(building("paged", "{'max_result_window':10}", MAPPINGS), 1);
        store.create(layout);
        store.write(layout, many(45));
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
        store.write(layout, many(3));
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
            try (Proxy proxy = Proxy.plain(behind.direct, (_, _, _) -> Proxy.reply(200, json(partial)))) {
                assertThat(failure(() -> open(proxy.url()).search(layout, Map.of(), ""))
                                .code())
                        .isEqualTo("search_incomplete");
            }
        }
    }

    @Test
    void callsMoveOnFromNodesThatFail() throws IOException {
        IndexLayout layout = created("failover");
        AtomicInteger asked = new AtomicInteger();
        try (Proxy failing =
                Proxy.plain(behind.direct, (_, _, _) -> Proxy.reply(502 + asked.getAndIncrement(), "no"))) {
            String dead;
            try (Proxy stopped = Proxy.plain(behind.direct, (_, body, forward) -> forward.apply(body))) {
                dead = stopped.url();
            }
            assertThat(failure(() -> open(dead).refresh(layout)).kind()).isEqualTo(Kind.UNREACHABLE);
            SearchStore several = open(dead, failing.url(), server.url() + "/");
            assertThat(several.write(layout, many(1))).isEmpty();
            assertThat(several.read(layout, List.of("0"))).hasSize(1);
            assertThat(asked).hasValue(1);
        }
    }

    @Test
    void aGuardedClusterNeedsItsCertificateAndItsPassword(@TempDir Path dir) throws Exception {
        IndexLayout layout = created("guarded");
        Path certificate = dir.resolve("ca.pem");
        Path passwords = dir.resolve("passwords");
        try (Proxy proxy = Proxy.guarded(behind.direct, certificate, "agent:pä ss:word");
                OpenSearchDriver untrusting =
                        new OpenSearchDriver(Map.of(Credentials.PASSWORDS, passwords.toString()));
                OpenSearchDriver driver = new OpenSearchDriver(Map.of(
                        Credentials.PASSWORDS,
                        passwords.toString(),
                        Credentials.CERTIFICATES,
                        certificate.toString()))) {
            String url = "https://agent@127.0.0.1:" + proxy.port();
            String byName = url.replace("127.0.0.1", "localhost");
            SearchStoreSpec spec = new SearchStoreSpec("guarded", List.of(url));
            SearchStore guarded = driver.open(spec);
            Files.writeString(passwords, byName + " outdated\n");
            assertThat(failure(() -> guarded.refresh(layout))).hasMessageContaining("has no password for " + url);
            assertThat(failure(() -> driver.open(new SearchStoreSpec("guarded", List.of(byName)))
                            .refresh(layout)))
                    .hasMessageContaining("TLS");
            Files.writeString(passwords, url + " outdated\n");
            assertThat(failure(() -> guarded.refresh(layout)))
                    .hasMessageContaining("another user or password")
                    .hasMessageNotContaining("outdated");
            Files.writeString(passwords, "\uFEFF" + url + "/  pä ss:word\r\n\r\n# " + url + " outdated\r\n");
            assertThat(guarded.write(layout, many(1))).isEmpty();
            assertThat(failure(() -> untrusting.open(spec).refresh(layout)))
                    .hasMessageContaining(Credentials.CERTIFICATES);
        }
    }

    @Test
    void aRehearsalNamesMisfitsAndLeavesNothing() {
        SearchStore.Rehearsed found = store.rehearse(
                building("tried", "{}", MAPPINGS),
                true,
                List.of(document("a", 1, "{'town':'x'}"), document("b", 1, "{'age':'x'}")));
        assertThat(found.rejected()).containsOnlyKeys("b");
        assertThat(found.notes()).singleElement().asString().contains("town");
        assertThat(behind.indexes("*tried*")).isEmpty();
    }

    @Test
    void aRehearsalRefusesWhatCannotWork() {
        assertRefused(building("bad", "{}", "{'_source':{'enabled':false}}"), "source_not_kept");
        assertRefused(
                building("bad", "{}", "{'_source':{'excludes':['pay']},'_routing':{'required':true}}"),
                "source_not_kept",
                "routing_required");
        assertRefused(
                building(
                        "bad",
                        "{'index':{'default_pipeline':'p','final_pipeline':'p','translog':{'durability':'async'}}}",
                        "{}"),
                "ingest_pipeline",
                "ingest_pipeline",
                "async_translog");
        assertRefused(building("bad", "{'replication.type':'SEGMENT'}", "{}"), "segment_replication");
        assertRefused(building("bad", "{}", "{'properties':{'a':{'type':'text','analyzer':'missing'}}}"), "bad_index");
        assertRefused(building("bad", "[]", "{}"), "bad_index");
        assertRefused(adopting("bad", "absent"), "no_such_index");
        behind.call(
                "PUT", "/_index_template/bad", "{'index_patterns':['bad-*'],'template':{'aliases':{'all-bad':{}}}}");
        assertRefused(building("bad", "{}", "{}"), "template_alias");
        assertThat(behind.indexes("*bad*")).isEmpty();

        behind.call("PUT", "/taken-7", "{'aliases':{'both':{},'held':{}}}");
        behind.call("PUT", "/plain", "{'aliases':{'both':{}}}");
        assertRefused(building("taken", "{}", "{}"), "index_name_taken");
        assertRefused(building("held", "{}", "{}"), "alias_taken");
        assertRefused(adopting("both", "both"), "alias_of_several");
        assertRefused(adopting("plain", "plain"), "alias_is_index");
        behind.call("PUT", "/plain/_doc/1?routing=x", "{}");
        assertRefused(adopting("other", "plain"), "routing_required");
        behind.call("POST", "/plain/_close", "");
        assertRefused(adopting("other", "plain"), "index_closed");
    }

    @Test
    void anAdoptedIndexKeepsItsAliasesFiltersAndIsLeftAsItWas() {
        String red = "{'filter':{'term':{'team':'red'}}}";
        String notBlue = "{'filter':{'bool':{'must_not':{'term':{'team':'blue'}}}}}";
        behind.call("PUT", "/staff_v1", """
                {'settings':{'analysis':{'analyzer':{'own':{'tokenizer':'whitespace'}}}},
                 'mappings':{'dynamic':'strict','properties':{'name':{'type':'text','analyzer':'own'},'team':{'type':'keyword'}}},
                 'aliases':{'staff':%s,'red':%s,'everyone':{'is_write_index':true}}}""".formatted(notBlue, red));
        JsonNode aliases = behind.call("GET", "/staff_v1/_alias/red,everyone", "");
        long highest = (1L << 60) + 1;
        behind.call("PUT", "/staff_v1/_doc/r?version_type=external&version=" + highest, "{'team':'red'}");
        behind.call("PUT", "/staff_v1/_doc/b", "{'team':'blue'}");
        IndexPlan plan = adopting("staff", "staff");
        SearchStore.Rehearsed found = store.rehearse(plan, true, List.of(document("x", 1, "{'age':1}")));
        assertThat(found.design().adopted()).isEqualTo("staff_v1");
        assertThat(found.design().versionBase()).isGreaterThan(highest + 1_000_000);
        assertThat(found.rejected()).containsOnlyKeys("x");

        IndexLayout adopted = new IndexLayout(new LayoutId(1), plan, found.design());
        store.create(adopted);
        store.create(adopted);
        assertRefused(adopting("again", "staff_v1"), "index_in_use");
        store.write(adopted, List.of(tombstone("gone", 1)));
        store.pointAlias(adopted);
        assertThat(behind.visible("everyone")).containsExactlyInAnyOrder("r", "b");
        assertThat(behind.visible("red")).containsExactly("r");
        assertThat(behind.visible("staff")).containsExactly("r");

        IndexLayout rebuilt = layout("staff", 2);
        store.create(rebuilt);
        store.write(
                rebuilt,
                List.of(
                        document("r2", 1, "{'team':'red'}"),
                        document("b", 1, "{'team':'blue'}"),
                        tombstone("gone", 1)));
        store.pointAlias(rebuilt);
        assertThat(behind.visible("staff")).containsExactly("r2");

        store.pointAlias(adopted);
        store.leave(adopted);
        store.leave(adopted);
        assertThat(behind.visible("staff_v1")).containsExactlyInAnyOrder("r", "b");
        assertThat(behind.call("GET", "/staff_v1/_alias/*,-staff", "")).isEqualTo(aliases);
        behind.call("PUT", "/staff/_doc/own", "{}");
        failure(() -> store.write(adopted, List.of(tombstone("late", 1))));
    }

    private static SearchStore open(String... urls) {
        return DRIVER.open(new SearchStoreSpec("search", List.of(urls)));
    }

    private static IndexLayout created(String index) {
        IndexLayout layout = layout(index, 1);
        store.create(layout);
        store.create(layout);
        return layout;
    }

    private static List<Document> many(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> document("" + i, 1, "{'age':" + i + "}"))
                .toList();
    }

    private static List<String> scanned(SearchStore from, IndexLayout layout, int slices) {
        List<String> ids = new ArrayList<>();
        for (int slice = 0; slice < slices; slice++) {
            try (SearchStore.Scan scan = from.scan(layout, slice, slices)) {
                for (List<String> page = scan.next(); !page.isEmpty(); page = scan.next()) {
                    ids.addAll(page);
                }
            }
        }
        return ids;
    }

    private static void assertHolds(IndexLayout layout, List<Document> documents) {
        assertThat(store.read(layout, documents.stream().map(Document::id).toList())
                        .values())
                .containsExactlyInAnyOrderElementsOf(documents);
    }

    private static void assertRefused(IndexPlan plan, String... codes) {
        ProblemException refusal =
                catchThrowableOfType(ProblemException.class, () -> store.rehearse(plan, true, List.of()));
        assertThat(refusal).as("the refusal of " + plan).isNotNull();
        assertThat(refusal.problem().blockers()).extracting(Blocker::code).containsExactly(codes);
    }
}
