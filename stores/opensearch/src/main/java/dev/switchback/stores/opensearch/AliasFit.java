package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.AliasCodes;
import dev.switchback.stores.api.StoreException;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Whether an alias would show the same documents on another index. */
record AliasFit(Cluster cluster, String alias, JsonNode definition) {
    private static final int COMPARISONS = 3;
    private static final Pattern KEYED_BY_FIELD = Pattern.compile(
            "terms?(_set)?|range|prefix|wildcard|regexp|fuzzy|intervals|common|(match|geo|span)(_\\w+)?");
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\d_@*][\\p{L}\\d_@.*-]*");

    /** In a query string: a field's name, and the group, phrase, range or word that is looked for in it. */
    private static final Pattern FIELDED = Pattern.compile(
            "([\\p{L}\\d_@*\\\\][\\p{L}\\d_@.*\\\\-]*+):\\s*+(?:\\([^():]*+\\)|\"[^\"]*+\"|[\\[{][^\\]}]*+[\\]}]|[^\\s()]++)");

    private static final Pattern OPERATORS = Pattern.compile("\\b(?:AND|OR|NOT)\\b|[\\s()+!&|-]");

    boolean hasRouting() {
        return definition.has("index_routing") || definition.has("search_routing");
    }

    /**
     * The indexes are as {@link IndexAdmin#describe} gives them.
     *
     * @param subject what to call the one that it would go to
     */
    Optional<Blocker> obstacle(JsonNode from, String toName, JsonNode to, String subject) {
        if (hasRouting()) {
            return unfit(subject, "it has a routing, and documents are written by id alone", "take its routing off");
        }
        JsonNode filter = TombstoneDocuments.usersPart(definition.path("filter"));
        if (filter.isMissingNode()) {
            return Optional.empty();
        }
        // OpenSearch takes a filter on a field that is not mapped, or is mapped otherwise, and then matches other
        // documents.
        FieldMeanings before = new FieldMeanings(from);
        FieldMeanings after = new FieldMeanings(to);
        for (String field : before.names()) {
            if (namesIn(filter)
                            .anyMatch(name -> withWildcards(name).matcher(field).matches()
                                    || (before.isFlatObject(field) && name.startsWith(field + ".")))
                    && !before.of(field).equals(after.of(field))) {
                boolean mapped = after.names().contains(field);
                return unfit(
                        subject,
                        "its filter reads the field " + field + ", which that "
                                + (mapped ? "maps or analyzes otherwise" : "does not map"),
                        "map that field as it is now");
            }
        }
        return isRefusedBy(toName)
                ? unfit(subject, "its filter does not suit that one's mappings", "correct the mappings")
                : Optional.empty();
    }

    /** For one that has a filter. */
    boolean isRefusedBy(String index) {
        JsonNode filter = TombstoneDocuments.usersPart(definition.path("filter"));
        return AliasSearches.tryCount(cluster, index, filter, "&terminate_after=1")
                        .status()
                == 400;
    }

    /**
     * Whether it shows as many documents on the one index as on the other. Writes go on meanwhile, so the second's count may lie
     * anywhere between two of the first's.
     */
    boolean showsAsMany(String from, String to) {
        if (hasRouting()) {
            return false;
        }
        try {
            for (int tries = 0; tries < COMPARISONS; tries++) {
                long before = shownOn(from);
                long there = shownOn(to);
                long after = shownOn(from);
                if (Math.min(before, after) <= there && there <= Math.max(before, after)) {
                    return true;
                }
            }
            return false;
        } catch (StoreException unanswered) {
            return false;
        }
    }

    private long shownOn(String index) {
        cluster.send(Call.of("POST", Call.path(index, "/_refresh"), "")).json();
        return AliasSearches.count(cluster, index, IndexAdmin.hiding(definition).path("filter"));
    }

    private Optional<Blocker> unfit(String subject, String why, String cure) {
        return Optional.of(Blocker.of(
                AliasCodes.DOES_NOT_FIT,
                "the alias " + alias + " cannot follow to " + subject + ": " + why,
                cure + ", or change or remove the alias"));
    }

    /**
     * What may be a field's name in a query, wildcards included: a key below that of the query's kind, the value of a key that
     * takes one, or a word of a script or a query string.
     */
    private static Stream<String> namesIn(JsonNode query) {
        Stream<String> here = query.propertyStream().flatMap(entry -> namesAt(entry.getKey(), entry.getValue()));
        return Stream.concat(here, query.valueStream().flatMap(AliasFit::namesIn));
    }

    private static Stream<String> namesAt(String key, JsonNode value) {
        return switch (key) {
            case "field", "path", "default_field", "minimum_should_match_field" -> value.stringValueOpt().stream();
            case "fields" -> wordsOf(value);
            case "wrapper" -> namesInWrapped(value.path("query").asString(""));
            case "script" ->
                wordsOf(value)
                        .flatMap(word -> Stream.concat(Stream.of(word), Stream.of(word.split("\\.", -1))))
                        .filter(word -> !word.contains("*"));
            case "query_string" -> namesInQueryString(value);
            case "simple_query_string", "multi_match" -> everyFieldUnlessGiven(value);
            default -> KEYED_BY_FIELD.matcher(key).matches() ? value.propertyNames().stream() : Stream.empty();
        };
    }

    private static Stream<String> namesInWrapped(String encoded) {
        try {
            return namesIn(Reply.JSON.readTree(Base64.getDecoder().decode(encoded)));
        } catch (IllegalArgumentException | JacksonException _) {
            return Stream.of("*");
        }
    }

    private static Stream<String> namesInQueryString(JsonNode query) {
        String text = query.path("query").asString("");
        boolean hasBareTerms = !OPERATORS
                .matcher(FIELDED.matcher(text).replaceAll(" "))
                .replaceAll("")
                .isEmpty();
        return Stream.of(
                        wordsOf(query.path("query")).filter(word -> !word.contains("*")),
                        FIELDED.matcher(text)
                                .results()
                                .map(term -> term.group(1).replace("\\", "")),
                        everyFieldUnlessGiven(query).filter(_ -> hasBareTerms))
                .flatMap(names -> names);
    }

    private static Stream<String> everyFieldUnlessGiven(JsonNode query) {
        return query.has("fields") || query.has("default_field") ? Stream.empty() : Stream.of("*");
    }

    private static Stream<String> wordsOf(JsonNode text) {
        return WORD.matcher(text.toString()).results().map(MatchResult::group);
    }

    private static Pattern withWildcards(String name) {
        return Pattern.compile(
                Stream.of(name.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*")));
    }
}
