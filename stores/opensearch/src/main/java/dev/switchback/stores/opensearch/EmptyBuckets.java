package dev.switchback.stores.opensearch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps tombstones from the aggregations of terms that have {@code min_doc_count: 0}. Those fill their empty buckets from all of a
 * shard's documents, which no filter reaches. A form that is not known to come out as in a plain index is refused.
 */
record EmptyBuckets(String body, List<Terms> found) {
    static final String LEAST = "min_doc_count";

    private static final String FIELD = "field";
    private static final String MISSING = "missing";
    private static final String SCRIPT = "script";
    private static final String SOURCE = "source";
    private static final String TERMS = "terms";
    private static final String MULTI_TERMS = "multi_terms";
    private static final String DERIVED = "derived";
    private static final Set<String> KINDS = Set.of(TERMS, MULTI_TERMS, "significant_terms");
    private static final Set<String> HOLD_AGGREGATIONS = Set.of("aggs", "aggregations");
    private static final Set<String> FIELDS_OF_TOMBSTONES =
            Set.of(TombstoneDocuments.FIELD, "_id", "_index", "_seq_no", "_version", "_routing");

    /** A tree could be fifty times the size of its text. */
    private static final int MOST_CHARACTERS = 256 << 10;

    private static final String GUARD = "if (doc['" + TombstoneDocuments.FIELD + "'].size() > 0) { return null; } ";

    /** Painless takes no statement before a function. */
    private static final Pattern FUNCTION =
            Pattern.compile("[\\w\\]]\\s++(?!(?:if|for|while)\\b)\\w++\\s*+\\([^()]*+\\)\\s*+[{/]");

    /** @param options empty if they are too long to read */
    record Terms(String kind, int start, int end, ObjectNode options) {
        /** The field whose {@code missing} value would give the tombstones a bucket. */
        Optional<String> defaultedField() {
            return options.has(MISSING) ? options.path(FIELD).stringValueOpt() : Optional.empty();
        }

        boolean isOnlyAScript() {
            return options.has(SCRIPT) && !options.has(FIELD);
        }

        boolean canBeExact(JsonNode mappings, Set<String> derived) {
            if (kind.equals(MULTI_TERMS)) {
                // A document that lacks one of the values has no key.
                List<JsonNode> parts = options.path(TERMS).valueStream().toList();
                return parts.stream().allMatch(part -> readsOnlyRecords(part, derived) && !part.has(SCRIPT))
                        && parts.stream().anyMatch(part -> !part.has(MISSING));
            }
            if (isOnlyAScript()) {
                return kind.equals(TERMS)
                        && !options.has(MISSING)
                        && TombstoneDocuments.canScriptsTell(mappings)
                        && guardedScript().isPresent();
            }
            return readsOnlyRecords(options, derived)
                    && !(options.has(MISSING)
                            && (!kind.equals(TERMS) || options.has(SCRIPT) || options.has("execution_hint")));
        }

        private static boolean readsOnlyRecords(JsonNode values, Set<String> derived) {
            return values.path(FIELD)
                    .stringValueOpt()
                    .filter(field ->
                            !FIELDS_OF_TOMBSTONES.contains(field) && !derived.contains(field.split("\\.", 2)[0]))
                    .isPresent();
        }

        /** Without it any other value than a whole number would give other keys, or no error. */
        boolean needsItsDefault(Set<String> complete) {
            return defaultedField().filter(complete::contains).isPresent()
                    && !options.path(MISSING).isIntegralNumber();
        }

        private Optional<JsonNode> guardedScript() {
            JsonNode script = options.path(SCRIPT);
            if (script instanceof ObjectNode given) {
                return guarded(given.path(SOURCE))
                        .filter(_ -> given.path("lang").asString("painless").equals("painless"))
                        .map(source -> given.deepCopy().put(SOURCE, source));
            }
            return guarded(script).map(Reply.JSON::stringNode);
        }

        String text(Set<String> complete) {
            ObjectNode changed = options.deepCopy();
            if (defaultedField().filter(complete::contains).isPresent()) {
                changed.remove(MISSING);
            } else if (isOnlyAScript()) {
                changed.set(SCRIPT, guardedScript().orElseThrow());
            }
            return changed.toString();
        }
    }

    /**
     * Empty if it is refused.
     *
     * @param mappings the layout's, which are read only if they matter
     * @param isComplete whether every record, and every document that is nested at these paths, has a number in this field now. If so,
     *     {@code missing} would serve only the tombstones.
     * @param search sends a body, and may be called twice
     */
    static <T> Optional<T> search(
            String body,
            Supplier<JsonNode> mappings,
            BiPredicate<String, List<String>> isComplete,
            Function<String, T> search) {
        List<Terms> found = new ArrayList<>();
        List<String> derivedInBody = new ArrayList<>();
        if (!(body.contains(LEAST) || body.contains("\\u")) || !find(body, found, derivedInBody) || found.isEmpty()) {
            return Optional.of(search.apply(body));
        }
        JsonNode mapped = mappings.get();
        Set<String> derived = Stream.concat(derivedInBody.stream(), mapped.path(DERIVED).propertyNames().stream())
                .collect(Collectors.toSet());
        if (!found.stream().allMatch(terms -> terms.canBeExact(mapped, derived))) {
            return Optional.empty();
        }
        List<String> nested = nestedPaths("", mapped).toList();
        Set<String> complete = found.stream()
                .flatMap(terms -> terms.defaultedField().stream())
                .distinct()
                .filter(field -> isComplete.test(field, nested))
                .collect(Collectors.toSet());
        if (found.stream().anyMatch(terms -> terms.needsItsDefault(complete))) {
            return Optional.empty();
        }
        EmptyBuckets buckets = new EmptyBuckets(body, found);
        T reply = search.apply(buckets.rewritten(complete));
        // A record that lacks one may have come meanwhile.
        Set<String> still = complete.stream()
                .filter(field -> isComplete.test(field, nested))
                .collect(Collectors.toSet());
        return Optional.of(still.equals(complete) ? reply : search.apply(buckets.rewritten(still)));
    }

    private static Stream<String> nestedPaths(String path, JsonNode mapping) {
        return Stream.concat(
                Stream.of(path).filter(_ -> mapping.path("type").asString("").equals("nested")),
                mapping.path("properties")
                        .propertyStream()
                        .flatMap(field ->
                                nestedPaths((path.isEmpty() ? "" : path + ".") + field.getKey(), field.getValue())));
    }

    /** False for a body that is no JSON, of which OpenSearch says what is wrong. */
    private static boolean find(String body, List<Terms> found, List<String> derived) {
        int characters = 0;
        try (JsonParser parser = Reply.JSON.createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                TokenStreamContext place = parser.streamReadContext();
                if (token == JsonToken.PROPERTY_NAME
                        && DERIVED.equals(place.getParent().currentName())) {
                    derived.add(place.currentName());
                } else if (token == JsonToken.START_OBJECT && isOfTerms(place)) {
                    String kind = place.getParent().currentName();
                    int start = offset(parser);
                    boolean showsEmptyOnes = passOptions(parser);
                    int end = offset(parser) + 1;
                    if (showsEmptyOnes) {
                        characters += end - start;
                        String options = characters <= MOST_CHARACTERS ? body.substring(start, end) : null;
                        found.add(new Terms(kind, start, end, IndexAdmin.object(options)));
                    }
                }
            }
            return true;
        } catch (JacksonException _) {
            return false;
        }
    }

    /** Says whether they ask for empty buckets. OpenSearch also takes the number as a string, and cuts off a fraction. */
    private static boolean passOptions(JsonParser parser) {
        boolean showsEmptyOnes = false;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            showsEmptyOnes |= name.equals(LEAST) && parser.getValueAsDouble(1) < 1;
            parser.skipChildren();
        }
        return showsEmptyOnes;
    }

    /** Whether the object is at {@code aggs.NAME.terms}, or the like. */
    private static boolean isOfTerms(TokenStreamContext object) {
        TokenStreamContext aggregation = object.getParent();
        if (!aggregation.inObject() || !KINDS.contains(aggregation.currentName())) {
            return false;
        }
        TokenStreamContext holder = aggregation.getParent().getParent();
        return holder != null && holder.inObject() && HOLD_AGGREGATIONS.contains(holder.currentName());
    }

    private static int offset(JsonParser parser) {
        return Math.toIntExact(parser.currentTokenLocation().getCharOffset());
    }

    private static Optional<String> guarded(JsonNode source) {
        return source.isString() && !FUNCTION.matcher(source.asString()).find()
                ? Optional.of(GUARD + source.asString())
                : Optional.empty();
    }

    private String rewritten(Set<String> complete) {
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Terms terms : found) {
            text.append(body, copied, terms.start()).append(terms.text(complete));
            copied = terms.end();
        }
        return text.append(body, copied, body.length()).toString();
    }
}
