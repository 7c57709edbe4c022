package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * One document in a reply, with its source cut out unparsed. The request must have no filter_path: with one,
 * OpenSearch parses each source and writes it anew, numbers included.
 */
record Hit(String id, long version, boolean found, @Nullable String source) {

    /** The parser is at the start of an array in {@code body}. */
    static List<Hit> readAll(JsonParser parser, byte[] body) {
        List<Hit> hits = new ArrayList<>();
        while (parser.nextToken() == JsonToken.START_OBJECT) {
            hits.add(read(parser, body));
        }
        return hits;
    }

    Document document() {
        if (source == null) {
            throw ErrorReply.incomplete("the index keeps no _source");
        }
        return new Document(id, version, source.equals(TombstoneDocuments.SOURCE) ? null : source);
    }

    private static Hit read(JsonParser parser, byte[] body) {
        String id = "";
        long version = 0;
        boolean found = false;
        String source = null;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "_id" -> id = parser.getString();
                case "_version" -> version = parser.getLongValue();
                case "found" -> found = parser.getBooleanValue();
                case "_source" -> source = rawObject(parser, body);
                case "error" -> throw new ErrorReply(503, parser.<JsonNode>readValueAsTree()).exception();
                default -> parser.skipChildren();
            }
        }
        return new Hit(id, version, found, source);
    }

    private static String rawObject(JsonParser parser, byte[] body) {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        int end = (int) parser.currentLocation().getByteOffset();
        return new String(body, start, end - start, StandardCharsets.UTF_8);
    }
}
