package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.SearchNodes;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Runs;
import dev.switchback.stores.api.WriteAliases;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster that loses a node. */
@Timeout(300)
class ThreeNodesTest {
    private static final OpenSearchDriver DRIVER = new OpenSearchDriver(Map.of());
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** More than there are copies, among which OpenSearch takes turns. */
    private static final int READS = 8;

    @TempDir
    static Path dir;

    private static SearchNodes nodes;
    private static List<String> asTheFleetSetsIt;

    private IndexLayout layout;

    @BeforeAll
    static void start() throws Exception {
        nodes = new SearchNodes(dir, 3);
        at("search-0")
                .call(
                        "PUT",
                        "/_cluster/settings",
                        "{'persistent':{'cluster.routing.use_adaptive_replica_selection':false,"
                                + "'cluster.routing.rebalance.enable':'none'}}");
        asTheFleetSetsIt = checksFound();
        // So that a paused node is still a member when a test calls it.
        at("search-0").call("PUT", "/_cluster/settings", """
                {'persistent':{'cluster.fault_detection.follower_check.timeout':'10000ms',
                 'cluster.fault_detection.leader_check.timeout':'10000ms','cluster.publish.timeout':'30000ms'}}""");
    }

    @AfterAll
    static void stop() throws Exception {
        DRIVER.close();
        HTTP.close();
        nodes.stop();
    }

    @AfterEach
    void mend() throws Exception {
        nodes.mend();
        at("search-0").call("GET", "/_cluster/health?wait_for_nodes=3&timeout=2m", "");
        at("search-0").call("DELETE", "/" + layout.concreteIndex(), "");
    }

    @Test
    void aReplicaThatHasRolledBackAnswersNothing() throws Exception {
        String primary = create("rolled", 2);
        SearchStore store = open(primary);
        Runs before = store.runs(layout);
        // So the replicas hold the write above their checkpoint, and the one that drops it never gets it again.
        nodes.lose("global_checkpoint_sync");
        nodes.lose("seq_no/resync");
        write(store, "acknowledged");

        nodes.signal(primary, "KILL");
        Fixtures survivor = awaitLossOf(primary);
        await(() -> {
            survivor.call("POST", "/rolled-1/_refresh", "");
            return survivor.call("GET", "/rolled-1/_search?preference=_replica", "")
                    .at("/hits/hits")
                    .isEmpty();
        });

        expectEveryReadToShow(store, "acknowledged");
        assertThat(store.search(layout, Map.of("preference", "_shards:0|_replica"), "")
                        .body())
                .contains("acknowledged");
        assertThat(store.runs(layout).continues(before)).isFalse();
    }

    @Test
    void callsLeaveANodeThatIsCutOff() {
        String primary = create("left", 2);
        List<SearchStore> stores = Stream.generate(() -> open(primary)).limit(4).toList();
        SearchStore alone = openAt(nodes.url(primary));
        Runs before = alone.runs(layout);
        stores.forEach(store -> store.runs(layout));

        nodes.cutOff(primary);
        awaitLossOf(primary);

        write(stores.get(0), "later");
        assertThat(stores.get(1).runs(layout).continues(before)).isFalse();
        assertThat(stores.get(2).read(layout, List.of("later"))).hasSize(1);
        Fixtures.pointAlias(stores.get(3), layout);
        stores.forEach(store -> expectEveryReadToShow(store, "later"));
        failure(() -> alone.runs(layout));
    }

    @Test
    void aCutOffPrimaryThatKnowsOfNoOtherCopyIsNotBelieved() {
        String primary = create("unaware", 1);
        SearchStore alone = openAt(nodes.url(primary));
        SearchStore others = open(otherThan(primary));
        alone.runs(layout);
        // The replica leaves, and stays among those that may be promoted, since nothing is written meanwhile.
        String replica = at(primary)
                .call("GET", "/unaware-1/_search_shards?preference=_replica", "")
                .findPath("name")
                .asString();
        at(primary).call("PUT", "/unaware-1/_settings", "{'routing.allocation.enable':'primaries'}");
        nodes.cutOff(replica);
        awaitLossOf(replica);
        await(() -> at(primary)
                        .call("GET", "/unaware-1/_search_shards?local=true", "")
                        .at("/shards/0")
                        .size()
                == 1);

        nodes.cutOff(primary);
        await(() -> replica.equals(primaryNode(at(otherThan(primary)))));
        write(others, "later");

        failure(() -> alone.runs(layout));
    }

    @Test
    void aBalancerCannotHandASearchToANodeThatIsCutOff() throws Exception {
        String primary = create("balanced", 2);
        AtomicReference<Fixtures> target = new AtomicReference<>(at(otherThan(primary)));
        try (Proxy balancer = Proxy.plain(
                target.get().direct,
                (request, body, _) -> target.get()
                        .direct
                        .send(Call.of(
                                request.getRequestMethod(),
                                request.getRequestURI().toString(),
                                body)))) {
            SearchStore store = openAt(balancer.url());
            store.runs(layout);
            nodes.cutOff(primary);
            awaitLossOf(primary);
            write(store, "later");
            store.runs(layout);

            target.set(at(primary));

            failure(() -> store.search(layout, Map.of(), ""));
            failure(() -> store.versions(layout, List.of("later")));
        }
    }

    @Test
    void aUrlThatIsNoNodesOwnIsRefusedUntilItIsDeclared() throws Exception {
        create("declared", 1);
        IndexPlan plan = Fixtures.building("undeclared", "{}", "{}");
        Cluster direct = at("search-0").direct;
        try (Proxy balancer = Proxy.plain(
                direct,
                (request, body, _) -> direct.send(Call.of(
                        request.getRequestMethod(), request.getRequestURI().toString(), body)))) {
            assertThatThrownBy(() -> openAt(balancer.url()).rehearse(plan, true, List.of(), OnAServer.NO_RECORDS))
                    .hasMessageContaining(balancer.url() + " is no node's own");

            for (SearchStoreSpec fit :
                    List.of(spec("search-0"), new SearchStoreSpec("search", List.of(balancer.url()), true))) {
                assertThat(DRIVER.open(fit)
                                .rehearse(plan, true, List.of(), OnAServer.NO_RECORDS)
                                .rejected())
                        .isEmpty();
            }
        }
    }

    @Test
    void callsLeaveAPausedNodeAndItsWritesHoldTombstonesBack() throws Exception {
        String primary = create("paused", 0);
        String idle = nodes.names().stream()
                .filter(name -> !name.equals(primary) && !name.equals(manager()))
                .findFirst()
                .orElseThrow();
        SearchStore store = open(idle);
        write(store, "earlier");
        nodes.signal(idle, "STOP");

        // With a limit of its own that outlasts the test, so only a look at the node can end the wait.
        Cluster cluster = new Cluster(spec(idle), () -> HTTP, new ClusterCredentials(Map.of()));
        assertThat(cluster.send(Call.get("/paused-1/_count").within(Duration.ofHours(1)))
                        .isOk())
                .isTrue();
        write(store, "later");
        expectEveryReadToShow(store, "later");

        nodes.mend();
        nodes.cutOff(idle);
        awaitLossOf(idle);
        failure(() -> store.writeAliases(layout).close(Set.of(WriteAliases.FIRST)));
    }

    @Test
    void aPrimaryThatMovesIsANewRunAndAReplicaThatGoesIsNot() {
        String primary = create("moved", 1);
        SearchStore store = open(primary);
        write(store, "kept");
        Runs before = store.runs(layout);

        at(primary).call("PUT", "/moved-1/_settings", "{'number_of_replicas':0}");
        assertThat(store.runs(layout).continues(before)).isTrue();

        SearchStore.Scan scan = store.scan(layout, 0, 1, null);
        OnAServer.rest(scan);
        at(primary).call("PUT", "/moved-1/_settings", "{'routing.allocation.exclude._name':'" + primary + "'}");
        await(() -> !primary.equals(primaryNode(at(primary))));
        assertThat(store.runs(layout).continues(before)).isFalse();
        failure(scan::ended);
        expectEveryReadToShow(store, "kept");
    }

    @Test
    void theDoctorNamesAClusterThatIsSlowToDropASilentNode() {
        create("examined", 2);
        assertThat(checksFound()).contains("silent_node");
        assertThat(asTheFleetSetsIt).containsOnlyOnce("reachable").doesNotContain("silent_node");
    }

    private static List<String> checksFound() {
        return DRIVER.examine(spec("search-0")).stream().map(Finding::check).toList();
    }

    /** With one shard. Gives the node that has its primary, which is not the cluster's manager. */
    private String create(String index, int replicas) {
        String primary = otherThan(manager());
        layout = layout(
                building(
                        index,
                        "{'number_of_replicas':0,'routing.allocation.require._name':'" + primary + "'}",
                        MAPPINGS),
                1);
        open(primary).create(layout, () -> true);
        at(primary)
                .call(
                        "PUT",
                        "/" + layout.concreteIndex() + "/_settings",
                        "{'number_of_replicas':" + replicas + ",'routing.allocation.require._name':null}");
        at(primary).call("GET", "/_cluster/health?wait_for_status=green&wait_for_events=languid&timeout=2m", "");
        return primary;
    }

    private void write(SearchStore store, String id) {
        assertThat(store.write(layout, WriteAliases.FIRST, List.of(document(id, 1, "{}"))))
                .isEmpty();
    }

    private void expectEveryReadToShow(SearchStore store, String id) {
        store.refresh(layout);
        for (int read = 0; read < READS; read++) {
            assertThat(store.search(layout, Map.of(), "").body()).contains(id);
        }
        for (int read = 0; read < READS; read++) {
            assertThat(store.versions(layout, List.of(id))).containsKey(id);
        }
        for (int read = 0; read < READS; read++) {
            assertThat(OnAServer.scanned(store, layout, 1)).contains(id);
        }
    }

    /** Gives a node that has gone on without it. */
    private Fixtures awaitLossOf(String lost) {
        for (String name : nodes.names()) {
            await(() -> name.equals(lost)
                    || at(name).call("GET", "/_cluster/state/nodes?local=true", "")
                                    .path("nodes")
                                    .size()
                            == 2);
        }
        return at(otherThan(lost));
    }

    private String primaryNode(Fixtures asked) {
        return asked.call("GET", "/" + layout.concreteIndex() + "/_search_shards?preference=_primary&local=true", "")
                .findPath("name")
                .asString("");
    }

    private static String manager() {
        return at("search-0")
                .call("GET", "/_nodes/_cluster_manager?filter_path=nodes.*.name", "")
                .findPath("name")
                .asString();
    }

    private static String otherThan(String name) {
        return nodes.names().get((nodes.names().indexOf(name) + 1) % 3);
    }

    private static Fixtures at(String name) {
        return new Fixtures(nodes.url(name), HTTP);
    }

    private static SearchStore open(String first) {
        return DRIVER.open(spec(first));
    }

    private static SearchStore openAt(String url) {
        return DRIVER.open(new SearchStoreSpec("search", List.of(url)));
    }

    private static SearchStoreSpec spec(String first) {
        return new SearchStoreSpec(
                "search",
                Stream.iterate(first, ThreeNodesTest::otherThan)
                        .limit(3)
                        .map(nodes::url)
                        .toList());
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            LockSupport.parkNanos(20_000_000);
        }
    }
}
