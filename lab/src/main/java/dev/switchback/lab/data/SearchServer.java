package dev.switchback.lab.data;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The fleet's OpenSearch server, past the product. */
public record SearchServer(Web web) {
    public static SearchServer of(FleetInfo fleet) {
        return new SearchServer(
                new Web(Objects.requireNonNull(fleet.search(), "the fleet has no search server"), null));
    }

    /** The concrete indexes that a name or a pattern stands for. */
    public List<String> indexes(String pattern) {
        return web.call("GET", "/_cat/indices/" + pattern + "?format=json&h=index&s=index", "")
                .findValuesAsString("index");
    }

    /** Reads every document of an index, as it is at some moment of this call, but for the ids that the load leaves free. */
    public Snapshot read(String index, ExpectedDocuments documents) {
        long from = System.nanoTime();
        refresh(index);
        int slices = Math.clamp(
                documents.employees().count() / 50_000,
                2,
                Math.max(2, Runtime.getRuntime().availableProcessors()));
        Map<Integer, Long> found = new ConcurrentHashMap<>();
        IntStream.range(0, slices)
                .parallel()
                .forEach(slice -> scan(index, slice, slices, hit -> {
                    long key = hit.path("_id").asLong();
                    if (key >= 1 && key < QuillmarkTables.FIRST_FREE_ID) {
                        found.put((int) key, documents.content((int) key, hit.path("_source")));
                    }
                }));
        long[] contents = new long[found.keySet().stream().reduce(0, Math::max) + 1];
        found.forEach((key, content) -> contents[key] = content);
        return new Snapshot(index, 0, 1, true, from, System.nanoTime(), contents, List.of());
    }

    public long tombstones(String pattern) {
        refresh(pattern);
        return whole(web.call("GET", "/" + pattern + "/_count?q=switchback_deleted:true", ""))
                .path("count")
                .asLong();
    }

    /** Whether the cluster has so many nodes, and every primary. Replicas may take minutes more on a busy machine. */
    public boolean isFormed(int nodes) {
        try {
            String health = "/_cluster/health?timeout=0s&wait_for_status=yellow&wait_for_nodes=" + nodes;
            return web.send("GET", health, new byte[0], Duration.ofSeconds(10)).statusCode() == 200;
        } catch (IOException down) {
            return false;
        }
    }

    /** A copy that is not running is passed over. It is refreshed when it has recovered. */
    private void refresh(String pattern) {
        JsonNode shards = web.call("POST", "/" + pattern + "/_refresh", "").path("_shards");
        if (shards.path("failed").asInt() > 0) {
            throw new IllegalStateException("not every shard of the index was refreshed: " + shards);
        }
    }

    /** A server that is starting answers with the shards that it has. */
    private static JsonNode whole(JsonNode reply) {
        JsonNode shards = reply.path("_shards");
        if (shards.path("successful").asInt() < shards.path("total").asInt()) {
            throw new IllegalStateException("not every shard of the index answered: " + shards);
        }
        return reply;
    }

    private void scan(String index, int slice, int slices, Consumer<JsonNode> hits) {
        String query = """
            {"size": 5000, "sort": ["_doc"], "slice": {"id": %d, "max": %d},
             "query": {"bool": {"must_not": {"term": {"switchback_deleted": true}}}}}""".formatted(slice, slices);
        JsonNode page = web.call("POST", "/" + index + "/_search?scroll=5m&preference=_primary", query);
        String scroll = page.path("_scroll_id").asString();
        while (!whole(page).at("/hits/hits").isEmpty()) {
            page.at("/hits/hits").forEach(hits);
            page = web.call("POST", "/_search/scroll", Json.bytes(Map.of("scroll", "5m", "scroll_id", scroll)));
            scroll = page.path("_scroll_id").asString();
        }
        web.call("DELETE", "/_search/scroll", Json.bytes(Map.of("scroll_id", scroll)));
    }
}
