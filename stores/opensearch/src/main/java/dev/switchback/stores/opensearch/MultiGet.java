package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore.Document;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Reads documents by id, refreshed or not. */
final class MultiGet {
    private static final int IDS_PER_REQUEST = 2000;
    private static final int FIRST_SOURCES = 16;
    private static final int WANTED_REPLY_BYTES = 2 << 20;
    private static final int MOST_REPLY_BYTES = 8 << 20;
    private static final String MGET = "/_mget?preference=" + Primaries.PREFERENCE;

    private MultiGet() {}

    /** What it gives decides that a document differs, so the copies that answered must have been the primaries. */
    static <T> Map<String, T> read(Primaries primaries, List<String> ids, Function<Document, T> part) {
        return primaries.read((node, alias) -> {
            Map<String, T> found = read(node, alias, ids, part);
            primaries.requireUnchanged(alias);
            return found;
        });
    }

    static <T> Map<String, T> read(Node node, String target, List<String> ids, Function<Document, T> part) {
        Map<String, T> found = new HashMap<>();
        forEach(node, target, ids, document -> found.put(document.id(), part.apply(document)));
        return found;
    }

    /** Each request is sized by the last one's reply. A reply that is too large all the same is dropped, unless it is of one document. */
    static void forEach(Node node, String target, List<String> ids, Consumer<Document> reader) {
        List<String> usable = ids.stream().filter(Bulk::isUsableId).toList();
        int count = FIRST_SOURCES;
        for (int from = 0; from < usable.size(); ) {
            List<String> some = usable.subList(from, Math.min(usable.size(), from + count));
            BoundedBody body = new BoundedBody(some.size() == 1 ? Integer.MAX_VALUE : MOST_REPLY_BYTES);
            Reply reply = node.send(call(target, MGET, some).readBy(body));
            if (!body.wasDropped()) {
                found(reply, some).forEach(hit -> reader.accept(hit.document()));
                from += some.size();
            }
            count = Math.clamp((long) some.size() * WANTED_REPLY_BYTES / (body.bytes() + 1), 1, IDS_PER_REQUEST);
        }
    }

    /** A source costs the decompression of its whole block. */
    static Map<String, Long> versions(Primaries primaries, List<String> ids) {
        List<String> usable = ids.stream().filter(Bulk::isUsableId).toList();
        return primaries.read((node, alias) -> {
            Map<String, Long> versions = HashMap.newHashMap(usable.size());
            usable.stream()
                    .gather(Gatherers.windowFixed(IDS_PER_REQUEST))
                    .forEach(some -> found(node.send(call(alias, MGET + "&_source=false", some)), some)
                            .forEach(hit -> versions.put(hit.id(), hit.version())));
            return versions;
        });
    }

    private static Call call(String target, String rest, List<String> ids) {
        return Call.of("POST", Call.path(target, rest), Reply.JSON.writeValueAsString(Map.of("ids", ids)));
    }

    private static List<Hit> found(Reply reply, List<String> ids) {
        List<Hit> hits = reply.stream(parser -> {
            Reply.fieldsBefore("docs", parser);
            return Hit.readAll(parser, reply.body());
        });
        if (hits.size() != ids.size()) {
            throw Reply.unreadable();
        }
        return hits.stream().filter(Hit::found).toList();
    }
}
