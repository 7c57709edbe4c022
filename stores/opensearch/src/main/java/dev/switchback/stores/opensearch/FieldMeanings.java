package dev.switchback.stores.opensearch;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** All that decides which documents a query on a field matches, in a form that is equal in indexes which agree. */
final class FieldMeanings {
    private static final String ANALYSIS = "index.analysis.";
    private static final List<String> CHILDREN = List.of("properties", "fields");

    /** Parameters of scoring and storage. */
    private static final Set<String> HARMLESS = Set.of(
            "boost",
            "doc_values",
            "dynamic",
            "eager_global_ordinals",
            "fielddata",
            "meta",
            "norms",
            "similarity",
            "store",
            "term_vector");

    /** A number that a narrower one cannot hold makes a misfit, and no other match. */
    private static final Set<String> INTEGERS = Set.of("byte", "short", "integer", "long");

    private static final Set<String> ANALYZED = Set.of("text", "match_only_text", "search_as_you_type");

    private final JsonNode settings;
    private final Map<String, JsonNode> fields = new TreeMap<>();

    /** The index is as {@link IndexAdmin#describe} gives it. */
    FieldMeanings(JsonNode index) {
        this.settings = index.path("settings");
        collect(index.path("mappings"), "");
    }

    private void collect(JsonNode mapping, String prefix) {
        CHILDREN.forEach(part -> mapping.path(part).forEachEntry((name, field) -> {
            fields.put(prefix + name, field);
            collect(field, prefix + name + ".");
        }));
    }

    Set<String> names() {
        return fields.keySet();
    }

    /** Its keys have no mappings of their own. */
    boolean isFlatObject(String name) {
        return fields.containsKey(name)
                && fields.get(name).path("type").asString("").equals("flat_object");
    }

    /** A missing node if the field is not mapped. */
    JsonNode of(String name) {
        JsonNode field = fields.get(name);
        if (field == null) {
            return Reply.JSON.missingNode();
        }
        String type = field.path("type").asString("object");
        if (type.equals("alias")) {
            return of(field.path("path").asString());
        }
        ObjectNode meaning = field.asObject().deepCopy().remove(CHILDREN).remove(HARMLESS);
        meaning.put("type", INTEGERS.contains(type) ? "long" : type);
        Stream.of("analyzer", "search_analyzer", "search_quote_analyzer", "normalizer")
                .filter(field::has)
                .forEach(role -> addDefinition(
                        meaning,
                        role.equals("normalizer") ? role : "analyzer",
                        field.path(role).asString()));
        if (ANALYZED.contains(type) && !field.has("analyzer")) {
            addDefinition(meaning, "analyzer", "default");
            addDefinition(meaning, "analyzer", "default_search");
        }
        fields.forEach((other, definition) -> {
            if (name.startsWith(other + ".")) {
                addEnclosure(meaning, other, definition);
            }
            JsonNode copies = definition.path("copy_to");
            if (copies.valueStream().anyMatch(target -> target.asString("").equals(name))) {
                meaning.withArrayProperty("copied from").add(other);
            }
        });
        return meaning;
    }

    /** A plain query does not reach into a nested object, and one that is not enabled is not indexed. */
    private static void addEnclosure(ObjectNode meaning, String name, JsonNode parent) {
        if (parent.path("type").asString("").equals("nested")
                || !parent.path("enabled").asBoolean(true)) {
            meaning.set(
                    "within " + name,
                    parent.asObject().deepCopy().remove(CHILDREN).remove(HARMLESS));
        }
    }

    /** With those of its parts. One that is built in has none. */
    private void addDefinition(ObjectNode meaning, String kind, String name) {
        String prefix = ANALYSIS + kind + "." + name + ".";
        settings.forEachEntry((setting, value) -> {
            if (setting.startsWith(prefix) && meaning.replace(setting, value) == null) {
                String part = setting.substring(prefix.length());
                (value.isArray() ? value.valueStream() : Stream.of(value))
                        .forEach(used -> addDefinition(meaning, part, used.asString("")));
            }
        });
    }
}
