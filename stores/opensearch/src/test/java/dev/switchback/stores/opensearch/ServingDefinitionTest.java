package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A rebuild loses nothing that was done to the serving index behind its plan's back. */
class ServingDefinitionTest extends OnAServer {
    private static final String LIVE = "{'index.max_result_window':50000,'index.query.default_field':['name']}";
    private static final String RAW_NAME =
            "{'properties':{'name':{'type':'text','fields':{'raw':{'type':'keyword'}}}}}";

    private static final String DECLARATION = "{'_meta':{'switchback':'new fields may differ'}}";

    private IndexLayout serving;
    private List<String> notes;

    @BeforeEach
    void serve() {
        serving = created("lamps");
        pointAlias(store, serving);
    }

    private IndexLayout rebuilt(String settings, String mappings) {
        IndexPlan plan = building("lamps", settings, mappings);
        SearchStore.Rehearsed found = store.rehearse(plan, false, List.of(), NO_RECORDS);
        notes = found.notes();
        IndexLayout layout = new IndexLayout(new LayoutId(2), plan, found.design());
        store.create(layout, () -> true);
        return layout;
    }

    @Test
    void settingsOfSearchesAreCarriedUnlessThePlanGivesThem() {
        behind.call("PUT", "/lamps-1/_settings", LIVE);

        IndexLayout layout = rebuilt("{'index':{'query':{'default_field':'team'}}}", MAPPINGS);

        JsonNode settings =
                behind.call("GET", "/lamps-2/_settings?flat_settings=true", "").at("/lamps-2/settings");
        assertThat(settings.path("index.max_result_window").asInt()).isEqualTo(50000);
        assertThat(settings.path("index.query.default_field").asString()).isEqualTo("team");
        assertThat(notes).anyMatch(note -> note.contains("will get") && note.contains("max_result_window"));
        assertThat(store.obstacleToCutover(layout)).isEmpty();
    }

    @Test
    void thePlanNamesEveryOtherDifferenceAndIsThenFollowed() {
        behind.call("PUT", "/lamps-1/_mapping", RAW_NAME);
        behind.call("PUT", "/lamps-1/_settings", "{'index.refresh_interval':'30s'}");

        IndexLayout layout = rebuilt("{}", MAPPINGS.replace("long", "integer"));

        assertThat(String.join("\n", notes))
                .contains(
                        "the field name.raw (keyword)",
                        "index.refresh_interval (30s)",
                        "the field age (long) to integer");
        assertThat(store.obstacleToCutover(layout)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            _settings | {'index.max_result_window':70000}                                | max_result_window
            _settings | {'index.query.default_field':null}                               | default_field was reset
            _mapping  | {'properties':{'name':{'type':'text','fields':{'raw':{'type':'keyword'}}}}} | name.raw
            _mapping  | {'properties':{'shade':{'type':'keyword'}}}                       | shade
            _mapping  | {'properties':{'years':{'type':'alias','path':'age'}}}           | years
            _mapping  | {'properties':{'team':{'type':'keyword','ignore_above':9}}}      | ignore_above of team""")
    void aChangeAfterTheStartStopsCutoverUntilBothHaveIt(String part, String change, String named) {
        behind.call("PUT", "/lamps-1/_settings", LIVE);
        IndexLayout layout = rebuilt("{}", MAPPINGS);

        behind.call("PUT", "/lamps-1/" + part, change);
        assertThat(store.obstacleToCutover(layout).orElseThrow().message()).contains(named);

        behind.call("PUT", "/lamps-2/" + part, change);
        assertThat(store.obstacleToCutover(layout)).isEmpty();
    }

    @Test
    void soDoesAFieldThatLooksLikeAGuessAndThatTheNewLayoutHasGuessedOtherwise() {
        IndexLayout layout = rebuilt("{}", "{'properties':{'remark':{'type':'keyword'}}}");
        for (IndexLayout each : List.of(serving, layout)) {
            store.write(each, WriteAliases.FIRST, List.of(document("1", 1, "{'remark':'planned','size':{'cm':3}}")));
        }
        assertThat(store.obstacleToCutover(layout)).isEmpty();

        behind.call("PUT", "/lamps-1/_mapping", "{'properties':{'price':{'type':'float'}}}");
        assertThat(store.obstacleToCutover(layout).orElseThrow().message()).contains("price");

        store.write(layout, WriteAliases.FIRST, List.of(document("2", 1, "{'price':3}")));
        assertThat(store.obstacleToCutover(layout).orElseThrow().message()).contains("price");
    }

    @Test
    void soDoesOneThatTheServingLayoutHadGuessedBeforeTheStart() {
        store.write(serving, WriteAliases.FIRST, List.of(document("1", 1, "{'size':{'cm':9.99}}")));
        IndexLayout layout = rebuilt("{}", MAPPINGS);
        assertThat(store.obstacleToCutover(layout)).isEmpty();

        store.write(layout, WriteAliases.FIRST, List.of(document("2", 1, "{'size':{'cm':5}}")));

        assertThat(store.obstacleToCutover(layout).orElseThrow().message()).contains("size.cm");
    }

    @Test
    void neitherAGuessedFieldThatIsDeclaredToDifferNorAChangeOfTheNewLayoutStopsIt() {
        IndexLayout layout = rebuilt("{}", "{'dynamic':false}");

        store.write(serving, WriteAliases.FIRST, List.of(document("1", 1, "{'remark':'new','size':{'cm':3}}")));
        behind.call("PUT", "/lamps-2/_settings", "{'index.number_of_replicas':0}");
        assertThat(store.obstacleToCutover(layout).orElseThrow().next())
                .contains("_meta.switchback", "'new fields may differ'");

        behind.call("PUT", "/lamps-2/_mapping", DECLARATION);
        assertThat(store.obstacleToCutover(layout)).isEmpty();

        behind.call("PUT", "/lamps-1/_mapping", RAW_NAME);
        assertThat(store.obstacleToCutover(layout)).isPresent();
    }

    @Test
    void norDoesAFieldThatATemplateMakes() {
        String templates = "{'dynamic_templates':[{'words':{'path_match':'attrs.*',"
                + "'mapping':{'type':'text','analyzer':'%s','fields':{'%1$s':{'type':'keyword'}}}}}]}";
        behind.call("PUT", "/lamps-1/_mapping", templates.formatted("simple"));
        IndexLayout layout = rebuilt("{}", templates.formatted("whitespace"));
        behind.call("PUT", "/lamps-2/_mapping", DECLARATION);

        for (IndexLayout each : List.of(serving, layout)) {
            store.write(each, WriteAliases.FIRST, List.of(document("1", 1, "{'attrs':{'size':'large'}}")));
        }

        assertThat(store.obstacleToCutover(layout)).isEmpty();
    }

    @Test
    void aRollbackTakesBackTheSettingsThatTheNewLayoutWasGivenSinceItWasMade() {
        behind.call("PUT", "/lamps-1/_settings", LIVE);
        IndexLayout layout = rebuilt("{'max_terms_count':7}", MAPPINGS);
        pointAlias(store, layout);
        behind.call("PUT", "/lamps-1/_settings", "{'index.max_regex_length':11,'index.max_rescore_window':9}");
        behind.call("PUT", "/lamps/_settings", """
                {'index.max_result_window':70000,'index.query.default_field':null,'index.max_regex_length':12,'index.max_script_fields':5}""");

        store.passSettingsBack(layout, serving);

        JsonNode settings =
                behind.call("GET", "/lamps-1/_settings?flat_settings=true", "").at("/lamps-1/settings");
        assertThat(settings.propertyStream()
                        .filter(each -> each.getKey().matches("index\\.(max_|query).*"))
                        .map(each -> each.getKey() + "=" + each.getValue().asString()))
                .containsExactlyInAnyOrder(
                        "index.max_result_window=70000",
                        "index.max_regex_length=12",
                        "index.max_rescore_window=9",
                        "index.max_script_fields=5");
    }

    @Test
    void soDoesASecondRollback() {
        IndexLayout layout = rebuilt("{}", MAPPINGS);
        for (String window : List.of("60000", "70000")) {
            behind.call("PUT", "/lamps-2/_settings", "{'index.max_result_window':" + window + "}");

            store.passSettingsBack(layout, serving);

            assertThat(behind.call("GET", "/lamps-1/_settings", "")
                            .at("/lamps-1/settings/index/max_result_window")
                            .asString())
                    .isEqualTo(window);
        }
    }

    @Test
    void aFieldThatOnlyTheNewLayoutsDocumentsBringStopsNoRollback() {
        IndexLayout made = rebuilt("{}", MAPPINGS);
        ObjectNode stored = Json.MAPPER.valueToTree(made);
        stored.withObject("/plan").put("document", "SELECT *, extras FROM record");
        IndexLayout layout = Json.read(stored.toString(), IndexLayout.class);

        store.write(layout, WriteAliases.FIRST, List.of(document("1", 1, "{'extras':{'height':'tall'}}")));

        assertThat(store.obstacleToRollback(layout, serving)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            _mapping  | {'properties':{'name':{'type':'text','fields':{'raw':{'type':'keyword'}}}}} | name.raw
            _mapping  | {'properties':{'shade':{'type':'keyword'}}}                       | shade
            _mapping  | {'properties':{'price':{'type':'float'}}}                         | price
            _mapping  | {'properties':{'team':{'type':'keyword','ignore_above':9}}}      | ignore_above of team
            _settings | {'index.search.default_pipeline':'_none'}                        | default_pipeline
            _settings | {'index.analysis.analyzer.default_search.type':'whitespace'}     | default_search
            _settings | {'index.query_string.lenient':true}                              | lenient""")
    void anyOtherChangeOfTheNewLayoutStopsARollbackUntilBothHaveIt(String part, String change, String named) {
        IndexLayout layout = rebuilt("{'max_terms_count':7}", MAPPINGS.replace("'type':'long'", "'type':'integer'"));
        pointAlias(store, layout);
        behind.call("PUT", "/lamps-2/_settings", "{'index.refresh_interval':'30s','index.max_script_fields':5}");
        assertThat(store.obstacleToRollback(layout, serving)).isEmpty();

        changeWhileClosed("lamps-2", part, change);
        assertThat(store.obstacleToRollback(layout, serving).orElseThrow().message())
                .contains(named);

        changeWhileClosed("lamps-1", part, change);
        assertThat(store.obstacleToRollback(layout, serving)).isEmpty();
    }

    private void changeWhileClosed(String index, String part, String change) {
        behind.call("POST", "/" + index + "/_close", "");
        behind.call("PUT", "/" + index + "/" + part, change);
        behind.call("POST", "/" + index + "/_open", "");
    }

    @Test
    void soDoesAFieldInARebuildWhoseDesignLacksWhatWasPlanned() {
        IndexLayout made = rebuilt("{}", MAPPINGS);
        ObjectNode stored = Json.MAPPER.valueToTree(made);
        ((ObjectNode) stored.at("/design/predecessor")).remove("planned");
        IndexLayout layout = Json.read(stored.toString(), IndexLayout.class);
        behind.call("PUT", "/lamps-2/_settings", LIVE);
        assertThat(store.obstacleToRollback(layout, serving)).isEmpty();

        behind.call("PUT", "/lamps-2/_mapping", "{'properties':{'shade':{'type':'keyword'}}}");

        assertThat(store.obstacleToRollback(layout, serving).orElseThrow().message())
                .contains("shade");
    }

    @Test
    void soDoesASettingInARebuildThatTheReleaseBeforeBegan() {
        IndexLayout layout = layout("lamps", 2);
        store.create(layout, () -> true);
        assertThat(store.obstacleToRollback(layout, serving)).isEmpty();

        behind.call("PUT", "/lamps-2/_settings", LIVE);

        assertThat(store.obstacleToRollback(layout, serving).orElseThrow().message())
                .contains("max_result_window");
    }

    @Test
    void aRebuildThatTheReleaseBeforeBeganMustBeGivenTheSettings() {
        behind.call("PUT", "/lamps-1/_settings", LIVE);
        IndexLayout layout = layout("lamps", 2);
        store.create(layout, () -> true);

        assertThat(store.obstacleToCutover(layout).orElseThrow().message()).contains("max_result_window");
    }
}
