package dev.switchback.stores.opensearch;

import dev.switchback.protocol.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A deleted record keeps a document with one field of ours, because OpenSearch soon forgets a delete's version. */
final class TombstoneDocuments {
    static final String FIELD = "switchback_deleted";
    static final String SOURCE = "{\"" + FIELD + "\":true}";

    private TombstoneDocuments() {}

    /** A document with these fields, which searches take for a tombstone. */
    static String hiding(String source) {
        return "{\"" + FIELD + "\":true," + source.substring(source.indexOf('{') + 1);
    }

    static ObjectNode query() {
        ObjectNode query = Reply.JSON.createObjectNode();
        query.putObject("term").put(FIELD, true);
        return query;
    }

    /** Adds our field to an index's mappings. A search's pattern of fields may fit it, and only text takes every value and kind of query. */
    static ObjectNode mapped(ObjectNode mappings) {
        mappings.withObjectProperty("properties")
                .putObject(FIELD)
                .put("type", "text")
                .put("analyzer", "keyword")
                .put("norms", false)
                // For the scripts that EmptyBuckets guards.
                .put("fielddata", true);
        return mappings;
    }

    /** Not in a layout from before 0.6, whose field has no values that a script can read. */
    static boolean canScriptsTell(JsonNode mappings) {
        return mappings.path("properties").path(FIELD).path("fielddata").asBoolean(false);
    }

    /** An alias's filter that also hides tombstones. The user's own may be a missing node. */
    static JsonNode hiddenFrom(JsonNode filter) {
        return around(usersPart(filter));
    }

    private static JsonNode around(JsonNode own) {
        ObjectNode hiding = Reply.JSON.createObjectNode();
        ObjectNode clauses = hiding.putObject("bool").set("must_not", query());
        if (!own.isMissingNode()) {
            clauses.set("filter", own);
        }
        return hiding;
    }

    /** Undoes {@link #hiddenFrom}. A filter with any further clause is the user's, all of it. */
    static JsonNode usersPart(JsonNode filter) {
        JsonNode inner = filter.path("bool").path("filter");
        return !inner.isArray() && filter.equals(around(inner)) ? inner : filter;
    }

    /** Whether a live document has our field, and so would be hidden. */
    static boolean areImitatedBy(String source) {
        if (!source.contains(FIELD)) {
            return false;
        }
        // As a tree, a document could take fifty times its size.
        try (JsonParser parser = Json.OF_USERS.createParser(source)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (name.equals(FIELD)) {
                    return true;
                }
                parser.nextToken();
                parser.skipChildren();
            }
            return false;
        } catch (JacksonException _) {
            return false;
        }
    }
}
