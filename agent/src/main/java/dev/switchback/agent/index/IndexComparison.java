package dev.switchback.agent.index;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Compares a layout's documents with their records at first sight, and passes on those that may differ. */
record IndexComparison(Index index, IndexLayout layout, IndexSuspects suspects) {

    /** The documents of those records that the layout does not hold at these versions. */
    static List<Feed.Entry> atOtherVersions(Index index, IndexLayout layout, int shard, List<Feed.Stamp> stamps) {
        List<String> ids =
                stamps.stream().map(stamp -> Documents.idOf(stamp.key())).toList();
        Map<String, Long> held = index.store().versions(layout, ids);
        List<List<String>> others = IntStream.range(0, ids.size())
                .filter(i -> !Objects.equals(
                        held.get(ids.get(i)),
                        Documents.pack(layout, stamps.get(i).version())))
                .mapToObj(i -> stamps.get(i).key())
                .toList();
        return others.isEmpty() ? List.of() : index.feed(shard).documents(layout.id(), others);
    }

    void compare(List<Document> documents) {
        Map<String, Document> unclaimed = HashMap.newHashMap(documents.size());
        Map<Integer, List<List<String>>> byShard = new TreeMap<>();
        for (Document document : documents) {
            unclaimed.put(document.id(), document);
            Documents.keyOf(document.id(), index.slicing().keyColumns().size())
                    .ifPresent(key -> ownerOf(key)
                            .ifPresent(owner -> byShard.computeIfAbsent(owner, _ -> new ArrayList<>())
                                    .add(key)));
        }
        byShard.forEach((owner, keys) -> {
            List<Feed.Entry> others = new ArrayList<>();
            for (Feed.Entry entry : documentsOf(index.feed(owner), keys)) {
                Document held = unclaimed.remove(Documents.idOf(entry.key()));
                if (held != null && !Objects.equals(held.source(), entry.source())) {
                    others.add(entry);
                }
            }
            if (!others.isEmpty()) {
                suspects.examine(owner, others);
            }
        });
        // What is left is no key, or is not spelled as its shard spells it.
        suspects.strangers(List.copyOf(unclaimed.keySet()));
    }

    /** Leaves out those that the shard cannot read as keys. */
    private List<Feed.Entry> documentsOf(Feed owner, List<List<String>> keys) {
        try {
            return owner.documents(layout.id(), keys);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            Map<Integer, Boolean> isKey = owner.absent(keys);
            return owner.documents(
                    layout.id(),
                    IntStream.range(0, keys.size())
                            .filter(i -> isKey.getOrDefault(i, true))
                            .mapToObj(keys::get)
                            .toList());
        }
    }

    /** Absent for an id that can be no record's. */
    Optional<Integer> ownerOf(Document document) {
        return Documents.keyOf(document.id(), index.slicing().keyColumns().size())
                .flatMap(this::ownerOf);
    }

    private Optional<Integer> ownerOf(List<String> key) {
        try {
            return Optional.of(index.slicing().sliceOf(key).shard());
        } catch (ProblemException noKey) {
            return Optional.empty();
        }
    }
}
