package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads documents by id, refreshed or not. */
final class MultiGet {
    private static final int IDS_PER_REQUEST = 2000;
    private static final String MGET = "/_mget?preference=" + Primaries.PREFERENCE;

    private MultiGet() {}

    /** What it gives decides that a document differs, so the copies that answered must have been the primaries. */
    static Map<String, Document> read(Primaries primaries, List<String> ids) {
        return primaries.read((node, alias) -> {
            Map<String, Document> found = get(node, Call.path(alias, MGET), ids, Hit::document);
            primaries.requireUnchanged(alias);
            return found;
        });
    }

    /** A source costs the decompression of its whole block. */
    static Map<String, Long> versions(Primaries primaries, List<String> ids) {
        return primaries.read((node, alias) -> get(node, Call.path(alias, MGET + "&_source=false"), ids, Hit::version));
    }

    private static <T> Map<String, T> get(Node node, String path, List<String> ids, Function<Hit, T> part) {
        List<String> usable = ids.stream().filter(Bulk::isUsableId).toList();
        Map<String, T> found = HashMap.newHashMap(usable.size());
        for (int from = 0; from < usable.size(); from += IDS_PER_REQUEST) {
            List<String> some = usable.subList(from, Math.min(usable.size(), from + IDS_PER_REQUEST));
            Reply reply = node.send(Call.of("POST", path, Reply.JSON.writeValueAsString(Map.of("ids", some))));
            List<Hit> hits = reply.stream(parser -> {
                Reply.fieldsBefore("docs", parser);
                return Hit.readAll(parser, reply.body());
            });
            if (hits.size() != some.size()) {
                throw Reply.unreadable();
            }
            hits.stream().filter(Hit::found).forEach(hit -> found.put(hit.id(), part.apply(hit)));
        }
        return found;
    }
}
