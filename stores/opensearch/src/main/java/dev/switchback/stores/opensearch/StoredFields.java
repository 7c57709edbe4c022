package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the fields of an index that a plan's documents would not keep. Every document has the same outer fields. Inner ones
 * may differ from record to record, so only a sampled record tells of those.
 */
final class StoredFields {
    /** A field's name may be data, and then there is no end of them. */
    private static final int MOST_KEPT = 10_000;

    private final Set<String> sampledIds = new HashSet<>();
    private final Set<String> planned = new HashSet<>();
    private final Set<String> unmatched = new TreeSet<>();

    StoredFields(List<Document> sample) {
        for (Document document : sample) {
            sampledIds.add(document.id());
            valuesOf(document).forEach(value -> planned.addAll(value.paths()));
        }
    }

    /** One value of a document, by its name as OpenSearch spells it, where a dot in a key is an object too. */
    private record Value(String name, boolean present) {
        /** Outermost first. */
        List<String> paths() {
            return Stream.iterate(
                            name,
                            path -> !path.isEmpty(),
                            path -> path.substring(0, Math.max(0, path.lastIndexOf('.'))))
                    .toList()
                    .reversed();
        }
    }

    void compare(Document stored) {
        int depth = sampledIds.contains(stored.id()) ? Integer.MAX_VALUE : 1;
        valuesOf(stored)
                .filter(Value::present)
                .flatMap(value -> value.paths().stream()
                        .limit(depth)
                        .filter(path -> !planned.contains(path))
                        .limit(1))
                .filter(_ -> unmatched.size() < MOST_KEPT)
                .forEach(unmatched::add);
    }

    Set<String> unmatched() {
        return unmatched;
    }

    private static Stream<Value> valuesOf(Document document) {
        String source = document.source();
        return source == null ? Stream.empty() : valuesOf("", Reply.JSON.readTree(source));
    }

    private static Stream<Value> valuesOf(String name, JsonNode node) {
        if (node.isEmpty()) {
            return Stream.of(new Value(name, node.isValueNode() && !node.isNull()));
        }
        return node.isArray()
                ? node.valueStream().flatMap(element -> valuesOf(name, element))
                : node.propertyStream()
                        .flatMap(field ->
                                valuesOf((name.isEmpty() ? "" : name + ".") + field.getKey(), field.getValue()));
    }
}
