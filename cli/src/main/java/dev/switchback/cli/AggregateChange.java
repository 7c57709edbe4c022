package dev.switchback.cli;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.StringNode;

/**
 * One value of a query's aggregations that two layouts give differently.
 *
 * @param path such as {@code teams[red].pay}
 * @param old absent if that layout has no such value or bucket
 */
record AggregateChange(
        String path,
        @Nullable String old,
        @JsonProperty("new") @Nullable String rebuilt) {

    /** These repeat another field, or tell how the documents happen to be spread over shards. */
    private static final Set<String> IGNORED = Set.of("key", "after_key", "meta", "doc_count_error_upper_bound");

    /** An aggregation or a bucket stands for the first of these that it has. */
    private static final Set<String> UNNAMED = Set.of("buckets", "value", "doc_count");

    /** A sum's last digits depend on the order in which the documents were added. */
    private static final double ROUNDING = 1e-9;

    static Stream<AggregateChange> between(JsonNode old, JsonNode rebuilt) {
        return between("", old, rebuilt);
    }

    String text() {
        return path + ": " + (old == null ? "none" : old) + " → " + (rebuilt == null ? "none" : rebuilt);
    }

    private static Stream<AggregateChange> between(String path, JsonNode old, JsonNode rebuilt) {
        if (!old.isContainer() || !rebuilt.isContainer()) {
            return alike(old, rebuilt)
                    ? Stream.empty()
                    : Stream.of(new AggregateChange(path.replaceFirst("^\\.", ""), shown(old), shown(rebuilt)));
        }
        Map<String, JsonNode> before = parts(old);
        Map<String, JsonNode> after = parts(rebuilt);
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .flatMap(step -> between(
                        path + step,
                        before.getOrDefault(step, MissingNode.getInstance()),
                        after.getOrDefault(step, MissingNode.getInstance())));
    }

    /** By their step in a path. Buckets are matched by key, so that one more does not shift the others. */
    private static Map<String, JsonNode> parts(JsonNode node) {
        Map<String, JsonNode> parts = new LinkedHashMap<>();
        if (node.isArray()) {
            for (JsonNode item : node) {
                JsonNode key = item.has("key_as_string") ? item.path("key_as_string") : item.path("key");
                parts.put("[" + (key.isMissingNode() ? parts.size() : plain(key)) + "]", item);
            }
            return parts;
        }
        node.forEachEntry((name, value) -> {
            if (name.equals("hits") && value.has("hits")) {
                // Of top_hits, whose documents carry the name of their index.
                parts.put(
                        "",
                        StringNode.valueOf(value.path("hits")
                                .valueStream()
                                .map(hit -> hit.path("_id").asString(""))
                                .collect(Collectors.joining(", "))));
            } else if (isAggregation(value) || !(IGNORED.contains(name) || name.endsWith("_as_string"))) {
                boolean main = !value.isObject() && UNNAMED.contains(name) && !parts.containsKey("");
                parts.put(main ? "" : "." + name, value);
            }
        });
        return parts;
    }

    /** Users name their aggregations freely. */
    private static boolean isAggregation(JsonNode node) {
        return UNNAMED.stream().anyMatch(node::has);
    }

    private static boolean alike(JsonNode old, JsonNode rebuilt) {
        if (old.isFloatingPointNumber() && rebuilt.isFloatingPointNumber()) {
            return Math.abs(old.asDouble() - rebuilt.asDouble()) <= ROUNDING * Math.abs(old.asDouble());
        }
        return old.equals(rebuilt);
    }

    private static @Nullable String shown(JsonNode node) {
        return node.isMissingNode() ? null : plain(node.has("doc_count") ? node.path("doc_count") : node);
    }

    private static String plain(JsonNode node) {
        return node.isString() ? node.asString() : node.toString();
    }
}
