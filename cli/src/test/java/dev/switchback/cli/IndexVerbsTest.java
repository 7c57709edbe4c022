package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.IndexSummary;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.SearchStoreSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexVerbsTest extends CliFixture {
    private static final String SEARCH = "/v1/indexes/finder/_search";
    private static final IndexSummary.Layout OLD = new IndexSummary.Layout("v1", "finder-2", true, false);
    private static final IndexSummary.Layout NEW = new IndexSummary.Layout("v2", "finder-4", false, false);

    @BeforeEach
    void rebuildAnIndex() throws IOException {
        controller.on(ClusterStatus.PATH, cluster());
        controller.on(ClusterStatus.PATH + "/v2", status("v2", Phase.VERIFIED, false, OLD, NEW));
        file("queries.yaml", "{\"name\": \"ann\", \"size\": 50}\n");
    }

    @Test
    void compareShowsTotalsHitsThatOnlyOneHasAndChangesOfRank() {
        controller.on(SEARCH, reply(3, "a=3", "b=2", "c=1"), reply(40, "b=9", "d=8", "a=7"));
        Run run = run("compare v2 queries.yaml --top 3");

        assertThat(run.exitCode()).isZero();
        assertThat(run.out()).isEqualTo("""
                index finder: old is layout v1, new is layout v2

                ann: 3 hits in old, 40 in new
                  only in old  c (#3)
                  only in new  d (#2)
                  moved        b (#2 → #1), a (#1 → #3)

                1 query: 0 same, 1 with other hits, 0 with other ranks only
                """);
        String body = " {\"size\":3,\"track_total_hits\":true,\"_source\":false}";
        assertThat(controller.searches).containsExactly("layout=v1" + body, "layout=v2" + body);
    }

    @Test
    void aggregationsAreComparedBucketByBucketAndRoundingIsNoDifference() {
        String template = """
                {"hits": {"total": {"value": 9}, "hits": []}, "aggregations": {
                  "words": {"doc_count_error_upper_bound": %s, "buckets": [%s,
                    {"key": "ann", "doc_count": %s, "pay": {"value": %s, "value_as_string": "%4$s"},
                     "best": {"hits": {"max_score": 1.0, "hits": [{"_index": "%s", "_id": "7"}]}}}]},
                  "key": {"value": %s}, "total": {"value": %s}}}""";
        Object old = Json.MAPPER.readTree(
                template.formatted(0, "{\"key\": \"o'dea\", \"doc_count\": 5}", 3, 1.5, "finder-2", 2, 0.3));
        controller.on(
                SEARCH,
                old,
                Json.MAPPER.readTree(template.formatted(
                        1, "{\"key\": \"dea\", \"doc_count\": 6}", 4, 2.5, "finder-4", 3, 0.1 + 0.2)));
        assertThat(run("compare v2 queries.yaml").out()).endsWith("""
                ann: 9 hits in old, 9 in new
                  aggregation  words[o'dea]: 5 → none
                  aggregation  words[ann]: 3 → 4
                  aggregation  words[ann].pay: 1.5 → 2.5
                  aggregation  words[dea]: none → 6
                  aggregation  key: 2 → 3

                1 query: 0 same, 0 with other hits, 0 with other ranks only, 1 with other aggregations
                """);

        controller.on(SEARCH, old, old);
        assertThat(run("compare v2 queries.yaml -o json").field("/queries/0/verdict"))
                .isEqualTo("same");
    }

    @Test
    void theOrderOfTiesIsNoDifference() {
        controller.on(SEARCH, reply(3, "a=2", "b=1", "c=1"), reply(3, "a=5", "c=4", "b=4"));
        assertThat(run("compare v2 queries.yaml -o json").field("/queries/0/verdict"))
                .isEqualTo("same");

        controller.on(SEARCH, reply(9, "a=2", "b=1", "c=1"), reply(9, "a=2", "d=1", "e=1"));
        assertThat(run("compare v2 queries.yaml -o json").field("/queries/0/verdict"))
                .isEqualTo("ties_differ");

        controller.on(SEARCH, reply(9, "a=2", "b=1"), reply(9, "a=2", "d=1"));
        Run other = run("compare v2 queries.yaml -o json");
        assertThat(other.field("/summary/hits_differ")).isEqualTo("1");
        assertThat(other.field("/queries/0/new/hits/1/id")).isEqualTo("d");
    }

    @Test
    void aQueryThatFailsIsNamedAndALayoutThatCannotBeSearchedEndsTheRun() {
        controller.on(SEARCH, reply(1, "a=1"), Problem.of(400, "bad_query", "no such field"));
        Run failed = run("compare v2 queries.yaml");
        assertThat(failed.exitCode()).isEqualTo(1);
        assertThat(failed.out()).contains("ann: failed", "new          no such field", "1 failed");

        controller.on(SEARCH, Problem.of(503, "unavailable", "the cluster is down"));
        assertThat(run("compare v2 queries.yaml"))
                .extracting(Run::exitCode, Run::err)
                .satisfiesExactly(
                        code -> assertThat(code).isEqualTo(1),
                        err -> assertThat((String) err)
                                .contains("layout v1 could not be searched: the cluster is down"));
    }

    @Test
    void compareNeedsTwoWholeLayouts() {
        controller.on(ClusterStatus.PATH + "/v2", status("v2", Phase.BACKFILL, true, OLD, NEW));
        assertThat(run("compare v2 queries.yaml -o json").field("/code")).isEqualTo("not_copied");

        controller.on(ClusterStatus.PATH + "/v2", status("v2", Phase.DETACHED, false, OLD));
        assertThat(run("compare v2 queries.yaml -o json").field("/code")).isEqualTo("one_layout");
    }

    @Test
    void startSendsAnIndexPlanAndShowsItsLayouts() throws IOException {
        file(
                "index.yaml",
                "migration: v2\ndataset: orders\nindex: {name: finder, store: search, document: SELECT 1}\n");
        Run run = run("start index.yaml --wait");

        assertThat(controller.commands.getFirst().command()).isInstanceOf(Command.StartIndex.class);
        assertThat(run.exitCode()).isZero();
        assertThat(run.out()).contains("layout v1 (finder-2) serves searches\n", "layout v2 (finder-4)\n");
    }

    @Test
    void storeTakesAClusterByItsUrlsOrItsFileAndKeepsThePasswordBack() throws IOException {
        file("store.yaml", "name: s\nkind: opensearch\nurls: https://ann:s3cret@one:9200\n");
        for (String command : List.of("store s https://ann:s3cret@one:9200", "store store.yaml")) {
            assertThat(run(command).err()).contains("is not sent").doesNotContain("s3cret");
            assertThat(controller.commands.getLast().command())
                    .isEqualTo(
                            new Command.DefineSearchStore(new SearchStoreSpec("s", List.of("https://ann@one:9200"))));
        }
    }

    @Test
    void releaseWaitsUntilTheIndexIsGoneOrStalled() {
        MigrationStatus releasing = status("finder", Phase.RELEASING, true);
        controller.on(ClusterStatus.PATH, cluster(releasing), cluster(releasing), cluster());
        assertThat(run("release finder")).extracting(Run::exitCode, Run::out).containsExactly(0, "finder  released\n");

        controller.on(ClusterStatus.PATH, cluster(status("finder", Phase.RELEASING, false)));
        assertThat(run("release --detach finder").exitCode()).isEqualTo(5);
        assertThat(controller.commands.getLast().command()).isEqualTo(new Command.ReleaseIndex("finder", true));
    }

    @Test
    void anIndexDoesNotHideTheDatasetOfItsName() {
        ClusterStatus.DatasetStatus orders = new ClusterStatus.DatasetStatus(
                "orders", "main", DatasetOrders.Stage.ACTIVE, "original", new Epoch(4), 2, false, List.of());
        controller.on(
                ClusterStatus.PATH,
                new ClusterStatus(null, List.of(orders), List.of(), List.of(), List.of(), List.of(), List.of()));
        controller.on(ClusterStatus.PATH + "/orders", status("orders", Phase.SERVING, false, OLD));
        Run run = run("status orders -o json");

        assertThat(List.of(run.field("/stage"), run.field("/phase"))).containsExactly("active", "serving");
    }

    private ClusterStatus cluster(MigrationStatus... indexes) {
        ClusterStatus.RouterStatus router =
                new ClusterStatus.RouterStatus("router-0", controller.url(), Map.of(), true);
        return new ClusterStatus(
                "controller-0", List.of(), List.of(), List.of(router), List.of(), List.of(), List.of(indexes));
    }

    private static MigrationStatus status(String name, Phase phase, boolean busy, IndexSummary.Layout... layouts) {
        return new MigrationStatus(
                name,
                "orders",
                phase,
                new Epoch(4),
                busy,
                false,
                0,
                0,
                0,
                0,
                null,
                1,
                0,
                1,
                1,
                Throttle.DEFAULT,
                null,
                List.of(),
                List.of(),
                null,
                List.of(),
                List.of(),
                new IndexSummary("finder", "search", "finder", "v2", List.of(layouts)),
                null,
                null);
    }

    /** Each hit is {@code id=score}. */
    private static Object reply(int total, String... hits) {
        List<Map<String, Object>> found = Stream.of(hits)
                .map(hit ->
                        Map.<String, Object>of("_id", hit.substring(0, 1), "_score", Double.valueOf(hit.substring(2))))
                .toList();
        return Map.of("hits", Map.of("total", Map.of("value", total), "hits", found));
    }
}
