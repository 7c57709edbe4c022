package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.SearchStore.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Passes a client's search to an alias, unless it would get around that alias or the search fence. */
final class AliasSearches {
    /** For our own searches: an index's default pipeline may hide documents, or change them. */
    static final String AS_STORED = "&search_pipeline=_none";

    private static final String PARTIAL = "allow_partial_search_results";
    private static final String PREFERENCE = "preference";
    private static final Pattern CHOICE_OF_SHARDS = Pattern.compile("_shards:[^|]*");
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
    private static final Map<String, String> REFUSED_IN_BODY = Map.of(
            SearchBody.POINT_IN_TIME,
            OUTLIVES,
            SearchBody.LOOKUP,
            "it could read another index; put the terms, document or shape into the query",
            SearchBody.WRAPPER,
            "it is not JSON in Base64, and could read another index",
            SearchBody.UNREADABLE,
            "it is nested too deeply, or has too long a name",
            EmptyBuckets.LEAST,
            "at 0 this form of aggregation would meet the documents that stand for deleted records; use 1, or a field with no"
                    + " script whose missing, if it is numeric, is a whole number");

    private AliasSearches() {}

    static Result run(Primaries primaries, IndexLayout layout, Map<String, String> parameters, String body) {
        StringBuilder rest = new StringBuilder("/_search?" + PARTIAL + "=false");
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            String name = parameter.getKey();
            if (REFUSED.containsKey(name) && !isAsWeAsk(name, parameter.getValue())) {
                return refuse(name, REFUSED);
            }
            rest.append('&').append(Call.text(name)).append('=').append(Call.text(parameter.getValue()));
        }
        Optional<String> forbidden = SearchBody.forbiddenIn(body);
        if (forbidden.isPresent()) {
            return refuse(forbidden.get(), REFUSED_IN_BODY);
        }
        String sent = body.isBlank() ? "" : LiveOnly.search(body);
        return EmptyBuckets.search(
                        sent,
                        () -> primaries.read((node, alias) -> node.send(Call.get(Call.path(alias, "/_mapping")))
                                .json()
                                .path(layout.concreteIndex())
                                .path("mappings")),
                        (field, nested) -> isNumberOfEveryRecord(primaries, field, nested, parameters),
                        text -> primaries.read((node, alias) -> {
                            Call call = Call.of("POST", Call.path(alias, rest.toString()), text);
                            try (SearchRoom room = new SearchRoom()) {
                                Reply reply = node.send(
                                        call.within(SearchRequest.STORE_LIMIT).readBy(room));
                                room.requireReplyWasKept();
                                return resultOf(reply, layout);
                            }
                        }))
                .orElseGet(() -> refuse(EmptyBuckets.LEAST, REFUSED_IN_BODY));
    }

    /** By an aggregation, which reads a field as the client's does. False for a keyword, whose {@code missing} has a bucket in any index. */
    private static boolean isNumberOfEveryRecord(
            Primaries primaries, String field, List<String> nestedPaths, Map<String, String> parameters) {
        ObjectNode body = Reply.JSON.createObjectNode();
        ObjectNode aggregations = body.putObject("aggs");
        aggregations.putObject("lacking").putObject("missing").put("field", field);
        // In any index a nested document that lacks the field gives it that bucket too.
        for (String path : nestedPaths) {
            ObjectNode nested = aggregations.putObject("nested_" + aggregations.size());
            nested.putObject("nested").put("path", path);
            nested.putObject("aggs").set("lacking", aggregations.get("lacking"));
        }
        aggregations.putObject("only_for_numbers").putObject("min").put("field", field);
        String rest = "/_search?size=0&" + PARTIAL + "=false" + AS_STORED
                + (parameters.containsKey(PREFERENCE)
                        ? "&" + PREFERENCE + "=" + Call.text(parameters.get(PREFERENCE))
                        : "");
        return primaries.read((node, alias) -> {
            Reply reply = node.send(Call.post(Call.path(alias, rest), body).within(SearchRequest.STORE_LIMIT));
            return reply.isOk()
                    && reply.json().findValues("lacking").stream()
                            .allMatch(lacking -> lacking.path("doc_count").asLong(1) == 0);
        });
    }

    static Reply tryCount(Cluster cluster, String target, JsonNode query, String options) {
        return cluster.send(Call.post(
                Call.path(target, "/_search?size=0&track_total_hits=true&" + PARTIAL + "=false" + AS_STORED + options),
                Reply.JSON.createObjectNode().set("query", query)));
    }

    static long count(Cluster cluster, String target, JsonNode query) {
        JsonNode counted = tryCount(cluster, target, query, "").json();
        ErrorReply.requireEveryShard(counted.path("_shards"), false);
        return counted.at("/hits/total/value").asLong();
    }

    /** The client's own preference may still choose among shards, but not among their copies. */
    static Map<String, String> preferringPrimaries(Map<String, String> parameters) {
        Matcher shards = CHOICE_OF_SHARDS.matcher(parameters.getOrDefault(PREFERENCE, ""));
        Map<String, String> all = new HashMap<>(parameters);
        all.put(PREFERENCE, (shards.lookingAt() ? shards.group() + "|" : "") + Primaries.PREFERENCE);
        return all;
    }

    private static Result resultOf(Reply reply, IndexLayout layout) {
        if (reply.hasTooManyBuckets()
                || (!reply.isOk()
                        && (reply.fault().isMistakenSearch() || reply.fault().hasOutlastedItsLimit()))) {
            // Clients repeat what gets 500 or 503.
            return new Result(400, reply.text());
        }
        if (reply.isOk() || !isClientsFault(reply.fault(), layout)) {
            // A client's filter_path may have removed these, and then the status decides.
            JsonNode head = reply.stream(parser -> Reply.fieldsBefore("hits", parser));
            ErrorReply.requireEveryShard(
                    head.path("_shards"), head.path("timed_out").asBoolean(false));
        }
        return new Result(reply.status(), reply.text());
    }

    private static boolean isAsWeAsk(String name, String value) {
        return name.equals("format")
                ? value.equals("json")
                : Set.of(PARTIAL, "ignore_unavailable").contains(name) && value.equals("false");
    }

    private static boolean isClientsFault(ErrorReply fault, IndexLayout layout) {
        if (fault.isMissingIndex()) {
            // A query can look its terms up in another index.
            String missing = fault.error().path("index").asString(layout.concreteIndex());
            return !missing.equals(layout.concreteIndex()) && !Primaries.isRunAlias(layout, missing);
        }
        return fault.isTooHeavySearch()
                || (fault.status() == 400 && !fault.type().equals("index_closed_exception"));
    }

    /** In the shape of OpenSearch's own refusals, which its clients can read. */
    private static Result refuse(String name, Map<String, String> reasons) {
        ObjectNode body = Reply.JSON.createObjectNode();
        body.putObject("error")
                .put("type", "illegal_argument_exception")
                .put("reason", "[" + name + "] is not allowed here, because " + reasons.get(name));
        return new Result(400, body.put("status", 400).toString());
    }
}
