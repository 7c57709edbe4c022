package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.json;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A search gets the answer of a plain index that has the same documents and no tombstones. */
class LiveOnlyTest extends OnAServer {
    private static final String SCRIPT =
            "{'script':{'script':{'source':'doc.age.value > params.least','params':{'least':5}}}}";
    private static final String TERM = "{'term':{'team':'t1'}}";
    private static final String SETTINGS = "{'number_of_shards':1}";
    private static final IndexLayout LAYOUT =
            Fixtures.layout(Fixtures.building("graves", SETTINGS, Fixtures.MAPPINGS), 1);

    @BeforeEach
    void fill() {
        store.create(LAYOUT, () -> true);
        store.write(
                LAYOUT,
                WriteAliases.FIRST,
                IntStream.range(0, 10_000)
                        .mapToObj(i -> i % 100 == 0
                                ? tombstone("" + i, 1)
                                : document("" + i, 1, "{'age':" + i + ",'team':'t" + i % 5 + "'}"))
                        .toList());
        behind.call("POST", "/graves-1/_forcemerge?max_num_segments=1", "");
        store.refresh(LAYOUT);
        behind.call("PUT", "/no_graves", "{'settings':" + SETTINGS + ",'mappings':" + Fixtures.MAPPINGS + "}");
        behind.call(
                "POST",
                "/_reindex?refresh=true",
                "{'source':{'index':'switchback-graves-1'},'dest':{'index':'no_graves'}}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'query':" + SCRIPT,
                "'query':{'bool':{'should':[" + SCRIPT + ", " + TERM + "]}}",
                "'query':{'bool':{'should':[" + SCRIPT + "," + TERM + ",{'match_all':{}}],'minimum_should_match':2}}",
                "'query':{'bool':{'must_not':{'bool':{'must_not':" + SCRIPT + "}}}}",
                "'query':{'bool':{'must_not':" + SCRIPT + "}}",
                "'query':{'dis_max':{'queries':[" + TERM
                        + ",{'script_score':{'query':{'match_all':{}},'script':{'source':'doc.age.value'},'min_score':9}}]}}",
                "'query':{'bool':{'should':[" + TERM
                        + ",{'function_score':{'script_score':{'script':'doc.age.value'}}}]}}",
                "'query':{'bool':{'should':[" + TERM
                        + ",{'function_score':{'field_value_factor':{'field':'age'},'min_score':30}}]}}",
                "'query':{'terms_set':{'team':{'terms':['t1','é😀'],'minimum_should_match_script':{'source':'doc.age.value % 2'}}}}",
                "'query':" + TERM + ",'aggs':{'odd':{'significant_terms':{'field':'team'}}}",
                "'query':" + TERM
                        + ",'aggs':{'odd':{'significant_terms':{'field':'team','background_filter':{'match_all':{}}}}}",
                "'query':{'multi_match':{'query':'t1','fields':['team','*ed']}}",
                "'query':{'multi_match':{'query':'t1 t','type':'phrase_prefix','analyzer':'whitespace','fields':['s*']}}",
                "'query':{'query_string':{'query':'t1 OR t2~ OR [t3 TO t4]','fields':['team','s*']}}",
                "'script_fields':{'query':{'script':{'source':'1'}}},'aggs':{'filter':{'filter':" + SCRIPT + "}}"
            })
    void withScriptsAndBackgroundsToo(String parts) {
        assertAnsweredAsByAPlainIndex(parts);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'script':'doc.team.value'",
                "'script':{'lang':'painless','source':'if (doc.team.empty) { params.none } else if (doc.age.value > 0) { doc.team.value }','params':{'none':'-'}}",
                "'script':'doc.age.value % 3','value_type':'long'",
                "'field':'team','script':'_value + 1'",
                "'field':'team','missing':'none','order':{'_key':'asc'},'size':2",
                "'field':'age','missing':-1,'order':{'_key':'asc'}",
                "'field':'unmapped','missing':'none'"
            })
    void andWithEmptyBuckets(String terms) {
        assertAnsweredAsByAPlainIndex(withEmptyBuckets(terms));
    }

    @Test
    void aRecordThatLacksTheFieldKeepsItsEmptyBucket() {
        store.write(LAYOUT, WriteAliases.FIRST, List.of(document("lacking", 1, "{'team':'t2'}")));
        store.refresh(LAYOUT);
        behind.call("PUT", "/no_graves/_doc/lacking?refresh=true", "{'team':'t2'}");

        assertAnsweredAsByAPlainIndex(withEmptyBuckets("'field':'age','missing':-1,'order':{'_key':'asc'}"));
    }

    @Test
    void nestedDocumentsThatLackItAreCounted() {
        behind.call(
                "PUT",
                "/graves-1/_mapping",
                "{'properties':{'lines':{'type':'nested','include_in_root':true,'properties':{'n':{'type':'long'}}}}}");
        behind.call("POST", "/graves-1/_delete_by_query?refresh=true", "{'query':{'exists':{'field':'age'}}}");
        behind.call("PUT", "/graves-1/_doc/order?refresh=true", "{'lines':[{'n':1},{'k':2}]}");

        assertThat(aggregations(
                                "'n':{'nested':{'path':'lines'},'aggs':{'a':{'terms':{'field':'lines.n','missing':-1,'min_doc_count':0}}}}")
                        .at("/n/a/buckets")
                        .findValuesAsString("doc_count"))
                .containsExactly("1", "1");
    }

    @Test
    void aDefaultThatIsNoWholeNumberStaysIfARecordNeedsIt() {
        String terms = "'a':{'terms':{'field':'age','missing':%s,'min_doc_count':0,'size':1}}";
        assertRefused(terms.formatted("'N/A'"));

        store.write(LAYOUT, WriteAliases.FIRST, List.of(document("lacking", 1, "{'team':'t2'}")));
        store.refresh(LAYOUT);

        assertThat(aggregations(terms.formatted("0.5")).at("/a/buckets/0/key").isFloatingPointNumber())
                .isTrue();
    }

    @Test
    void aScriptIsRefusedInALayoutWhoseTombstonesItCannotTell() {
        JsonNode aliases = behind.call("GET", "/graves-1/_alias", "").at("/graves-1/aliases");
        behind.call("DELETE", "/graves-1", "");
        behind.call(
                "PUT",
                "/graves-1",
                "{'mappings':{'properties':{'switchback_deleted':{'type':'boolean','doc_values':false}}},'aliases':"
                        + aliases + "}");
        behind.call("PUT", "/graves-1/_doc/1?refresh=true", "{'age':7}");

        assertRefused("'a':{'terms':{'script':'doc.age.value','min_doc_count':0}}");
        assertThat(aggregations("'a':{'terms':{'script':'doc.age.value'}}")
                        .at("/a/buckets/0/key")
                        .asString())
                .isEqualTo("7");
    }

    private JsonNode aggregations(String asked) {
        SearchStore.Result result = store.search(LAYOUT, Map.of(), json("{'size':0,'aggs':{" + asked + "}}"));
        assertThat(result.status()).as(result.body()).isEqualTo(200);
        return Reply.JSON.readTree(result.body()).path("aggregations");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'terms':{'script':'String of(def d) { d.team.value } of(doc)'",
                "'terms':{'script':{'id':'stored'}",
                "'terms':{'script':{'lang':'expression','source':'1'}",
                "'terms':{'script':'doc.team.value','missing':'none'",
                "'terms':{'field':'age','missing':0.5",
                "'terms':{'field':'team','missing':'none','execution_hint':'map'",
                "'terms':{'field':'_id'",
                "'multi_terms':{'terms':[{'field':'age'},{'script':'doc.team.value'}]",
                "'multi_terms':{'terms':[{'field':'age','missing':-1},{'field':'team','missing':'none'}]"
            })
    void aFormThatWouldMeetTombstonesIsRefused(String begun) {
        assertRefused("'a':{" + begun + ",'min_doc_count':0}}");
        assertRefused("'a':{" + begun + ",'min_doc_\\u0063ount':'0'}}");
    }

    @Test
    void severalTermsAreExactIfOneHasNoDefault() {
        assertAnsweredAsByAPlainIndex("'query':{'term':{'age':7}},'aggs':{'a':{'multi_terms':{'min_doc_count':0,"
                + "'order':{'_key':'asc'},'terms':[{'field':'age','missing':-1},{'field':'team'}]}}}");
    }

    @Test
    void aNestedFieldThatNoDocumentHasChangesNothing() {
        for (String index : List.of("graves-1", "no_graves")) {
            behind.call("PUT", "/" + index + "/_mapping", "{'properties':{'lines':{'type':'nested'}}}");
        }

        assertAnsweredAsByAPlainIndex(withEmptyBuckets("'field':'age','missing':-1,'order':{'_key':'asc'}"));
    }

    private void assertRefused(String asked) {
        SearchStore.Result result = store.search(LAYOUT, Map.of(), json("{'size':0,'aggs':{" + asked + "}}"));
        assertThat(result.status()).as(result.body()).isEqualTo(400);
        assertThat(result.body()).contains("[min_doc_count] is not allowed here");
    }

    private static String withEmptyBuckets(String terms) {
        return "'query':%s,'aggs':{'all':{'filter':%1$s,'aggs':{'terms':{'terms':{%s,'min_doc_count':0}}}}}"
                .formatted(TERM, terms);
    }

    private void assertAnsweredAsByAPlainIndex(String parts) {
        String body = "{'size':0,'track_total_hits':true," + parts + "}";
        JsonNode plain = behind.call("POST", "/no_graves/_search", body);

        SearchStore.Result result = store.search(LAYOUT, Map.of(), json(body));

        assertThat(result.status()).as(result.body()).isEqualTo(200);
        JsonNode found = Reply.JSON.readTree(result.body());
        assertThat(found.path("hits")).isEqualTo(plain.path("hits"));
        assertThat(found.path("aggregations")).isEqualTo(plain.path("aggregations"));
    }
}
