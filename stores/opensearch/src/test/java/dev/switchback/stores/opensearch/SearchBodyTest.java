package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Result;
import dev.switchback.stores.api.WriteAliases;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a client's search may ask for. */
class SearchBodyTest extends OnAServer {
    private static final String LOOKUP = "{'terms':{'team':{'index':'minutes','id':'1','path':'word'}}}";

    @Test
    void noQueryReadsAnotherIndex() {
        IndexLayout layout = created("looking");
        behind.call("PUT", "/minutes/_doc/1?refresh=true", "{'word':'confidential'}");
        for (String query : List.of(
                LOOKUP,
                "{'bool':{'filter':[" + LOOKUP + "]}}",
                wrapped(wrapped(LOOKUP)),
                wrapped("---\nterms: {team: {index: minutes, id: '1', path: word}}"),
                "{'more_like_this':{'like':[{'_index':'minutes','_id':'1'}]}}",
                "{'percolate':{'field':'q','index':'minutes','id':'1'}}",
                "{'geo_shape':{'at':{'indexed_shape':{'id':'1'}}}}")) {
            for (String start : List.of("", "\uFEFF")) {
                Result result = search(layout, start + "{'profile':true,'query':" + query + "}");
                assertThat(result.status()).as(query).isEqualTo(400);
                assertThat(result.body()).as(query).contains("another index");
            }
        }
    }

    @Test
    void fieldsMayBeNamedLikeTheWordsOfALookup() {
        IndexLayout layout = created("alike");
        for (String body : List.of(
                "{'query':" + wrapped("{'match_all':{}}") + "}",
                "{'query':{'match':{'wrapper':{'query':'gift paper'}}}}",
                "{'query':{'terms':{'index':['a']}}}",
                "{'query':{'term':{'pit':'a'}},'sort':['_index']}",
                "{'aggs':{'a':{'terms':{'field':'age','order':{'index':'asc'}},'aggs':{'index':{'max':{'field':'age'}}}}}}")) {
            assertThat(search(layout, body).status()).as(body).isEqualTo(200);
        }
    }

    @Test
    void aBodyIsLookedAtWithoutBeingBuilt() {
        IndexLayout layout = created("nested");
        String body = json("{'x':[" + ("[".repeat(40) + "0" + "]".repeat(40) + ",").repeat(50_000) + "0],'pit':1}");
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        assertThat(store.search(layout, Map.of(), body).body()).contains("search_after");
        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * body.length());
    }

    @Test
    void tooManyBucketsAreTheQuerysFaultAndNoOutage() {
        IndexLayout layout = created("bucketed");
        store.write(
                layout, WriteAliases.FIRST, List.of(document("a", 1, "{'age':1}"), document("b", 1, "{'age':100000}")));
        store.refresh(layout);

        Result result = search(layout, "{'size':0,'aggs':{'a':{'histogram':{'field':'age','interval':1}}}}");

        assertThat(result.status()).isEqualTo(400);
        assertThat(result.body()).contains("too_many_buckets_exception");
    }

    @Test
    void soAreTheMistakesThatOpenSearchAnswersWith500() {
        IndexLayout layout = created("mistaken");
        store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{'team':['red','blue']}")));
        store.refresh(layout);

        for (String mistake : List.of(
                "{'aggs':{'a':{'terms':{'field':'team','order':{'absent':'desc'}}}}}",
                "{'aggs':{'a':{'terms':{'field':'team'}},'b':{'max_bucket':{'buckets_path':'a>absent'}}}}",
                "{'collapse':{'field':'team'}}",
                "{'query':{'function_score':{'field_value_factor':{'field':'age'}}},'min_score':1}",
                "{'query':{'span_term':{'team':'red'}}}")) {
            assertThat(search(layout, mistake).status()).as(mistake).isEqualTo(400);
        }
    }

    @Test
    void andSoIsASearchThatOutlastsItsOwnTimeLimit() {
        IndexLayout layout = created("limited");
        store.write(layout, WriteAliases.FIRST, many(3_000));
        store.refresh(layout);
        String slow = json("""
                {'query':{'script':{'script':'double x = 1; for (int i = 0; i < 20000; i++) { x = Math.sin(x); } return x > 0;'}}}""");

        for (String limit : List.of("cancel_after_time_interval", "timeout")) {
            Result result = store.search(layout, Map.of(limit, "1ms"), slow);
            assertThat(result.status()).as(limit + result.body()).isEqualTo(400);
            assertThat(result.body()).containsAnyOf("Cancellation timeout", "Time exceeded");
        }
    }

    private Result search(IndexLayout layout, String body) {
        return store.search(layout, Map.of(), json(body));
    }

    private static String wrapped(String query) {
        return "{'wrapper':{'query':'"
                + Base64.getEncoder().encodeToString(json(query).getBytes(StandardCharsets.UTF_8)) + "'}}";
    }
}
