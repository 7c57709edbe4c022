package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.AliasCodes;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Whether an alias would show the same documents on another index. */
record AliasFit(Cluster cluster, String alias, JsonNode definition) {

    boolean hasRouting() {
        return definition.has("index_routing") || definition.has("search_routing");
    }

    /**
     * The indexes are as {@link Indexes#describe} gives them.
     *
     * @param subject what to call the one that it would go to
     */
    Optional<Blocker> obstacle(JsonNode from, String toName, JsonNode to, String subject) {
        if (hasRouting()) {
            return unfit(subject, "it has a routing, and documents are written by id alone", "take its routing off");
        }
        JsonNode filter = Tombstones.usersPart(definition.path("filter"));
        if (filter.isMissingNode()) {
            return Optional.empty();
        }
        // OpenSearch takes a filter on a field that is not mapped, and then matches nothing or everything.
        Set<String> lost = fieldsOf(from.path("mappings"), "");
        lost.removeAll(fieldsOf(to.path("mappings"), ""));
        Optional<String> field = namesIn(filter).filter(lost::contains).findFirst();
        if (field.isPresent()) {
            return unfit(
                    subject,
                    "its filter reads the field " + field.get() + ", which that does not map",
                    "map that field");
        }
        return Searches.tryCount(cluster, toName, filter, "&terminate_after=1").status() == 400
                ? unfit(subject, "its filter does not suit that one's mappings", "correct the mappings")
                : Optional.empty();
    }

    private Optional<Blocker> unfit(String subject, String why, String cure) {
        return Optional.of(Blocker.of(
                AliasCodes.DOES_NOT_FIT,
                "the alias " + alias + " cannot follow to " + subject + ": " + why,
                cure + ", or change or remove the alias"));
    }

    private static Set<String> fieldsOf(JsonNode mapping, String prefix) {
        Set<String> fields = new HashSet<>();
        for (String part : Set.of("properties", "fields")) {
            mapping.path(part).forEachEntry((name, field) -> {
                fields.add(prefix + name);
                fields.addAll(fieldsOf(field, prefix + name + "."));
            });
        }
        return fields;
    }

    /** What may be a field's name in a query: a key below that of the query's kind, or the value of a key that takes one. */
    private static Stream<String> namesIn(JsonNode query) {
        Stream<String> here = query.propertyStream().flatMap(entry -> switch (entry.getKey()) {
            case "field", "path", "default_field" -> entry.getValue().stringValueOpt().stream();
            case "fields" -> entry.getValue().valueStream().flatMap(name -> name.stringValueOpt().stream());
            case "term",
                    "terms",
                    "range",
                    "prefix",
                    "wildcard",
                    "regexp",
                    "match",
                    "match_phrase",
                    "geo_distance",
                    "geo_shape",
                    "geo_bounding_box" -> entry.getValue().propertyNames().stream();
            default -> Stream.empty();
        });
        return Stream.concat(here, query.valueStream().flatMap(AliasFit::namesIn));
    }
}
