package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads documents by id, refreshed or not. */
final class MultiGet {
    private static final int IDS_PER_REQUEST = 2000;

    private MultiGet() {}

    static Map<String, Document> read(Cluster cluster, String alias, List<String> ids) {
        return get(cluster, Call.path(alias, "/_mget"), ids, Hit::document);
    }

    /** A source costs the decompression of its whole block. */
    static Map<String, Long> versions(Cluster cluster, String alias, List<String> ids) {
        return get(cluster, Call.path(alias, "/_mget?_source=false"), ids, Hit::version);
    }

    private static <T> Map<String, T> get(Cluster cluster, String path, List<String> ids, Function<Hit, T> part) {
        List<String> usable = ids.stream().filter(Bulk::isUsableId).toList();
        Map<String, T> found = HashMap.newHashMap(usable.size());
        for (int from = 0; from < usable.size(); from += IDS_PER_REQUEST) {
            List<String> some = usable.subList(from, Math.min(usable.size(), from + IDS_PER_REQUEST));
            Reply reply = cluster.send(Call.of("POST", path, Reply.JSON.writeValueAsString(Map.of("ids", some))));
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
