package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Result;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Passes a client's search to an alias, unless it would get around that alias or the search fence. */
final class Searches {
    private static final Duration LIMIT = Duration.ofSeconds(30);
    private static final String PARTIAL = "allow_partial_search_results";
    private static final String OUTLIVES = "it would outlive a switch of indexes; page with search_after";
    private static final String CHOOSES_INDEX = "Switchback chooses the index";
    private static final Map<String, String> REFUSED = Map.of(
            "scroll",
            OUTLIVES,
            "scroll_id",
            OUTLIVES,
            "pit",
            OUTLIVES,
            "index",
            CHOOSES_INDEX,
            "ignore_unavailable",
            CHOOSES_INDEX,
            "allow_no_indices",
            CHOOSES_INDEX,
            "expand_wildcards",
            CHOOSES_INDEX,
            "source",
            "the query belongs in the body",
            "format",
            "replies are JSON",
            PARTIAL,
            "a reply covers every shard, or is an error");

    private Searches() {}

    static Result run(Cluster cluster, IndexLayout layout, Map<String, String> parameters, String body) {
        StringBuilder rest = new StringBuilder("/_search?" + PARTIAL + "=false");
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            String name = parameter.getKey();
            if (REFUSED.containsKey(name) && !isAsWeAsk(name, parameter.getValue())) {
                return refuse(name);
            }
            rest.append('&').append(Call.text(name)).append('=').append(Call.text(parameter.getValue()));
        }
        if (namesPointInTime(body)) {
            return refuse("pit");
        }
        Call call = Call.of("POST", Call.path(Indexes.ownAlias(layout), rest.toString()), body.isBlank() ? "" : body);
        try (SearchRoom room = new SearchRoom()) {
            Reply reply = cluster.send(call.within(LIMIT).readBy(room));
            room.requireReplyWasKept();
            return resultOf(reply, layout);
        }
    }

    private static Result resultOf(Reply reply, IndexLayout layout) {
        if (reply.isOk() || !isClientsFault(reply.fault(), layout)) {
            // A client's filter_path may have removed these, and then the status decides.
            JsonNode head = reply.stream(parser -> Reply.fieldsBefore("hits", parser));
            Fault.requireEveryShard(head.path("_shards"), head.path("timed_out").asBoolean(false));
        }
        return new Result(reply.status(), reply.text());
    }

    private static boolean isAsWeAsk(String name, String value) {
        return name.equals("format")
                ? value.equals("json")
                : Set.of(PARTIAL, "ignore_unavailable").contains(name) && value.equals("false");
    }

    private static boolean namesPointInTime(String body) {
        try {
            return body.contains("\"pit\"") && Reply.JSON.readTree(body).has("pit");
        } catch (JacksonException _) {
            // OpenSearch says what is wrong with it.
            return false;
        }
    }

    private static boolean isClientsFault(Fault fault, IndexLayout layout) {
        if (fault.isMissingIndex()) {
            // A query can look its terms up in another index.
            String missing = fault.error().path("index").asString(layout.concreteIndex());
            return !missing.equals(layout.concreteIndex()) && !missing.equals(Indexes.ownAlias(layout));
        }
        return fault.status() == 400 && !fault.type().equals("index_closed_exception");
    }

    /** In the shape of OpenSearch's own refusals, which its clients can read. */
    private static Result refuse(String name) {
        ObjectNode body = Reply.JSON.createObjectNode();
        body.putObject("error")
                .put("type", "illegal_argument_exception")
                .put("reason", "[" + name + "] is not allowed here, because " + REFUSED.get(name));
        return new Result(400, body.put("status", 400).toString());
    }
}
