package dev.switchback.stores.opensearch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Keeps tombstones from the parts of a search that its alias's filter does not reach. That filter decides what is found, but Lucene
 * may run a clause's script on any document first. The text is added to in place, since its tree could be fifty times its size.
 */
final class LiveOnly {
    private static final String LIVE =
            TombstoneDocuments.hiddenFrom(Reply.JSON.missingNode()).toString();

    /** Lucene would take a plain filter's exclusion out of the clause, and test it afterwards. */
    private static final String BEFORE =
            "{\"bool\":{\"filter\":{\"function_score\":{\"query\":" + LIVE + "}},\"must\":";

    private static final String AFTER = "}}";
    private static final String BACKGROUND = "background_filter";

    private static final Set<String> HOLD_QUERIES = Set.of(
            "query",
            "queries",
            "must",
            "must_not",
            "should",
            "filter",
            "positive",
            "negative",
            "post_filter",
            "rescore_query");
    private static final Set<String> RUN_SCRIPTS = Set.of("script", "script_score", "function_score", "terms_set");

    /** Like a script, it fails on a document that lacks its field. */
    private static final String BY_FIELD = "field_value_factor";

    private static final Set<String> SCRIPTS = Set.of("script", "minimum_should_match_script", BY_FIELD);
    private static final Set<String> COUNT_A_BACKGROUND = Set.of("significant_terms", "significant_text");

    private record Addition(int at, String text) {}

    private final JsonParser parser;
    private final List<Addition> additions = new ArrayList<>();

    private LiveOnly(JsonParser parser) {
        this.parser = parser;
    }

    /** A body that is no JSON stays as it is, for OpenSearch to say what is wrong. */
    static String search(String body) {
        if (!body.contains("script") && !body.contains(BY_FIELD) && !body.contains("significant_")) {
            return body;
        }
        try (JsonParser parser = Reply.JSON.createParser(body)) {
            LiveOnly found = new LiveOnly(parser);
            parser.nextToken();
            found.passValue("");
            return found.addedTo(body);
        } catch (JacksonException _) {
            return body;
        }
    }

    /** Returns whether it holds a script. */
    private boolean passValue(String name) {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            return passObject(name);
        }
        boolean hasScript = false;
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                hasScript |= passValue(name);
            }
        }
        return hasScript;
    }

    private boolean passObject(String name) {
        int start = offset();
        boolean hasScript = false;
        boolean runsScript = false;
        boolean hasField = false;
        boolean hasBackground = false;
        for (String key = parser.nextName(); key != null; key = parser.nextName()) {
            boolean isScalar = parser.nextToken().isScalarValue();
            if (key.equals("params")) {
                parser.skipChildren();
                continue;
            }
            boolean below = passValue(key);
            runsScript |= below && RUN_SCRIPTS.contains(key);
            hasScript |= below || SCRIPTS.contains(key);
            hasField |= isScalar && key.equals("field");
            hasBackground |= key.equals(BACKGROUND);
        }
        if (name.equals(BACKGROUND) || (runsScript && HOLD_QUERIES.contains(name))) {
            additions.add(new Addition(start, BEFORE));
            additions.add(new Addition(offset() + 1, AFTER));
        } else if (hasField && !hasBackground && COUNT_A_BACKGROUND.contains(name)) {
            additions.add(new Addition(start + 1, "\"" + BACKGROUND + "\":" + LIVE + ","));
        }
        return hasScript;
    }

    private int offset() {
        return Math.toIntExact(parser.currentTokenLocation().getCharOffset());
    }

    private String addedTo(String body) {
        additions.sort(Comparator.comparingInt(Addition::at));
        StringBuilder text = new StringBuilder();
        int copied = 0;
        for (Addition each : additions) {
            text.append(body, copied, each.at()).append(each.text());
            copied = each.at();
        }
        return text.append(body, copied, body.length()).toString();
    }
}
