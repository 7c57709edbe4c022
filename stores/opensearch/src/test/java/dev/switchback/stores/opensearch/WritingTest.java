package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an index keeps of what it is sent. */
class WritingTest extends OnAServer {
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
        assertThat(store.write(layout, WriteAliases.FIRST, documents)).isEmpty();
        assertHolds(layout, documents);
        store.refresh(layout);
        assertHolds(layout, documents);
        assertThat(scanned(store, layout, 1, null)).containsExactlyInAnyOrderElementsOf(documents);
        assertThat(store.versions(layout, List.of("a/b c", "gone", "never")))
                .isEqualTo(Map.of("a/b c", Long.MAX_VALUE, "gone", 1L));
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
        assertThat(store.write(layout, WriteAliases.FIRST, documents)).isEmpty();
        assertHolds(layout, documents);
        assertThat(scanned(store, layout, 3)).containsExactlyInAnyOrderElementsOf(ids);
        store.delete(layout, ids.subList(1, ids.size()));
        assertThat(store.read(layout, ids)).containsOnlyKeys("a/b");
    }

    @Test
    void misfitsAreNamedWithoutTheirValuesAndTheRestLand() {
        IndexLayout layout = layout(building("misfits", "{}", "{'dynamic':'strict'," + MAPPINGS.substring(1)), 1);
        store.create(layout, () -> true);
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
        Map<Integer, Refusal> refusals = store.write(layout, WriteAliases.FIRST, documents);
        assertThat(refusals).containsOnlyKeys(1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(refusals.values()).allMatch(Refusal.Rejected.class::isInstance);
        assertThat(List.of(1, 2, 3))
                .map(place -> ((Refusal.Rejected) refusals.get(place)).field())
                .containsExactly("age", "other", "team");
        assertThat(refusals.toString())
                .doesNotContain("secret", "115, 101")
                .contains("[age] of type [long]", "[other]", "field=\"team\"");
        assertThat(store.read(layout, documents.stream().map(Document::id).toList()))
                .containsOnlyKeys("fits");
    }

    @Test
    void aDeleteOutlivesTheServersMemoryOfItAndACrash() throws Exception {
        IndexLayout layout = layout(building("late", "{'gc_deletes':'0s'}", MAPPINGS), 1);
        store.create(layout, () -> true);
        store.write(
                layout,
                WriteAliases.FIRST,
                List.of(document("kept", 5, "{'age':5}"), document("gone", 5, "{'age':5}")));
        store.write(layout, WriteAliases.FIRST, List.of(tombstone("gone", 6)));
        String history = store.mark(layout).history();
        server.killAndRestart();
        behind.call("GET", "/_cluster/health/late-1?wait_for_status=yellow&timeout=2m", "");
        assertThat(store.write(
                        layout,
                        WriteAliases.FIRST,
                        List.of(document("gone", 5, "{'age':5}"), tombstone("kept", 4), tombstone("gone", 6))))
                .isEqualTo(Map.of(0, new Refusal.Conflict(6), 1, new Refusal.Conflict(5)));
        assertThat(scanned(store, layout, 1)).containsExactly("kept");
        assertThat(store.mark(layout).history()).isNotEqualTo(history);
    }

    @Test
    void aBlockedOrClosedIndexFailsTheWriteAndMakesNoMisfit() {
        IndexLayout layout = created("blocked");
        for (String block : List.of("write", "read_only_allow_delete")) {
            behind.call("PUT", "/blocked-1/_settings", "{'index.blocks." + block + "':true}");
            assertThat(failure(() -> store.write(layout, WriteAliases.FIRST, many(2)))
                            .code())
                    .isEqualTo(StoreException.REFUSES_WRITES);
            behind.call("PUT", "/blocked-1/_settings", "{'index.blocks." + block + "':false}");
        }
        behind.call("POST", "/blocked-1/_close", "");
        failure(() -> store.write(layout, WriteAliases.FIRST, many(2)));
        failure(() -> store.search(layout, Map.of(), ""));
    }

    @Test
    void aDocumentThatTheAnalyzerFailsOnIsRejectedAlone() {
        String parts = """
                {'analysis':{'filter':{'parts':{'type':'word_delimiter_graph','preserve_original':true,'catenate_all':true}},
                             'analyzer':{'parts':{'tokenizer':'whitespace','filter':['parts']}}}}""";
        IndexLayout layout = layout(
                building("typed", parts, "{'properties':{'title':{'type':'search_as_you_type','analyzer':'parts'}}}"),
                1);
        store.create(layout, () -> true);
        Document odd = document("odd", 1, "{'title':'" + "a1b2c3d4".repeat(16) + " checksum'}");

        assertThat(store.write(layout, WriteAliases.FIRST, List.of(document("plain", 1, "{'title':'plain'}"), odd)))
                .containsOnlyKeys(1);
        assertThat(store.read(layout, List.of("plain", "odd"))).containsOnlyKeys("plain");

        assertThat(store.accepts(layout, WriteAliases.FIRST, odd.source())).isFalse();
        assertThat(store.accepts(layout, WriteAliases.FIRST, json("{'switchback_deleted':false}")))
                .isFalse();
        assertThat(store.accepts(layout, WriteAliases.FIRST, json("{'title':'tried'}")))
                .isTrue();
        assertThat(store.read(layout, List.of(DiskAgeMarkers.TRIAL))
                        .get(DiskAgeMarkers.TRIAL)
                        .source())
                .isNull();
    }

    @Test
    void anItemThatFailsOnlyOnceIsNotRejected() throws IOException {
        IndexLayout layout = created("hiccup");
        String failed = json("{'items':[{'index':{'status':500,'error':{'type':'illegal_state_exception'}}}]}");
        AtomicBoolean first = new AtomicBoolean(true);
        try (Proxy once = Proxy.plain(
                behind.direct,
                (_, body, forward) -> first.getAndSet(false) ? Proxy.reply(200, failed) : forward.apply(body))) {
            assertThat(open(once.url()).write(layout, WriteAliases.FIRST, many(1)))
                    .isEmpty();
        }
        assertThat(store.read(layout, List.of("0"))).containsOnlyKeys("0");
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
            assertThat(open(once.url()).write(layout, WriteAliases.FIRST, many(2)))
                    .isEmpty();
            assertThat(store.read(layout, List.of("0", "1"))).containsOnlyKeys("1");
            assertThat(failure(() -> open(always.url()).write(layout, WriteAliases.FIRST, many(1)))
                            .kind())
                    .isEqualTo(Kind.LOST);
        }
    }

    private static void assertHolds(IndexLayout layout, List<Document> documents) {
        assertThat(store.read(layout, documents.stream().map(Document::id).toList())
                        .values())
                .containsExactlyInAnyOrderElementsOf(documents);
    }
}
