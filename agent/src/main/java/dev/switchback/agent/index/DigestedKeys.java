package dev.switchback.agent.index;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the records of documents whose ids are digests. Only a walk over all keys can, so what one meets is kept. */
final class DigestedKeys {
    private static final int MOST_KEPT = 5_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ServedIndex index;
    private final IndexLayout layout;
    private final Map<String, List<String>> kept = new HashMap<>();

    /** An id is in neither if its document is a tombstone, or is being written. */
    record Found(Map<String, List<String>> keys, Set<String> strangers) {}

    DigestedKeys(ServedIndex index, IndexLayout layout) {
        this.index = index;
        this.layout = layout;
    }

    synchronized Found find(List<String> ids) {
        Map<String, List<String>> keys = new HashMap<>();
        ids.forEach(id -> Optional.ofNullable(kept.get(id)).ifPresent(key -> keys.put(id, key)));
        List<String> unknown = ids.stream().filter(id -> !keys.containsKey(id)).toList();
        Map<String, OptionalLong> shown = unknown.isEmpty() ? new HashMap<>() : shownVersions(unknown);
        if (!shown.isEmpty()) {
            shards().forEach(shard -> walk(shard, shown.keySet(), keys));
            shown.keySet().removeAll(keys.keySet());
            // A record that was deleted before the walk has its tombstone after this.
            index.drain(layout, shards(), PATIENCE);
            shown.entrySet().retainAll(shownVersions(unknown).entrySet());
        }
        return new Found(keys, shown.keySet());
    }

    private Map<String, OptionalLong> shownVersions(List<String> ids) {
        Map<String, OptionalLong> versions = new HashMap<>(index.store()
                .read(
                        layout,
                        ids,
                        held -> held.source() == null ? OptionalLong.empty() : OptionalLong.of(held.version())));
        versions.values().removeIf(OptionalLong::isEmpty);
        return versions;
    }

    private void walk(int shard, Set<String> wanted, Map<String, List<String>> found) {
        for (List<Feed.Stamp> page = after(shard, null);
                !page.isEmpty();
                page = after(shard, page.getLast().key())) {
            for (Feed.Stamp stamp : page) {
                String id = Documents.idOf(stamp.key());
                if (wanted.contains(id)) {
                    found.put(id, stamp.key());
                } else if (Documents.isDigest(id) && kept.size() < MOST_KEPT) {
                    kept.put(id, stamp.key());
                }
            }
        }
    }

    private List<Feed.Stamp> after(int shard, @Nullable List<String> key) {
        return index.feed(shard)
                .verification(layout.id())
                .versions(new Ranges.Range(0, key, null, 0, 0, Epoch.NONE), Feed.KEYS_AT_ONCE, false);
    }

    private IntStream shards() {
        return IntStream.range(0, index.slicing().shards());
    }
}
