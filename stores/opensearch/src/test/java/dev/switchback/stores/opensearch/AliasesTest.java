package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.adopting;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a team has attached to its index follows the layout that serves. */
class AliasesTest extends OnAServer {
    private static final String RED = "{'filter':{'term':{'team':'red'}}}";

    private final Fixtures.Memory kept = new Fixtures.Memory();

    @Test
    void everyAliasFollowsASwitchAndARollbackAsItIs() {
        behind.call("PUT", "/crew_archive", "{'aliases':{'crew_all':{}}}");
        IndexLayout old = adopted(
                "crew",
                "'crew':{},'crew_red':" + RED + ",'crew_all':{'is_write_index':true},'crew_quiet':{'is_hidden':true}",
                "crew");
        IndexLayout rebuilt = filled(layout("crew", 2));
        behind.call("PUT", "/crew_v1/_alias/crew_late", "");
        hideTombstones(old);
        assertThat(behind.visible("crew_late")).containsExactlyInAnyOrder("r", "b");
        JsonNode attached = aliasesOf(old);
        assertThat(attached.propertyNames())
                .containsExactlyInAnyOrder("crew", "crew_red", "crew_all", "crew_quiet", "crew_late");

        pointAlias(store, rebuilt);
        assertThat(aliasesOf(rebuilt)).isEqualTo(attached);
        assertThat(aliasesOf(old)).isEmpty();
        assertThat(behind.visible("crew_red")).containsExactly("r");
        assertThat(behind.indexes("crew_all")).containsExactlyInAnyOrder("crew_archive", "crew-2");

        pointAlias(store, old);
        assertThat(aliasesOf(old)).isEqualTo(attached);
        assertThat(aliasesOf(rebuilt)).isEmpty();
    }

    @Test
    void aLayoutThatGoesHandsOverTheAliasesThatItGotLast() {
        IndexLayout old = adopted("gang", "'gang':{}", "gang");
        IndexLayout abandoned = filled(layout("gang", 2));
        behind.call("PUT", "/gang-2/_alias/gang_trial", "");
        pointAlias(store, old);
        assertThat(behind.indexes("gang_trial")).containsExactly("gang-2");
        pointAlias(store, abandoned);
        store.drop(abandoned);

        IndexLayout rebuilt = filled(layout("gang", 3));
        pointAlias(store, rebuilt);
        behind.call("PUT", "/gang_v1/_alias/gang_last", "");
        store.leave(old);

        assertThat(aliasesOf(rebuilt).propertyNames()).containsExactlyInAnyOrder("gang", "gang_trial", "gang_last");
        assertThat(behind.visible("gang_last")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void anIndexThatWasAdoptedByItsOwnNameIsClosedOnceAnotherServes() {
        IndexLayout released = adopted("band", "", "band_v1");
        store.leave(released);
        assertThat(behind.visible("band_v1")).hasSize(2);

        IndexLayout old = adopted("choir", "", "choir_v1");
        pointAlias(store, filled(layout("choir", 2)));
        store.leave(old);
        store.leave(old);
        assertThat(behind.attempt("GET", "/choir_v1/_search", "").text()).contains("index_closed_exception");
        behind.call("POST", "/choir_v1/_open?wait_for_active_shards=1", "");
        assertThat(behind.visible("choir_v1")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void soIsOneThatWasAdoptedByAnAlias() {
        IndexLayout old = adopted("cast", "'cast':{}", "cast");
        pointAlias(store, filled(layout("cast", 2)));
        store.leave(old);

        assertThat(behind.attempt("GET", "/cast_v1/_search", "").text()).contains("index_closed_exception");
        assertThat(behind.visible("cast")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aCutoversLateCallMovesNothingAfterTheRollback() {
        IndexLayout old = filled(layout("tardy", 1));
        IndexLayout rebuilt = filled(layout("tardy", 2));
        store.pointAlias(old, new Epoch(3), () -> true, kept);

        BooleanSupplier overtaken = () -> store.pointAlias(old, new Epoch(5), () -> true, kept);
        Fixtures.failure(() -> store.pointAlias(rebuilt, new Epoch(4), overtaken, kept));
        assertThat(store.pointAlias(rebuilt, new Epoch(4), () -> false, kept)).isFalse();
        assertThat(behind.indexes("tardy")).containsExactly("tardy-1");
    }

    @Test
    void aLayoutThatAnOldDiskBroughtBackIsClosedAndGivesUpItsAliases() {
        IndexLayout revived = filled(layout("ghoul", 1));
        pointAlias(store, revived);
        IndexLayout serving = filled(layout("ghoul", 2));

        store.closeRevived("ghoul", revived.id()::equals);
        assertThat(behind.attempt("GET", "/ghoul-1/_search", "").text()).contains("index_closed_exception");
        pointAlias(store, serving);
        assertThat(behind.visible("ghoul")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aCopyOfTheIndexDoesNotSucceedItAtARelease() {
        IndexLayout layout = filled(layout("twin", 1));
        pointAlias(store, layout);
        behind.call("PUT", "/twin_restored", "{'aliases':{'twin':{},'switchback-twin-1':{}}}");

        store.leave(layout);

        assertThat(behind.indexes("twin")).containsExactly("twin-1");
        assertThat(behind.visible("twin")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aStableAliasThatWasLostWithItsIndexComesBackWithItsFilter() {
        IndexLayout old = filled(layout("veiled", 1));
        IndexLayout rebuilt = filled(layout("veiled", 2));
        behind.call("PUT", "/veiled-1/_alias/veiled", RED);
        store.pointAlias(rebuilt, new Epoch(3), () -> true, kept);
        behind.call("DELETE", "/veiled-2", "");

        store.pointAlias(old, new Epoch(4), () -> true, kept);
        assertThat(behind.visible("veiled")).containsExactly("r");
    }

    @Test
    void anAliasThatWouldShowOtherDocumentsIsRefusedByName() {
        IndexLayout old = adopted("troop", "'troop':{},'troop_red':" + RED, "troop");
        String renamed = "{'dynamic':false,'properties':{'colour':{'type':'keyword'}}}";
        for (String mappings : List.of(renamed, "{'properties':{'team':{'type':'long'}}}")) {
            expect(
                    refusal(() -> store.rehearse(building("troop", "{}", mappings), false, List.of(), NO_RECORDS)),
                    "alias_does_not_fit",
                    "troop_red");
        }
        assertThat(store.rehearse(building("troop", "{}", MAPPINGS), false, List.of(), NO_RECORDS)
                        .notes())
                .anyMatch(note -> note.contains("troop_red"));

        IndexLayout rebuilt = filled(layout(building("troop", "{}", renamed), 2));
        expect(refusal(() -> pointAlias(store, rebuilt)), "alias_does_not_fit", "troop_red");
        assertThat(behind.indexes("troop")).containsExactly("troop-2");
        assertThat(behind.visible("troop_red")).containsExactly("r");

        behind.call("PUT", "/troop_v1/_alias/troop_red", "{'routing':'x'}");
        expect(refusal(() -> pointAlias(store, rebuilt)), "alias_does_not_fit", "routing");
        behind.call("PUT", "/troop-2/_alias/troop_new", "{'filter':{'term':{'colour':'red'}}}");
        pointAlias(store, old);
        assertThat(behind.indexes("troop")).containsExactly("troop_v1");
    }

    @Test
    void anAliasThatATemplateGivesToANewLayoutShowsNothingTwice() {
        IndexLayout old = adopted("squad", "'squad':{},'squad_all':{}", "squad");
        behind.call(
                "PUT",
                "/_index_template/squad",
                "{'index_patterns':['squad-2'],'template':{'aliases':{'squad_all':{}}}}");
        filled(layout("squad", 2));
        pointAlias(store, old);
        assertThat(behind.visible("squad_all")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aNewLayoutGetsTheSearchPipelineOfTheOld() {
        behind.call(
                "PUT",
                "/_search/pipeline/only_red",
                "{'request_processors':[{'filter_query':{'query':{'term':{'team':'red'}}}}]}");
        adopted("party", "'party':{}", "party");
        behind.call("PUT", "/party_v1/_settings", "{'index.search.default_pipeline':'only_red'}");
        IndexLayout rebuilt = filled(layout("party", 2));
        IndexLayout without = filled(layout(building("party", "{'search.default_pipeline':'_none'}", MAPPINGS), 3));

        assertThat(found(rebuilt)).containsExactly("r");
        assertThat(scanned(store, rebuilt, 1)).as("what verification reads").containsExactlyInAnyOrder("r", "b");
        assertThat(found(without)).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void thatCopyFollowsTheServingLayoutsUntilItsTeamChangesIt() {
        IndexLayout old = adopted("guild", "'guild':{}", "guild");
        showOnly("red", old);
        IndexLayout rebuilt = filled(layout("guild", 2));
        showOnly("blue", old);
        pointAlias(store, rebuilt);
        assertThat(found(rebuilt)).containsExactly("b");

        pointAlias(store, old);
        behind.call("PUT", "/guild_v1/_settings", "{'index.search.default_pipeline':null}");
        pointAlias(store, rebuilt);
        assertThat(found(rebuilt)).containsExactlyInAnyOrder("r", "b");

        showOnly("green", rebuilt);
        pointAlias(store, old);
        pointAlias(store, rebuilt);
        assertThat(found(rebuilt)).isEmpty();
    }

    private static void showOnly(String team, IndexLayout on) {
        behind.call(
                "PUT",
                "/_search/pipeline/team_" + team,
                "{'request_processors':[{'filter_query':{'query':{'term':{'team':'" + team + "'}}}}]}");
        behind.call(
                "PUT",
                "/" + on.concreteIndex() + "/_settings",
                "{'index.search.default_pipeline':'team_" + team + "'}");
    }

    @Test
    void anAliasFollowsARollbackToAnotherMappingIfItShowsAsMuchThere() {
        IndexLayout old = adopted("tribe", "'tribe':{}", "tribe");
        pointAlias(store, filled(layout(building("tribe", "{}", "{'properties':{'team':{'type':'text'}}}"), 2)));
        behind.call("PUT", "/tribe-2/_alias/tribe_red", "{'filter':{'match':{'team':'red'}}}");
        behind.call("PUT", "/tribe-2/_alias/tribe_rest", "{'filter':{'bool':{'must_not':{'match':{'team':'RED'}}}}}");

        pointAlias(store, old);
        assertThat(behind.indexes("tribe_red")).containsExactly("tribe_v1");
        assertThat(behind.indexes("tribe_rest")).containsExactly("tribe-2");
    }

    @Test
    void anAliasThatCannotFollowOutlastsItsLayoutAndFails() {
        IndexLayout old = adopted("horde", "'horde':{}", "horde");
        String settings = "{'analysis':{'analyzer':{'own':{'tokenizer':'lowercase'}}}}";
        String mappings = "{'properties':{'team':{'type':'text','analyzer':'own'},'jobs':{'type':'nested'}}}";
        IndexLayout rebuilt = filled(layout(building("horde", settings, mappings), 2));
        pointAlias(store, rebuilt);
        behind.call("PUT", "/horde-2/_alias/horde_red", "{'filter':{'match':{'team':'RED'}},'is_write_index':true}");
        behind.call(
                "PUT", "/horde-2/_alias/horde_busy", "{'filter':{'nested':{'path':'jobs','query':{'match_all':{}}}}}");
        JsonNode filter = behind.call("GET", "/_alias/horde_red", "").findPath("filter");

        pointAlias(store, old);
        store.drop(rebuilt);
        store.drop(rebuilt);

        assertThat(behind.attempt("GET", "/horde-2", "").status()).isEqualTo(404);
        for (String alias : List.of("horde_red", "horde_busy")) {
            assertThat(behind.attempt("GET", "/" + alias + "/_search", "").text())
                    .contains("index_closed_exception", "switchback-horde-2-was-dropped");
        }
        assertThat(behind.call("GET", "/switchback-horde-2-was-dropped/_alias/horde_red", "")
                        .findPath("filter"))
                .isEqualTo(filter);
        assertThat(store.failingAliases(old).orElseThrow().message()).contains("horde_busy, horde_red");
        assertThat(behind.visible("horde")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void onAClusterThatMakesNoIndexItIsKeptOnTheServingLayoutAndShowsNothing() {
        IndexLayout old = adopted("swarm", "'swarm':{}", "swarm");
        IndexLayout rebuilt = filled(layout(building("swarm", "{}", "{'properties':{'jobs':{'type':'nested'}}}"), 2));
        behind.call(
                "PUT", "/swarm-2/_alias/swarm_busy", "{'filter':{'nested':{'path':'jobs','query':{'match_all':{}}}}}");
        behind.call("PUT", "/_cluster/settings", "{'persistent':{'cluster.blocks.create_index':true}}");
        try {
            store.drop(rebuilt);
        } finally {
            behind.call("PUT", "/_cluster/settings", "{'persistent':{'cluster.blocks.create_index':null}}");
        }
        pointAlias(store, old);

        assertThat(behind.attempt("GET", "/swarm-2", "").status()).isEqualTo(404);
        assertThat(behind.attempt("GET", "/swarm_busy/_search", "").text()).contains("does not suit");
        assertThat(store.failingAliases(old).orElseThrow().message()).contains("swarm_busy", "jobs");
        assertThat(behind.visible("swarm")).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aFilterThatIsSetJustBeforeTheSwitchsOwnCallHaltsItUntilSomebodyHasLooked() throws IOException {
        IndexLayout rebuilt = layout("hostel", 2);
        pointAlias(store, created("hostel"));
        store.create(rebuilt, () -> true);
        behind.call("PUT", "/hostel-1/_alias/hostel_own", "");

        try (Proxy racing = racingWith("/hostel-1/_alias/hostel_own")) {
            assertThatThrownBy(() -> pointAlias(open(racing.url()), rebuilt)).hasMessageContaining("overwritten");
        }
        assertThatThrownBy(() -> pointAlias(store, rebuilt)).hasMessageContaining("overwritten");

        behind.call("DELETE", "/hostel-2/_alias/switchback-hostel-2.aliases-unchecked", "");
        pointAlias(store, rebuilt);
    }

    @Test
    void inARollbackItIsOnlyNamed() throws IOException {
        IndexLayout first = created("hostel");
        IndexLayout rebuilt = layout("hostel", 2);
        store.create(rebuilt, () -> true);
        pointAlias(store, rebuilt);
        behind.call("PUT", "/hostel-2/_alias/hostel_own", "");

        try (Proxy racing = racingWith("/hostel-2/_alias/hostel_own")) {
            pointAlias(open(racing.url()), first);
        }

        assertThat(store.failingAliases(first).orElseThrow().message()).contains("overwritten");
    }

    @Test
    void anotherAliasThatComesAtThatMomentHaltsNothing() throws IOException {
        IndexLayout rebuilt = layout("hostel", 2);
        pointAlias(store, created("hostel"));
        store.create(rebuilt, () -> true);
        behind.call("PUT", "/hostel-1/_alias/hostel_own", "");

        try (Proxy racing = racingWith("/hostel-1/_alias/hostel_late")) {
            pointAlias(open(racing.url()), rebuilt);
        }
        pointAlias(store, rebuilt);

        assertThat(aliasesOf(rebuilt).toString()).contains("crimson");
    }

    /** Gives this alias a filter just before the call that moves {@code hostel_own}. */
    private static Proxy racingWith(String path) throws IOException {
        return Proxy.plain(behind.direct, (_, body, forward) -> {
            if (body.contains("actions") && body.contains("hostel_own")) {
                behind.call("PUT", path, "{'filter':{'term':{'team':'crimson'}}}");
            }
            return forward.apply(body);
        });
    }

    @Test
    void anAdoptedIndexsWriterFailsFromTheAttachOn() {
        behind.call("PUT", "/inn_v1", "{'aliases':{'inn':{}}}");
        IndexPlan plan = adopting("inn", "inn");
        store.create(
                new IndexLayout(
                        new LayoutId(1),
                        plan,
                        store.rehearse(plan, true, List.of(), NO_RECORDS).design()),
                () -> true);

        assertThat(behind.attempt("PUT", "/inn/_doc/1", "{'team':'late'}").status())
                .isEqualTo(400);
    }

    @Test
    void anAliasThatItsTeamIsStillChangingIsLeftAlone() {
        IndexLayout layout = adopted("lodge", "'lodge':{}", "lodge");
        behind.call("PUT", "/lodge_v1/_alias/lodge_own", "");
        for (String team : List.of("blue", "green", "red")) {
            JsonNode given = aliasesOf(layout);
            store.hideTombstones(layout);
            pointAlias(store, layout);
            assertThat(aliasesOf(layout)).isEqualTo(given);
            behind.call(
                    "PUT",
                    "/lodge_v1/_alias/lodge_own",
                    "{'filter':{'bool':{'must_not':{'term':{'team':'" + team + "'}}}}}");
        }

        hideTombstones(layout);
        assertThat(behind.visible("lodge_own")).containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            refused | {'jobs':{'type':'nested'}} | {'nested':{'path':'jobs','query':{'match_all':{}}}}
            other   | {'team':{'type':'text'}}   | {'match':{'team':'BLUE'}}
            """)
    void aStableAliasWhoseFilterCannotFollowARollbackShowsNothingUntilTheNextCutover(
            String name, String fields, String hidden) {
        String index = "ward_" + name;
        IndexLayout old = adopted(index, "'" + index + "':{}", index);
        IndexLayout rebuilt = filled(layout(building(index, "{}", "{'properties':" + fields + "}"), 2));
        pointAlias(store, rebuilt);
        behind.call("PUT", "/" + index + "-2/_alias/" + index, "{'filter':{'bool':{'must_not':" + hidden + "}}}");
        hideTombstones(rebuilt);
        JsonNode given = aliasesOf(rebuilt);

        pointAlias(store, old);
        pointAlias(store, old);
        assertThat(behind.indexes(index)).containsExactly(index + "_v1");
        assertThat(behind.attempt("GET", "/" + index + "/_search", "").text()).contains("does not suit");
        assertThat(store.failingAliases(old).orElseThrow().message()).contains(index, "must_not");

        pointAlias(store, rebuilt);
        assertThat(aliasesOf(rebuilt)).isEqualTo(given);
        assertThat(store.failingAliases(rebuilt)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"read_only", "read_only_allow_delete"})
    void theAliasesLeaveALayoutThatIsBlockedAndTheBlockStays(String block) {
        IndexLayout old = adopted(block, "'" + block + "':{}", block);
        IndexLayout blocked = filled(layout(block, 2));
        pointAlias(store, blocked);
        behind.call("PUT", "/" + block + "-2/_settings", "{'index.blocks." + block + "':true}");

        pointAlias(store, old);
        assertThat(behind.indexes(block)).containsExactly(block + "_v1");
        if (block.equals("read_only")) {
            // OpenSearch lifts the other by itself.
            assertThat(behind.attempt("PUT", "/read_only-2/_doc/1", "{}").status())
                    .isEqualTo(403);
        }
        store.drop(blocked);
        assertThat(behind.attempt("GET", "/" + block + "-2", "").status()).isEqualTo(404);
    }

    @Test
    void aFilterOnAKeyOfAFlatObjectFollowsOnlyToAnother() {
        String flat = "{'properties':{'access':{'type':'flat_object'}}}";
        pointAlias(store, filled(layout(building("safe", "{}", flat), 1)));
        behind.call("PUT", "/safe-1/_alias/safe_open", "{'filter':{'term':{'access.level':'open'}}}");
        pointAlias(store, filled(layout(building("safe", "{}", flat), 2)));

        String words = "{'properties':{'access':{'properties':{'level':{'type':'text'}}}}}";
        IndexLayout rebuilt = filled(layout(building("safe", "{}", words), 3));
        expect(refusal(() -> pointAlias(store, rebuilt)), "alias_does_not_fit", "safe_open");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            nested | 'access':{'type':'nested','properties':{'level':{'type':'keyword'}}}
            copied | 'access':{'properties':{'level':{'type':'keyword'}}},'team':{'type':'keyword','copy_to':'access.level'}
            """)
    void aFilterWhoseFieldWouldBeFilledOtherwiseIsRefused(String name, String fields) {
        String index = "vault_" + name;
        String plain = "{'properties':{'access':{'properties':{'level':{'type':'keyword'}}}}}";
        pointAlias(store, filled(layout(building(index, "{}", plain), 1)));
        behind.call("PUT", "/" + index + "-1/_alias/" + index + "_open", "{'filter':{'term':{'access.level':'open'}}}");

        IndexLayout rebuilt = filled(layout(building(index, "{}", "{'properties':{" + fields + "}}"), 2));
        expect(refusal(() -> pointAlias(store, rebuilt)), "alias_does_not_fit", index + "_open");
    }

    @Test
    void anOldLayoutGetsNoSearchPipelineFromTheNew() {
        behind.call(
                "PUT",
                "/_search/pipeline/only_blue",
                "{'request_processors':[{'filter_query':{'query':{'term':{'team':'blue'}}}}]}");
        IndexLayout old = adopted("club", "'club':{}", "club");
        pointAlias(store, filled(layout(building("club", "{'search.default_pipeline':'only_blue'}", MAPPINGS), 2)));

        pointAlias(store, old);
        assertThat(found(old)).containsExactlyInAnyOrder("r", "b");
    }

    @Test
    void aFilterThatHidesTombstonesItselfKeepsItsOtherClauses() {
        IndexLayout old = adopted("host", "'host':{}", "host");
        String hiding = "{'filter':{'bool':{'must_not':{'term':{'switchback_deleted':true}},%s}}}";
        behind.call("PUT", "/host_v1/_alias/host_must", hiding.formatted("'must':{'term':{'team':'red'}}"));
        behind.call("PUT", "/host_v1/_alias/host_list", hiding.formatted("'filter':[{'term':{'team':'red'}}]"));

        hideTombstones(old);
        assertThat(behind.visible("host_must")).containsExactly("r");
        store.leave(old);
        assertThat(behind.visible("host_must")).containsExactly("r");
        assertThat(behind.visible("host_list")).containsExactly("r");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            term   | {'term':{'team':'red'}}               | {'team':{'type':'text'}}
            lower  | {'terms':{'team':['red']}}            | {'team':{'type':'keyword','normalizer':'lowercase'}}
            string | {'query_string':{'query':'team:red'}} | {'team':{'type':'text'}}
            script | {'script':{'script':'doc.age.size() > 0'}} | {'age':{'type':'date'}}
            mixed  | {'query_string':{'query':'red AND age:>0'}} | {'team':{'type':'text'},'age':{'type':'long'},'name':{'type':'text'}}
            starry | {'query_string':{'query':'te\\\\*:red'}} | {'team':{'type':'text'}}
            single | {'multi_match':{'query':'red','fields':'team'}} | {'team':{'type':'text'}}
            packed | {'wrapper':{'query':'eyJ0ZXJtIjp7InRlYW0iOiJyZWQifX0='}} | {'team':{'type':'text'}}
            words  | {'match':{'name':'ann'}}              | {'name':{'type':'text'}}
            """)
    void aFilterWhoseFieldWouldMeanSomethingElseIsRefused(String name, String filter, String fields) {
        String index = "tenant_" + name;
        adopted(index, "'%s':{},'%s_own':{'filter':%s}".formatted(index, index, filter), index);
        String settings = "{'analysis':{'analyzer':{'default':{'tokenizer':'keyword'}}}}";
        IndexPlan plan = building(index, settings, "{'properties':" + fields + "}");

        expect(refusal(() -> store.rehearse(plan, false, List.of(), NO_RECORDS)), "alias_does_not_fit", index + "_own");
        IndexLayout rebuilt = filled(layout(plan, 2));
        expect(refusal(() -> pointAlias(store, rebuilt)), "alias_does_not_fit", index + "_own");
    }

    @Test
    void aFilterFollowsWhereOnlyOtherFieldsOrTheWidthOfANumberChange() {
        adopted(
                "clan",
                "'clan':{},'clan_red':" + RED + ",'clan_old':{'filter':{'range':{'age':{'gt':9}}}},"
                        + "'clan_some':{'filter':{'query_string':{'query':'(team:(red OR blue) AND NOT age:[1 TO 5]) OR -team:green'}}}",
                "clan");
        String mappings = "{'properties':{'name':{'type':'keyword'},'age':{'type':'integer'},"
                + "'team':{'type':'keyword','fields':{'words':{'type':'text'}}}}}";
        pointAlias(store, filled(layout(building("clan", "{}", mappings), 2)));
        assertThat(behind.indexes("clan_red,clan_old,clan_some")).containsExactly("clan-2");
    }

    @Test
    void aNameThatIsTakenDuringTheFirstBuildIsNamedAndLeftAlone() {
        IndexLayout first = created("ovens");
        behind.call("PUT", "/ovens/_doc/1", "{}");
        expect(refusal(() -> pointAlias(store, first)), "alias_is_index", "ovens");

        behind.call("DELETE", "/ovens", "");
        behind.call("PUT", "/kilns", "{'aliases':{'ovens':{}}}");
        expect(refusal(() -> pointAlias(store, first)), "alias_taken", "kilns");

        behind.call("DELETE", "/kilns/_alias/ovens", "");
        pointAlias(store, first);
        assertThat(behind.indexes("ovens")).containsExactly("ovens-1");
    }

    /** Makes the index NAME_v1, and has it serve. */
    private static IndexLayout adopted(String index, String aliases, String existing) {
        behind.call("PUT", "/" + index + "_v1", "{'mappings':" + MAPPINGS + ",'aliases':{" + aliases + "}}");
        IndexPlan plan = adopting(index, existing);
        IndexLayout layout = filled(new IndexLayout(
                new LayoutId(1),
                plan,
                store.rehearse(plan, true, List.of(), NO_RECORDS).design()));
        pointAlias(store, layout);
        return layout;
    }

    private static IndexLayout filled(IndexLayout layout) {
        store.create(layout, () -> true);
        store.write(
                layout,
                WriteAliases.FIRST,
                List.of(document("r", 1, "{'team':'red'}"), document("b", 1, "{'team':'blue'}"), tombstone("gone", 1)));
        store.witness(layout, WriteAliases.FIRST, 0);
        return layout;
    }

    /** As often as it takes for a definition to count as settled. */
    private static void hideTombstones(IndexLayout layout) {
        for (int look = 0; look < 3; look++) {
            store.hideTombstones(layout);
        }
    }

    private static List<String> found(IndexLayout layout) {
        store.refresh(layout);
        return Reply.JSON.readTree(store.search(layout, Map.of(), "").body()).findValuesAsString("_id");
    }

    private static JsonNode aliasesOf(IndexLayout layout) {
        return behind.call("GET", "/" + layout.concreteIndex() + "?filter_path=-*.aliases.switchback*", "")
                .path(layout.concreteIndex())
                .path("aliases");
    }

    private static Blocker refusal(Runnable call) {
        ProblemException refused = catchThrowableOfType(ProblemException.class, call::run);
        assertThat(refused).as("the refusal").isNotNull();
        assertThat(refused.problem().blockers()).hasSize(1);
        return refused.problem().blockers().getFirst();
    }

    private static void expect(Blocker blocker, String code, String named) {
        assertThat(blocker.code()).isEqualTo(code);
        assertThat(blocker.message()).contains(named);
    }
}
