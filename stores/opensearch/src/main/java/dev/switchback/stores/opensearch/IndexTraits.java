package dev.switchback.stores.opensearch;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An index's settings and mappings, as single values that can be compared with another's. */
final class IndexTraits {
    /** They tell of one index's own life, or have rules of their own. */
    private static final Pattern OF_ITS_OWN =
            Pattern.compile("index\\.(uuid|provided_name|creation_date|version\\.|history\\."
                    + "|resize\\.|remote_store\\.|replication\\.|routing\\.allocation\\.initial_recovery|verified_before_close|blocks\\."
                    + "|plugins\\.|opendistro\\.|search\\.default_pipeline|check_pending_flush|merge_on_flush).*");

    private static final Set<String> HOLD_FIELDS = Set.of("properties", "fields", "derived");
    private static final Set<String> HOLD_OBJECTS = Set.of("object", "nested");

    /**
     * @param field whose type or parameter it is, or empty
     * @param mayBeGuessed OpenSearch may have made it for a document, and so would make it wherever that document goes
     * @param templatedField if a template may have made it along with a field, that field's own trait
     */
    record Trait(
            String name,
            String field,
            String value,
            boolean mayBeGuessed,
            @Nullable Trait templatedField) {
        /** @param before the hashes of an earlier time */
        boolean mayBeGuessedSince(Set<Integer> before) {
            return mayBeGuessed || (templatedField != null && !before.contains(templatedField.hash()));
        }

        int hash() {
            return (name + '=' + value).hashCode();
        }
    }

    private static final Set<String> GUESSED_TYPES = Set.of("text", "long", "float", "boolean", "date", "object");

    private final Map<String, Trait> byName = new TreeMap<>();
    private final String templates;
    private final boolean hasTemplates;

    /** @param index as {@link IndexAdmin#describe} gives it */
    IndexTraits(JsonNode index) {
        templates = index.at("/mappings/dynamic_templates").toString();
        hasTemplates = !templates.isEmpty() || index.path("mappings").has("dynamic_date_formats");
        index.path("settings").forEachEntry((name, value) -> {
            if (!OF_ITS_OWN.matcher(name).matches()) {
                add(name, "", value, false, null);
            }
        });
        addMapping("", index.path("mappings"), true, false, null);
    }

    Collection<Trait> all() {
        return byName.values();
    }

    List<Integer> hashes() {
        return all().stream().map(Trait::hash).toList();
    }

    Optional<String> valueOf(String name) {
        return Optional.ofNullable(byName.get(name)).map(Trait::value);
    }

    boolean has(Trait trait) {
        return valueOf(trait.name()).filter(trait.value()::equals).isPresent();
    }

    /** Whether both map a document's new fields by the same rules. */
    boolean guessesLike(IndexTraits other) {
        return Stream.of("dynamic", "dynamic_templates", "dynamic_date_formats", "date_detection", "numeric_detection")
                .map(parameter -> "the mappings' " + parameter)
                .allMatch(name -> valueOf(name).equals(other.valueOf(name)));
    }

    /** Whether it says what becomes of this field: by its type, or by one that holds it and maps no fields of its own. */
    boolean decides(String field) {
        int dot = field.lastIndexOf('.');
        return valueOf("the field " + field).isPresent() || (dot > 0 && holdsNoFields(field.substring(0, dot)));
    }

    private boolean holdsNoFields(String field) {
        return valueOf("the enabled of " + field).filter("false"::equals).isPresent()
                || (decides(field)
                        && !HOLD_OBJECTS.contains(valueOf("the field " + field).orElse("")));
    }

    private void addMapping(
            String field, JsonNode mapping, boolean isInDynamic, boolean mayBeGuessed, @Nullable Trait templated) {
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
                        String path = field.isEmpty() ? name : field + "." + name;
                        Trait own = isGuess && hasTemplates && inner.has("type")
                                ? new Trait(
                                        "the field " + path,
                                        path,
                                        inner.path("type").asString(),
                                        true,
                                        null)
                                : null;
                        addMapping(path, inner, guesses, isGuess, parameter.equals("fields") ? templated : own);
                    }
                });
            } else if (field.isEmpty()) {
                // _meta is a team's note, and changes no search.
                if (!parameter.equals("_meta")) {
                    add("the mappings' " + parameter, "", value, false, null);
                }
            } else if (parameter.equals("type")) {
                add("the field " + field, field, value, mayBeGuessed, templated);
            } else {
                boolean isOfGuess = mayBeGuessed && (parameter.equals("ignore_above") && value.asInt(0) == 256);
                add("the " + parameter + " of " + field, field, value, isOfGuess, templated);
            }
        });
    }

    private boolean mayBeGuessed(String type) {
        return GUESSED_TYPES.contains(type) || templates.contains('"' + type + '"');
    }

    private void add(String name, String field, JsonNode value, boolean mayBeGuessed, @Nullable Trait templated) {
        byName.put(
                name,
                new Trait(
                        name,
                        field,
                        value.isValueNode() ? value.asString() : value.toString(),
                        mayBeGuessed,
                        templated));
    }
}
