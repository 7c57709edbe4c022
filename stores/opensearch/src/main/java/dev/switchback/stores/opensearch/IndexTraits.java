package dev.switchback.stores.opensearch;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** An index's settings and mappings, as single values that can be compared with another's. */
final class IndexTraits {
    /** They tell of one index's own life, or have rules of their own. */
    private static final Pattern OF_ITS_OWN =
            Pattern.compile("index\\.(uuid|provided_name|creation_date|version\\.|history\\."
                    + "|resize\\.|remote_store\\.|replication\\.|routing\\.allocation\\.initial_recovery|verified_before_close|blocks\\."
                    + "|plugins\\.|opendistro\\.|search\\.default_pipeline|check_pending_flush|merge_on_flush).*");

    private static final Set<String> HOLD_FIELDS = Set.of("properties", "fields", "derived");

    /** @param mayBeGuessed OpenSearch may have made it for a document, and so would make it wherever that document goes */
    record Trait(String name, String value, boolean mayBeGuessed) {
        int hash() {
            return (name + '=' + value).hashCode();
        }
    }

    private static final Set<String> GUESSED_TYPES = Set.of("text", "long", "float", "boolean", "date", "object");

    private final Map<String, Trait> byName = new TreeMap<>();
    private final String templates;

    /** @param index as {@link IndexAdmin#describe} gives it */
    IndexTraits(JsonNode index) {
        templates = index.at("/mappings/dynamic_templates").toString();
        index.path("settings").forEachEntry((name, value) -> {
            if (!OF_ITS_OWN.matcher(name).matches()) {
                add(name, value, false);
            }
        });
        addMapping("", index.path("mappings"), true, false);
    }

    Collection<Trait> all() {
        return byName.values();
    }

    Optional<String> valueOf(String name) {
        return Optional.ofNullable(byName.get(name)).map(Trait::value);
    }

    boolean has(Trait trait) {
        return valueOf(trait.name()).filter(trait.value()::equals).isPresent();
    }

    private void addMapping(String field, JsonNode mapping, boolean isInDynamic, boolean mayBeGuessed) {
        String dynamic = mapping.path("dynamic").asString("");
        boolean guesses = dynamic.isEmpty() ? isInDynamic : dynamic.equals("true") || dynamic.endsWith("templates");
        mapping.forEachEntry((parameter, value) -> {
            if (HOLD_FIELDS.contains(parameter)) {
                value.forEachEntry((name, inner) -> {
                    boolean isGuess = switch (parameter) {
                        case "properties" ->
                            guesses && mayBeGuessed(inner.path("type").asString("object"));
                        case "fields" -> mayBeGuessed && name.equals("keyword");
                        default -> false;
                    };
                    if (!name.equals(TombstoneDocuments.FIELD)) {
                        addMapping(field.isEmpty() ? name : field + "." + name, inner, guesses, isGuess);
                    }
                });
            } else if (field.isEmpty()) {
                // _meta is a team's note, and changes no search.
                if (!parameter.equals("_meta")) {
                    add("the mappings' " + parameter, value, false);
                }
            } else if (parameter.equals("type")) {
                add("the field " + field, value, mayBeGuessed);
            } else {
                boolean isOfGuess = mayBeGuessed && (parameter.equals("ignore_above") && value.asInt(0) == 256);
                add("the " + parameter + " of " + field, value, isOfGuess);
            }
        });
    }

    private boolean mayBeGuessed(String type) {
        return GUESSED_TYPES.contains(type) || templates.contains('"' + type + '"');
    }

    private void add(String name, JsonNode value, boolean mayBeGuessed) {
        byName.put(name, new Trait(name, value.isValueNode() ? value.asString() : value.toString(), mayBeGuessed));
    }
}
