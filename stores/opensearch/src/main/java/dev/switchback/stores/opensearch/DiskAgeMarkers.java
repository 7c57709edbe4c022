package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Disk;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Tells how old the disks are that an index's shards have come back with.
 *
 * <p>A witness is the version of one tombstone in each shard. Odd and even ones have their own tombstones, so the next
 * witness, if it lands on an old disk, cannot pass for the last.
 */
final class DiskAgeMarkers {
    /** PostgreSQL's text cannot hold this character, so no record has such a key. */
    private static final String PREFIX = "\0switchback-witness-";

    /** The id under which documents are tried. Like a witness it is no record's, and scans pass over it. */
    static final String TRIAL = PREFIX + "trial";

    /** Each step is drawn at random, so that a late write of an abandoned witness is not the one that was kept. */
    private static final long LONGEST_STEP = 1 << 20;

    private final Cluster cluster;
    private final Map<String, Integer> shardCounts = new ConcurrentHashMap<>();
    private final Map<String, List<String>> ids = new ConcurrentHashMap<>();

    DiskAgeMarkers(Cluster cluster) {
        this.cluster = cluster;
    }

    static boolean isWitness(String id) {
        return id.startsWith(PREFIX);
    }

    long write(IndexLayout layout, long door, long last) {
        String alias = IndexAdmin.ownAlias(layout);
        long parity = (last + 1) % 2;
        for (long floor = last; ; ) {
            long witness = (floor / 2 + ThreadLocalRandom.current().nextLong(1, LONGEST_STEP)) * 2 + parity;
            List<Document> documents = ids(alias, parity).stream()
                    .map(id -> new Document(id, witness, null))
                    .toList();
            Map<Integer, Refusal> refusals =
                    new Bulk(cluster, OpenSearchWriteAliases.alias(layout, door), documents).write();
            if (refusals.isEmpty()) {
                return witness;
            }
            for (Refusal refusal : refusals.values()) {
                floor = Math.max(floor, ((Refusal.Conflict) refusal).held());
            }
        }
    }

    Disk judge(IndexLayout layout, Primaries primaries, long witness) {
        String alias = IndexAdmin.ownAlias(layout);
        List<String> wanted = ids(alias, witness % 2);
        Map<String, Long> held = MultiGet.versions(primaries, wanted);
        if (wanted.stream().anyMatch(id -> held.getOrDefault(id, 0L) < witness)) {
            return Disk.OLD;
        }
        return held.values().stream().allMatch(version -> version == witness) ? Disk.WITNESSED : Disk.UNKNOWN;
    }

    List<String> ids(IndexLayout layout) {
        return IntStream.of(0, 1)
                .boxed()
                .flatMap(parity -> ids(IndexAdmin.ownAlias(layout), parity).stream())
                .toList();
    }

    List<String> oneIdInEachShard(IndexLayout layout) {
        return ids(IndexAdmin.ownAlias(layout), 0);
    }

    /** For each shard, the first of our ids that the cluster puts there. */
    private List<String> ids(String alias, long parity) {
        String name = alias + " " + parity;
        List<String> known = ids.get(name);
        if (known != null) {
            return known;
        }
        int count = shardCount(alias);
        Map<Integer, String> byShard = new HashMap<>();
        for (long number = parity; byShard.size() < count; number += 2) {
            String id = PREFIX + number;
            JsonNode found = shards(alias, "?routing=" + Call.text(id));
            byShard.putIfAbsent(found.at("/0/0/shard").asInt(), id);
        }
        List<String> chosen = IntStream.range(0, count).mapToObj(byShard::get).toList();
        ids.put(name, chosen);
        return chosen;
    }

    private int shardCount(String alias) {
        Integer count = shardCounts.get(alias);
        if (count == null) {
            count = shards(alias, "").size();
            shardCounts.put(alias, count);
        }
        return count;
    }

    private JsonNode shards(String alias, String parameters) {
        JsonNode shards = cluster.send(Call.get(Call.path(alias, "/_search_shards" + parameters)))
                .json()
                .path("shards");
        if (shards.isEmpty() || shards.valueStream().anyMatch(JsonNode::isEmpty)) {
            throw ErrorReply.incomplete("not every shard of " + alias + " is running");
        }
        return shards;
    }
}
