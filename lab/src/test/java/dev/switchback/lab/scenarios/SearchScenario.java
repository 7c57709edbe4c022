package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A scenario about the example's index. Its migration rebuilds that with a tokenizer that splits O'Neill in two. */
abstract class SearchScenario extends QuillmarkScenario {
    static final String INDEX = "employees";

    static final String SERVER = "search";

    private static final int SEARCHES_PER_SECOND = 20;
    private static final int RECENT_PERIODS = 15;

    /** The name of the first layout. */
    final String first = migration + "-first";

    /** OpenSearch, as someone who goes past Switchback reaches it. */
    Web openSearch;

    Searches searches;

    private SearchLoad searchLoad;
    private String store = "search";
    private String whenDown = "suspend";

    @BeforeEach
    final void findTheServer() {
        openSearch = SearchServer.of(cluster.fleet()).web();
        searches = new Searches(records, INDEX);
    }

    @Override
    FleetSpec fleetSpec() {
        return Cluster.WITH_SEARCH;
    }

    /** Plans that are written from now on reach OpenSearch through it. */
    final SearchRelay relay() {
        SearchRelay relay = cluster.searchRelay();
        store = "{name: relayed, kind: opensearch, urls: [\"" + relay.url() + "\"]}";
        return relay;
    }

    @Override
    String plan() {
        return fitted(examplePlan("quillmark/rebuild-index.yaml"));
    }

    final String firstPlan() {
        return fitted(examplePlan("quillmark/index-employees.yaml")).replace(migration, first);
    }

    /** In the plans that are written from now on. */
    final void forbidSuspension() {
        whenDown = "wait";
    }

    /** The index forgets a delete at once, as by default it does after a minute. */
    private String fitted(String example) {
        return example.replace("\nindex:", "\nwhen_down: " + whenDown + "\nindex:")
                .replace("store: search", "store: " + store)
                .replace("number_of_shards: 4", "number_of_shards: 2\n    gc_deletes: 0s");
    }

    final String firstPlanFile() {
        return cluster.file("first.yaml", firstPlan());
    }

    /** Searches too, so the first layout must serve. */
    @Override
    final void startLoad() {
        super.startLoad();
        searchLoad = closedAtTheEnd(SearchLoad.start(cluster.fleet(), load, SEARCHES_PER_SECOND));
        if (whenDown.equals("wait")) {
            searchLoad.expectWritesToWait();
        }
    }

    @Override
    final void letWritesThrough() {
        super.letWritesThrough();
        if (searchLoad != null) {
            searchLoad.awaitAnswers(SEARCHES_PER_SECOND / 4);
        }
    }

    @Override
    final void expectNoRequestFailed() {
        assertThat(load.failures()).isEmpty();
    }

    final void expectOnlySearchesFailed() {
        assertThat(load.failures().keySet()).allMatch(failure -> failure.contains("search, 503"));
    }

    /** The concrete indexes that a name or a pattern stands for. */
    final List<String> indexes(String pattern) {
        return new SearchServer(openSearch).indexes(pattern);
    }

    final void buildIndex() {
        operator.run("start", firstPlanFile(), "--wait");
    }

    final String concreteIndex(String layout) {
        return operator.status(INDEX).index().layouts().stream()
                .filter(each -> each.name().equals(layout))
                .findFirst()
                .orElseThrow()
                .concreteIndex();
    }

    /** Starts the rebuild, and gives its concrete index once every shard writes to it. It has copied nothing. */
    final String startPaused() {
        start("--paused");
        awaitStatus("every shard has attached the layout", status -> status.phase() == Phase.BACKFILL);
        return concreteIndex(migration);
    }

    final Path folderOfShard(String index, int shard) {
        Path data = Path.of(
                openSearch.call("GET", "/_nodes/stats/fs", "").findPath("path").asString());
        String uuid = openSearch
                .call("GET", "/" + index + "/_settings", "")
                .findPath("uuid")
                .asString();
        return data.resolve("indices").resolve(uuid).resolve("" + shard);
    }

    /** A place on the server's file system that it does not look at. */
    final Path besideTheDisk(String name) {
        return Path.of(cluster.disk(SERVER)).resolveSibling(migration + "-" + name);
    }

    /** Of this record of shard 0 alone, in place of a day's wait for the next epoch, and the agent's ten minutes after it. */
    final void collectTombstoneOf(long id) {
        await("the tombstone has gone", () -> {
            // It gives way to writers, and an agent tries again too.
            sql.run("""
                    DO $$ BEGIN
                      UPDATE switchback_employees.fences SET epoch = epoch + 1;
                      PERFORM switchbackfn_employees.collect_tombstones('{%d}', 1);
                      UPDATE switchback_employees.fences SET epoch = epoch - 1;
                    EXCEPTION WHEN lock_not_available THEN NULL;
                    END $$""".formatted(id - 1));
            return sql.texts("SELECT k1 FROM switchback_employees.versions WHERE k1 = " + id)
                    .isEmpty();
        });
    }

    static String named(String name) {
        return "{\"name\": \"" + name + "\", \"pay_history\": []}";
    }

    final List<String> nameFound(long id) {
        return Searches.names(searches.search(Searches.byId(id)));
    }

    final List<String> nameIn(String layout, long id) {
        return Searches.names(searches.inLayout(layout, Searches.byId(id)));
    }

    final MigrationStatus awaitWaitingFor(String words) {
        return awaitStatus(
                "it waits for " + words, status -> status.waiting().toString().contains(words));
    }

    /** Verification finds nothing, and each layout shows exactly the records, those that the load leaves alone included. */
    final void expectRecordsIn(String... layouts) {
        operator.run("verify", INDEX);
        Map<String, JsonNode> wanted = records.list().stream()
                .collect(
                        Collectors.toMap(each -> each.at("/key/0").asString(), each -> documentOf(each.get("record"))));
        for (String layout : layouts) {
            Map<String, JsonNode> held = Searches.documents(searches.inLayout(layout, Searches.EVERYTHING));
            assertThat(Stream.concat(wanted.keySet().stream(), held.keySet().stream()))
                    .as("the ids that differ in %s", layout)
                    .filteredOn(id -> !Objects.equals(wanted.get(id), held.get(id)))
                    .isEmpty();
        }
    }

    /** Stops the load, and holds its history and the layouts against the promises. */
    final void expectPromisesKeptBy(String... layouts) {
        expectPromisesKeptBy(Layouts.OLD, layouts);
    }

    final void expectPromisesKeptBy(Layouts tables, String... layouts) {
        expectPromisesKept(tables);
        expectRecordsIn(layouts);
        assertThat(searchLoad.check()).isEmpty();
    }

    private static JsonNode documentOf(JsonNode record) {
        ObjectNode document = record.deepCopy().asObject();
        List<JsonNode> history = document.remove("pay_history").valueStream().toList();
        document.put("periods", history.size())
                .putArray("recent_pay")
                .addAll(history.subList(Math.max(0, history.size() - RECENT_PERIODS), history.size()));
        return document;
    }
}
