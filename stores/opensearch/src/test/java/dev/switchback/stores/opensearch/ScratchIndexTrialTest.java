package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.adopting;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Plans, and the adoption of an index. */
class ScratchIndexTrialTest extends OnAServer {
    @Test
    void aRehearsalNamesMisfitsAndLeavesNothing() {
        SearchStore.Rehearsed found = store.rehearse(
                building("tried", "{}", MAPPINGS),
                true,
                List.of(document("a", 1, "{'town':'x'}"), document("b", 1, "{'age':'x'}")),
                NO_RECORDS);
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
        assertThat(behind.indexes("bad*")).isEmpty();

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
        SearchStore.Rehearsed found = store.rehearse(plan, true, List.of(document("x", 1, "{'age':1}")), NO_RECORDS);
        assertThat(found.design().adopted()).isEqualTo("staff_v1");
        assertThat(found.design().versionBase()).isGreaterThan(highest + 1_000_000);
        assertThat(found.rejected()).containsOnlyKeys("x");

        IndexLayout adopted = new IndexLayout(new LayoutId(1), plan, found.design());
        store.create(adopted, () -> true);
        store.create(adopted, () -> true);
        assertRefused(adopting("again", "staff_v1"), "index_in_use");
        store.write(adopted, WriteAliases.FIRST, List.of(tombstone("gone", 1)));
        pointAlias(store, adopted);
        assertThat(behind.visible("everyone")).containsExactlyInAnyOrder("r", "b");
        assertThat(behind.visible("red")).containsExactly("r");
        assertThat(behind.visible("staff")).containsExactly("r");

        IndexLayout rebuilt = layout("staff", 2);
        store.create(rebuilt, () -> true);
        store.write(
                rebuilt,
                WriteAliases.FIRST,
                List.of(
                        document("r2", 1, "{'team':'red'}"),
                        document("b", 1, "{'team':'blue'}"),
                        tombstone("gone", 1)));
        pointAlias(store, rebuilt);
        assertThat(behind.visible("staff")).containsExactly("r2");

        pointAlias(store, adopted);
        store.leave(adopted);
        store.leave(adopted);
        assertThat(behind.visible("staff_v1")).containsExactlyInAnyOrder("r", "b");
        assertThat(behind.call("GET", "/staff_v1/_alias/*,-staff", "")).isEqualTo(aliases);
        behind.call("PUT", "/staff/_doc/own", "{}");
        failure(() -> store.write(adopted, WriteAliases.FIRST, List.of(tombstone("late", 1))));
    }

    @Test
    void anAdoptionFindsTheStoredFieldsThatItsDocumentsLack() {
        behind.call("PUT", "/goods_v1", "{'mappings':{'dynamic':false}}");
        behind.call(
                "PUT", "/goods_v1/_doc/1", "{'title':'a','maker':{'name':'b','rating':5},'size.width':1,'old':null}");
        behind.call("PUT", "/goods_v1/_doc/2", "{'title':'c','maker':{'town':'d'},'rank':[7]}");

        SearchStore.Rehearsed found = store.rehearse(
                adopting("goods", "goods_v1"),
                true,
                List.of(document("1", 1, "{'title':null,'maker':{'name':'b'},'size':{'width':1}}")),
                NO_RECORDS);
        assertThat(found.unmatchedFields()).containsExactly("maker.rating", "rank");
    }

    @Test
    void aFieldThatIsFirstWrittenAfterwardsIsFoundBeforeItsDocumentIsReplaced() {
        behind.call("PUT", "/stock_v1", "{'mappings':{'dynamic':false}}");
        IndexPlan plan = adopting("stock", "stock_v1");
        IndexLayout layout = new IndexLayout(
                new LayoutId(1),
                plan,
                store.rehearse(plan, true, List.of(), NO_RECORDS).design());
        store.create(layout, () -> true);
        behind.call("PUT", "/stock_v1/_doc/1", "{'title':'a','size.width':1,'old':null}");
        behind.call("PUT", "/stock_v1/_doc/2", "{'title':'b','rank':[7]}");
        behind.call("PUT", "/stock_v1/_doc/3?version=9&version_type=external", "{'dropped':1}");

        List<SearchStore.Document> planned = Stream.of("1", "2", "3", "4")
                .map(id -> document(id, 10, "{'title':null,'size':{'width':1}}"))
                .toList();
        assertThat(store.fieldsErasedBy(layout, planned, version -> version == 9))
                .isEqualTo(Map.of("2", Set.of("rank")));
    }

    @Test
    void andTheInnerFieldsOfDocumentsOutsideItsSample() {
        behind.call("PUT", "/wares_v1", "{'mappings':{'dynamic':false}}");
        behind.call("PUT", "/wares_v1/_doc/2", "{'maker':{'town':'d','rating':5}}");
        behind.call("PUT", "/wares_v1/_doc/orphan", "{'maker':{'street':'e'}}");

        SearchStore.Rehearsed found = store.rehearse(
                adopting("wares", "wares_v1"),
                true,
                List.of(document("1", 1, "{'maker':{'name':'b'}}")),
                (ids, each) -> ids.stream()
                        .filter("2"::equals)
                        .forEach(id -> each.accept(document(id, 1, "{'maker':{'town':'d'}}"))));
        assertThat(found.unmatchedFields()).containsExactly("maker.rating");
    }

    private static void assertRefused(IndexPlan plan, String... codes) {
        ProblemException refusal =
                catchThrowableOfType(ProblemException.class, () -> store.rehearse(plan, true, List.of(), NO_RECORDS));
        assertThat(refusal).as("the refusal of " + plan).isNotNull();
        assertThat(refusal.problem().blockers()).extracting(Blocker::code).containsExactly(codes);
    }
}
