package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Planned;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the fields of an index that a plan's documents would not keep. Every document has the same outer fields. Inner ones
 * may differ from record to record, so the records of a few documents that store one are asked about it.
 */
final class StoredFields {
    /** A field's name may be data, and then there is no end of them. */
    private static final int MOST_KEPT = 10_000;

    private static final int MOST_ASKED_ABOUT = 1_000;
    private static final int HOLDERS_ASKED = 3;

    private final Map<Value, Set<String>> holders = new LinkedHashMap<>();
    private final Set<String> sampledIds = new HashSet<>();
    private final Set<String> planned = new HashSet<>();
    private final Set<String> unmatched = new TreeSet<>();

    StoredFields(List<Document> sample) {
        sample.forEach(this::learn);
    }

    /** For one document, and what is about to replace it. */
    static Set<String> outerOnesLost(Document stored, Document planned) {
        Set<String> lost = new TreeSet<>();
        valuesOf(stored).filter(Value::present).flatMap(Value::outermost).forEach(lost::add);
        valuesOf(planned).flatMap(Value::outermost).forEach(lost::remove);
        return lost;
    }

    private void learn(Document made) {
        sampledIds.add(made.id());
        valuesOf(made).forEach(value -> planned.addAll(value.paths()));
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

        Stream<String> outermost() {
            return paths().stream().limit(1);
        }
    }

    void compare(Document stored) {
        boolean sampled = sampledIds.contains(stored.id());
        valuesOf(stored)
                .filter(value -> value.present() && !planned.contains(value.name()))
                .forEach(value -> {
                    noteUnmatched(value.paths().stream().limit(sampled ? Integer.MAX_VALUE : 1));
                    if (!sampled
                            && value.name().contains(".")
                            && (holders.size() < MOST_ASKED_ABOUT || holders.containsKey(value))) {
                        Set<String> ids = holders.computeIfAbsent(value, _ -> new HashSet<>());
                        if (ids.size() < HOLDERS_ASKED) {
                            ids.add(stored.id());
                        }
                    }
                });
    }

    /** To be called once, after the last document. */
    Set<String> unmatched(Planned documents) {
        if (!holders.isEmpty()) {
            documents.forEach(
                    holders.values().stream().flatMap(Set::stream).distinct().toList(), this::learn);
        }
        holders.forEach((value, ids) -> {
            if (ids.stream().anyMatch(sampledIds::contains)) {
                noteUnmatched(value.paths().stream());
            }
        });
        unmatched.removeAll(planned);
        return unmatched;
    }

    private void noteUnmatched(Stream<String> outermostFirst) {
        outermostFirst
                .filter(path -> !planned.contains(path))
                .findFirst()
                .filter(_ -> unmatched.size() < MOST_KEPT)
                .ifPresent(unmatched::add);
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
