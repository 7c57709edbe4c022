package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** OpenSearch's account of a failed request, or of one failed item. Its own words may quote a document or a query. */
record ErrorReply(int status, JsonNode error) {
    static final String INDEX_MISSING = SearchStore.INDEX_MISSING;
    static final int REQUEST_TOO_LARGE = 413;
    static final String INCOMPLETE = "search_incomplete";

    private static final Pattern HELD_VERSION =
            Pattern.compile(".*current version \\[(\\d+)] is higher", Pattern.DOTALL);
    private static final Set<String> REJECTIONS = Set.of(
            "mapper_parsing_exception",
            "strict_dynamic_mapping_exception",
            "mapper_exception",
            "illegal_argument_exception",
            "json_parse_exception",
            "not_x_content_exception");

    private static final Pattern OF_THE_CLUSTER = Pattern.compile(
            "^$|^exception$|^i_o_|alias|closed|cluster|corrupt|engine|node|shard|timeout|translog|transport");

    private static final Pattern MISTAKES = Pattern.compile(String.join(
            "|",
            "(aggregation_(execution|initialization)|invalid_aggregation_path|illegal_argument|class_cast|number_format"
                    + "|unsupported_operation|query_shard|script)_exception",
            "exception: Missing value for field",
            "illegal_state_exception: .*(collapse|position data)"));

    private static final Pattern OUT_OF_TIME = Pattern.compile("Cancellation timeout of|Time exceeded");

    private static final Pattern NAMED_FIELD = Pattern.compile(
            "(?:^failed to parse field |introduction of |mapping for |^Field |^mapper |field=)[\\[\"]([^]\"]*)[]\"]"
                    + "(?: within \\[([^]]*)])?");

    /** The parts of a rejection that name fields and limits, and no value. */
    private static final Pattern SAFE_WORDS = Pattern.compile(String.join(
            "|",
            "^failed to parse field \\[[^]]*] of type \\[\\w+]",
            "^mapping set to strict, dynamic introduction of \\[[^]]*] within \\[[^]]*] is not allowed",
            "^object mapping for \\[[^]]*] tried to parse field \\[[^]]*] as object",
            "^Field \\[\\w+] is a metadata field",
            "^Limit of [a-z ]+ \\[\\d+]( in index \\[[^]]*])? has been exceeded",
            "^mapper \\[[^]]*] cannot be changed from type \\[\\w+] to \\[\\w+]",
            "^The number of nested documents has exceeded the allowed limit of \\[\\d+]",
            "^Document contains at least one immense term in field=\"[^\"]*\"",
            "^startOffset must be non-negative"));

    String type() {
        return error.path("type").asString("");
    }

    /** Only for a request that held no document. */
    String reason() {
        JsonNode cause = error.path("caused_by").path("reason");
        String reason = error.path("reason").asString("HTTP " + status);
        return cause.isString() && !reason.contains(cause.asString()) ? reason + ": " + cause.asString() : reason;
    }

    boolean isMissingIndex() {
        return type().equals("index_not_found_exception");
    }

    boolean isPassing() {
        // A new field had to wait too long for the cluster's manager to map it.
        boolean mappingIsLate = status == 500 && type().equals("mapper_exception");
        return !isBlock() && !isTooHeavySearch() && (status == 429 || status == 503 || mappingIsLate);
    }

    /** Whether a search ran until a breaker stopped it. Another run would cost as much, and end alike. */
    boolean isTooHeavySearch() {
        return status == 429
                && error.findValuesAsString("type").contains("circuit_breaking_exception")
                && (type().equals("search_phase_execution_exception") || reason().startsWith("[request]"));
    }

    /** Whether a search got 500 for nothing but mistakes in its query, on every shard that failed. */
    boolean isMistakenSearch() {
        List<JsonNode> causes = causesIn(error)
                .filter(cause -> !cause.path("type").asString("").equals("search_phase_execution_exception"))
                .toList();
        return status == 500
                && !causes.isEmpty()
                && causes.stream()
                        .allMatch(cause -> MISTAKES.matcher(cause.path("type").asString("") + ": "
                                        + cause.path("reason").asString(""))
                                .lookingAt());
    }

    /** Whether a search was ended at a time limit that it, or the cluster's settings, had asked for. */
    boolean hasOutlastedItsLimit() {
        return causesIn(error)
                .anyMatch(cause ->
                        OUT_OF_TIME.matcher(cause.path("reason").asString("")).find());
    }

    private static Stream<JsonNode> causesIn(JsonNode node) {
        return Stream.concat(
                Stream.of(node).filter(each -> each.has("type")),
                node.valueStream().flatMap(ErrorReply::causesIn));
    }

    boolean isBlock() {
        return type().equals("cluster_block_exception") && status != 503;
    }

    /** Why one document did not land, if it is that document's own fault. */
    Optional<SearchStore.Refusal> refusal() {
        String reason = error.path("reason").asString("");
        Matcher held = HELD_VERSION.matcher(reason);
        if (status == 409 && held.lookingAt()) {
            return Optional.of(new SearchStore.Refusal.Conflict(Long.parseLong(held.group(1))));
        }
        if (status == REQUEST_TOO_LARGE) {
            return Optional.of(new SearchStore.Refusal.Rejected(
                    "the document is larger than the cluster's http.max_content_length"));
        }
        if (status != 400 || !REJECTIONS.contains(type()) || reason.startsWith("no write index")) {
            return Optional.empty();
        }
        Matcher safe = SAFE_WORDS.matcher(reason);
        Matcher safeCause =
                SAFE_WORDS.matcher(error.path("caused_by").path("reason").asString(""));
        String words = safe.find()
                ? safe.group()
                : safeCause.find() ? safeCause.group() : "the index rejects it with " + type();
        return Optional.of(new SearchStore.Refusal.Rejected(words, fieldIn(words)));
    }

    private static @Nullable String fieldIn(String words) {
        Matcher named = NAMED_FIELD.matcher(words);
        if (!named.find()) {
            return null;
        }
        String parent = named.group(2);
        return parent == null || parent.equals("_doc") ? named.group(1) : parent + "." + named.group(1);
    }

    /**
     * Whether an item's failure may lie in what the document holds, as when an analyzer throws. Only another try, and
     * a tombstone that lands, can tell.
     */
    boolean mayBeTheDocuments() {
        return (status == 400 || status == 500)
                && !REJECTIONS.contains(type())
                && !OF_THE_CLUSTER.matcher(type()).find();
    }

    StoreException exception() {
        if (status == 401) {
            return new StoreException(
                    Kind.UNREACHABLE,
                    "search_credentials",
                    "the search cluster wants another user or password; the user is in the store's URL, and the password in the file that "
                            + ClusterCredentials.PASSWORDS + " names",
                    null);
        }
        if (isBlock()) {
            return new StoreException(Kind.FAILED, StoreException.REFUSES_WRITES, reason(), null);
        }
        if (isMissingIndex()) {
            return missing(error.path("index").asString(""));
        }
        if (type().equals("security_exception")) {
            return new StoreException(Kind.FAILED, "search_credentials", reason(), null);
        }
        String cause = error.path("root_cause").path(0).path("type").asString(type());
        String message = ("the search cluster answered " + status + " " + type()
                        + (cause.equals(type()) ? "" : " (" + cause + ")"))
                .strip();
        return status == 429 || status >= 500
                ? new StoreException(Kind.LOST, "search_unavailable", message, null)
                : new StoreException(Kind.FAILED, "search_failed", message, null);
    }

    /** A shard that has no copy is not counted as failed, but neither is it counted as successful. */
    static void requireEveryShard(JsonNode shards, boolean timedOut) {
        int total = shards.path("total").asInt(0);
        int answered = shards.path("successful").asInt(total);
        if (timedOut || answered < total || shards.path("failed").asInt(0) > 0) {
            throw incomplete(
                    timedOut
                            ? "the search timed out"
                            : "only " + answered + " of the index's " + total + " shards answered");
        }
    }

    static StoreException missing(String name) {
        return new StoreException(Kind.FAILED, INDEX_MISSING, "the search cluster has no index or alias " + name, null);
    }

    static StoreException incomplete(String message) {
        return new StoreException(Kind.FAILED, INCOMPLETE, message, null);
    }
}
