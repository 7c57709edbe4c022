package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The ids and versions in one slice of an index, as they were at its last refresh. */
final class Scroll implements SearchStore.Scan {
    private static final int PAGE = 5000;
    private static final String OPTIONS =
            "?scroll=5m&filter_path=_scroll_id,_shards,timed_out,hits.total.value,hits.hits._id,hits.hits._version";
    private static final Duration PAGE_LIMIT = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final long total;
    private @Nullable JsonNode firstPage;
    private String scrollId;
    private long seen;

    Scroll(Cluster cluster, String target, int slice, int slices, boolean versions) {
        this.cluster = cluster;
        ObjectNode search = Reply.JSON
                .createObjectNode()
                .put("size", pageSize(cluster, target))
                .put("sort", "_doc")
                .put("_source", false)
                .put("version", versions)
                .put("track_total_hits", true);
        if (slices > 1) {
            search.putObject("slice").put("id", slice).put("max", slices);
        }
        String path = Call.path(target, "/_search" + OPTIONS + "&allow_partial_search_results=false");
        JsonNode page = cluster.send(Call.post(path, search).within(PAGE_LIMIT)).json();
        this.firstPage = page;
        this.scrollId = page.path("_scroll_id").asString("");
        this.total = page.path("hits").path("total").path("value").asLong(-1);
    }

    private static int pageSize(Cluster cluster, String target) {
        JsonNode limit = cluster.send(Call.get(Call.path(target, "/_settings/index.max_result_window")))
                .json()
                .findPath("max_result_window");
        return Math.min(PAGE, limit.asInt(PAGE));
    }

    @Override
    public List<String> next() {
        return nextHits().valueStream().map(hit -> hit.path("_id").asString()).toList();
    }

    /** A page whose reply is lost cannot be had again, so the end is believed only if the count is right. */
    JsonNode nextHits() {
        JsonNode page = firstPage != null
                ? firstPage
                : cluster.send(Call.post("/_search/scroll" + OPTIONS, handle())
                                .within(PAGE_LIMIT)
                                .onlyOnce())
                        .json();
        firstPage = null;
        scrollId = page.path("_scroll_id").asString(scrollId);
        Fault.requireEveryShard(page.path("_shards"), page.path("timed_out").asBoolean(false));
        JsonNode hits = page.path("hits").path("hits");
        seen += hits.size();
        if (hits.isEmpty() && seen != total) {
            throw Fault.incomplete("a scan saw " + seen + " of " + total + " documents");
        }
        return hits;
    }

    @Override
    public void close() {
        try {
            cluster.send(Call.of("DELETE", "/_search/scroll", handle().toString()));
        } catch (StoreException _) {
            // It expires by itself.
        }
    }

    private ObjectNode handle() {
        return Reply.JSON.createObjectNode().put("scroll_id", scrollId);
    }
}
