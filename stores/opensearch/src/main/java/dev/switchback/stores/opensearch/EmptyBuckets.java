package dev.switchback.stores.opensearch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps tombstones from the {@code terms} aggregations that have {@code min_doc_count: 0}. Those fill their empty buckets from all of a
 * shard's documents, which no filter reaches.
 */
record EmptyBuckets(String body, List<Terms> found, boolean guarding) {
    private static final String LEAST = "min_doc_count";
    private static final String FIELD = "field";
    private static final String MISSING = "missing";
    private static final String SCRIPT = "script";
    private static final String SOURCE = "source";
    private static final Set<String> HOLD_AGGREGATIONS = Set.of("aggs", "aggregations");

    /** A tree could be fifty times the size of its text. */
    private static final int MOST_CHARACTERS = 256 << 10;

    private static final String GUARD = "if (doc['" + TombstoneDocuments.FIELD + "'].size() > 0) { return null; } ";

    /** Painless takes no statement before a function. */
    private static final Pattern FUNCTION =
            Pattern.compile("[\\w\\]]\\s++(?!(?:if|for|while)\\b)\\w++\\s*+\\([^()]*+\\)\\s*+[{/]");

    record Terms(int start, int end, ObjectNode options) {
        /** The field whose {@code missing} value would give the tombstones a bucket. Any other than a whole number can change the keys, or be refused. */
        Optional<String> defaultedField() {
            return options.path(MISSING).isIntegralNumber()
                            && !options.has(SCRIPT)
                            && options.path(FIELD).isString()
                    ? Optional.of(options.path(FIELD).asString())
                    : Optional.empty();
        }

        boolean isOnlyAScript() {
            return options.has(SCRIPT) && !options.has(FIELD);
        }

        String text(Set<String> complete, boolean guarding) {
            ObjectNode changed = options.deepCopy();
            JsonNode script = changed.path(SCRIPT);
            if (defaultedField().filter(complete::contains).isPresent()) {
                changed.remove(MISSING);
            } else if (guarding && isOnlyAScript()) {
                guarded(script).ifPresent(source -> changed.put(SCRIPT, source));
                if (script instanceof ObjectNode given
                        && given.path("lang").asString("painless").equals("painless")) {
                    guarded(given.path(SOURCE)).ifPresent(source -> given.put(SOURCE, source));
                }
            }
            return changed.toString();
        }
    }

    /**
     * @param mappings the layout's, which are read only if they matter
     * @param isComplete whether every record has a number in this field now. If so, {@code missing} would serve only the tombstones.
     * @param search sends a body, and may be called twice
     */
    static <T> T search(
            String body, Supplier<JsonNode> mappings, Predicate<String> isComplete, Function<String, T> search) {
        List<Terms> found = body.contains(LEAST) ? findIn(body) : List.of();
        if (found.stream()
                .noneMatch(
                        terms -> terms.isOnlyAScript() || terms.defaultedField().isPresent())) {
            return search.apply(body);
        }
        JsonNode mapped = mappings.get();
        EmptyBuckets buckets = new EmptyBuckets(body, found, TombstoneDocuments.canScriptsTell(mapped));
        // Nested documents lack fields too, in any index, and no count of records shows that.
        boolean hasNested = hasNested(mapped);
        Set<String> complete = found.stream()
                .flatMap(terms -> terms.defaultedField().stream())
                .distinct()
                .filter(field -> !hasNested && isComplete.test(field))
                .collect(Collectors.toSet());
        T reply = search.apply(buckets.rewritten(complete));
        // A record that lacks one may have come meanwhile.
        return complete.stream().allMatch(isComplete) ? reply : search.apply(buckets.rewritten(Set.of()));
    }

    private static boolean hasNested(JsonNode mapping) {
        return mapping.path("type").asString("").equals("nested")
                || mapping.path("properties").valueStream().anyMatch(EmptyBuckets::hasNested);
    }

    /** None in a body that is no JSON, of which OpenSearch says what is wrong. */
    private static List<Terms> findIn(String body) {
        List<Terms> found = new ArrayList<>();
        int characters = 0;
        try (JsonParser parser = Reply.JSON.createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_OBJECT && isOfTerms(parser.streamReadContext())) {
                    int start = offset(parser);
                    int end = offset(parser.skipChildren()) + 1;
                    if (characters + end - start <= MOST_CHARACTERS
                            && Reply.JSON.readTree(body.substring(start, end)) instanceof ObjectNode options
                            && options.path(LEAST).asLong(1) == 0) {
                        characters += end - start;
                        found.add(new Terms(start, end, options));
                    }
                }
            }
            return found;
        } catch (JacksonException _) {
            return List.of();
        }
    }

    /** Whether the object is at {@code aggs.NAME.terms}. */
    private static boolean isOfTerms(TokenStreamContext object) {
        TokenStreamContext aggregation = object.getParent();
        if (!"terms".equals(aggregation.currentName())) {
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
            text.append(body, copied, terms.start()).append(terms.text(complete, guarding));
            copied = terms.end();
        }
        return text.append(body, copied, body.length()).toString();
    }
}
