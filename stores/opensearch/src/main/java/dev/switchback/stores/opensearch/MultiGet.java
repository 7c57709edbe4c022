package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** Reads documents by id, and cuts each one's source out of the reply unparsed. */
final class MultiGet {
    private static final int IDS_PER_REQUEST = 2000;

    private MultiGet() {}

    static Map<String, Document> read(Cluster cluster, String alias, List<String> ids) {
        List<String> usable = ids.stream().filter(Bulk::isUsableId).toList();
        Map<String, Document> found = HashMap.newHashMap(usable.size());
        for (int from = 0; from < usable.size(); from += IDS_PER_REQUEST) {
            List<String> some = usable.subList(from, Math.min(usable.size(), from + IDS_PER_REQUEST));
            // No filter_path: with one, OpenSearch parses each source and writes it anew, numbers included.
            Reply reply = cluster.send(
                    Call.of("POST", Call.path(alias, "/_mget"), Reply.JSON.writeValueAsString(Map.of("ids", some))));
            int answered = reply.stream(parser -> readAll(parser, reply.body(), found));
            if (answered != some.size()) {
                throw Reply.unreadable();
            }
        }
        return found;
    }

    private static int readAll(JsonParser parser, byte[] body, Map<String, Document> found) {
        int answered = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (name.equals("docs")) {
                for (; parser.nextToken() == JsonToken.START_OBJECT; answered++) {
                    readOne(parser, body, found);
                }
            } else {
                parser.skipChildren();
            }
        }
        return answered;
    }

    private static void readOne(JsonParser parser, byte[] body, Map<String, Document> found) {
        String id = "";
        long version = 0;
        boolean exists = false;
        String source = null;
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            switch (name) {
                case "_id" -> id = parser.getString();
                case "_version" -> version = parser.getLongValue();
                case "found" -> exists = parser.getBooleanValue();
                case "_source" -> source = rawObject(parser, body);
                case "error" -> throw new Fault(503, parser.<JsonNode>readValueAsTree()).exception();
                default -> parser.skipChildren();
            }
        }
        if (exists) {
            if (source == null) {
                throw Fault.incomplete("the index keeps no _source");
            }
            found.put(id, new Document(id, version, source.equals(Tombstones.SOURCE) ? null : source));
        }
    }

    private static String rawObject(JsonParser parser, byte[] body) {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        int end = (int) parser.currentLocation().getByteOffset();
        return new String(body, start, end - start, StandardCharsets.UTF_8);
    }
}
