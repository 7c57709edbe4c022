package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** Requests that a cluster's limits refuse, while the cluster is well. */
class RefusalsTest extends OnAServer {
    @Test
    void aRequestThatIsTooLargeIsHalvedUntilOneDocumentIsToBlame() throws IOException {
        IndexLayout layout = created("limited");
        List<Document> documents = List.of(
                document("a", 1, "{}"),
                document("b", 1, "{'name':'" + "x ".repeat(1000) + "'}"),
                document("c", 1, "{}"));
        try (Proxy limit = Proxy.plain(
                behind.direct,
                (_, body, forward) -> body.length() > 1000 ? Proxy.reply(413, "") : forward.apply(body))) {
            assertThat(open(limit.url()).write(layout, WriteAliases.FIRST, documents))
                    .containsOnlyKeys(1);
        }
        assertThat(store.read(layout, List.of("a", "b", "c"))).containsOnlyKeys("a", "c");
    }

    @Test
    void aSearchThatTripsABreakerIsRunOnceAndGetsTheReason() throws IOException {
        IndexLayout layout = created("heavy");
        String tripped = json(
                "{'error':{'type':'search_phase_execution_exception','root_cause':[{'type':'circuit_breaking_exception'}]}}");
        Queue<String> runs = new ConcurrentLinkedQueue<>();
        try (Proxy breaker = Proxy.plain(
                behind.direct,
                (request, body, forward) -> request.getRequestURI().getPath().endsWith("/_search") && runs.add(body)
                        ? Proxy.reply(429, tripped)
                        : forward.apply(body))) {
            assertThat(open(breaker.url()).search(layout, Map.of(), ""))
                    .isEqualTo(new SearchStore.Result(429, tripped));
        }
        assertThat(runs).hasSize(1);
    }

    @Test
    void aScanKeepsItsScrollsNoLongerThanTheClusterAllows() throws IOException {
        IndexLayout layout = created("brief");
        store.write(layout, WriteAliases.FIRST, many(5));
        String refused =
                json("{'error':{'reason':'This limit can be set by changing the [search.max_keep_alive] setting'}}");
        try (Proxy limit = Proxy.plain(
                behind.direct,
                (request, body, forward) -> request.getRequestURI().toString().matches(".*scroll=(?!\\d\\d?s).*")
                        ? Proxy.reply(400, refused)
                        : forward.apply(body))) {
            assertThat(scanned(open(limit.url()), layout, 1)).hasSize(5);
        }
    }
}
