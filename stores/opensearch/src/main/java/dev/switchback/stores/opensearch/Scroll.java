package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The hits of one search, as they were at the last refresh, in the order in which they are stored. They have sources only if it asks. */
final class Scroll implements AutoCloseable {
    private static final Duration PAGE_LIMIT = Duration.ofSeconds(30);
    private static final int MOST_PAGE_BYTES = 8 << 20;

    private final Cluster cluster;
    private final String index;
    private final String options;
    private final ObjectNode search;
    private int keptSeconds = 300;
    private String scrollId = "";
    private long total = -1;
    private long seen;

    /** @param options further parameters, each after an ampersand */
    Scroll(Cluster cluster, String index, String options, ObjectNode search) {
        this.cluster = cluster;
        this.index = index;
        this.options = "&allow_partial_search_results=false" + AliasSearches.AS_STORED + options;
        this.search = search.put("sort", "_doc")
                .put("version", true)
                .put("_source", search.path("_source").asBoolean(false))
                .put("track_total_hits", true);
    }

    /** Empty at the end. A page whose reply is lost cannot be had again, so the end is believed only if the count is right. */
    List<Hit> next() {
        if (seen == total) {
            return List.of();
        }
        Call next = Call.post("/_search/scroll" + keeping(), handle()).onlyOnce();
        List<Hit> hits = total < 0 ? cluster.onAny(node -> hitsOf(open(node))) : hitsOf(page(cluster::send, next));
        seen += hits.size();
        if (hits.isEmpty() && seen != total) {
            throw ErrorReply.incomplete("a scan saw " + seen + " of " + total + " documents");
        }
        return hits;
    }

    private Reply open(Node node) {
        while (true) {
            Reply reply = page(node::send, Call.post(Call.path(index, "/_search" + keeping() + options), search));
            if (reply.isOk() || keptSeconds == 1 || !reply.text().contains("search.max_keep_alive")) {
                return reply;
            }
            keptSeconds /= 2;
        }
    }

    private Reply page(Function<Call, Reply> sending, Call call) {
        BoundedBody body = new BoundedBody(search.path("_source").asBoolean() ? MOST_PAGE_BYTES : Integer.MAX_VALUE);
        Reply reply = sending.apply(call.within(PAGE_LIMIT).readBy(body));
        if (body.wasDropped()) {
            throw new StoreException(
                    StoreException.Kind.REJECTED, StoreException.TOO_LARGE, "a page of the scan was too large", null);
        }
        return reply;
    }

    private String keeping() {
        return "?scroll=" + keptSeconds + "s";
    }

    private List<Hit> hitsOf(Reply reply) {
        return reply.stream(parser -> {
            JsonNode head = Reply.fieldsBefore("hits", parser);
            scrollId = head.path("_scroll_id").asString(scrollId);
            ErrorReply.requireEveryShard(
                    head.path("_shards"), head.path("timed_out").asBoolean(false));
            total = Reply.fieldsBefore("hits", parser)
                    .path("total")
                    .path("value")
                    .asLong(-1);
            return Hit.readAll(parser, reply.body());
        });
    }

    @Override
    public void close() {
        try {
            if (!scrollId.isEmpty()) {
                cluster.send(Call.of("DELETE", "/_search/scroll", handle().toString()));
            }
        } catch (StoreException _) {
            // It expires by itself.
        }
    }

    private ObjectNode handle() {
        return Reply.JSON.createObjectNode().put("scroll_id", scrollId);
    }
}
