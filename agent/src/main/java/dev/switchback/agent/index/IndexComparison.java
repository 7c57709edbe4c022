package dev.switchback.agent.index;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Listed;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Compares a layout's documents with their records at first sight, and passes on those that may differ. */
record IndexComparison(
        ServedIndex index, IndexLayout layout, SearchStore.Scan scan, IndexSuspects suspects, DigestedKeys digests) {

    IndexComparison(ServedIndex index, IndexLayout layout, SearchStore.Scan scan, IndexSuspects suspects) {
        this(index, layout, scan, suspects, new DigestedKeys(index, layout));
    }

    /** Gives {@code work} the documents of those records that the layout does not hold at these versions, a batch at a time. */
    static void atOtherVersions(
            ServedIndex index,
            IndexLayout layout,
            int shard,
            List<Feed.Stamp> stamps,
            Consumer<List<Feed.Entry>> work) {
        List<String> ids =
                stamps.stream().map(stamp -> Documents.idOf(stamp.key())).toList();
        Map<String, Long> held = index.store().versions(layout, ids);
        List<List<String>> others = IntStream.range(0, ids.size())
                .filter(i -> !Objects.equals(
                        held.get(ids.get(i)),
                        Documents.pack(layout, stamps.get(i).version())))
                .mapToObj(i -> stamps.get(i).key())
                .toList();
        index.feed(shard).forEachBatch(layout.id(), others, work);
    }

    /** The records are read first, since their size is the only guide to how many documents may be asked for at once. */
    void compare(List<Listed> documents) {
        Set<String> unclaimed = HashSet.newHashSet(documents.size());
        Map<Integer, List<List<String>>> byShard = new TreeMap<>();
        DigestedKeys.Found digested = digests.find(
                documents.stream().map(Listed::id).filter(Documents::isDigest).toList());
        unclaimed.addAll(digested.keys().keySet());
        unclaimed.addAll(digested.strangers());
        Map<String, UUID> held = HashMap.newHashMap(documents.size());
        for (Listed document : documents) {
            held.compute(document.id(), (_, _) -> document.digest());
            if (!Documents.isDigest(document.id())) {
                unclaimed.add(document.id());
            }
            Documents.keyOf(document.id(), index.slicing().keyColumns().size())
                    .or(() -> Optional.ofNullable(digested.keys().get(document.id())))
                    .ifPresent(key -> ownerOf(key)
                            .ifPresent(owner -> byShard.computeIfAbsent(owner, _ -> new ArrayList<>())
                                    .add(key)));
        }
        byShard.forEach((owner, keys) -> forEachBatch(index.feed(owner), keys, batch -> {
            List<Feed.Entry> listed = batch.stream()
                    .filter(entry -> unclaimed.contains(Documents.idOf(entry.key())))
                    .toList();
            List<Feed.Entry> unmatched = held.isEmpty()
                    ? listed
                    : listed.stream()
                            .filter(entry ->
                                    !Listed.digestOf(entry.source()).equals(held.get(Documents.idOf(entry.key()))))
                            .toList();
            List<Feed.Entry> others =
                    List.copyOf(IndexSuspects.mismatches(unmatched, scan::read).keySet());
            if (!others.isEmpty()) {
                suspects.examine(owner, others);
            }
            listed.forEach(entry -> unclaimed.remove(Documents.idOf(entry.key())));
        }));
        // What is left is no key, or is not spelled as its shard spells it.
        suspects.strangers(List.copyOf(unclaimed));
    }

    /** Leaves out those that the shard cannot read as keys. Some batches may then come twice. */
    private void forEachBatch(Feed owner, List<List<String>> keys, Consumer<List<Feed.Entry>> work) {
        try {
            owner.forEachBatch(layout.id(), keys, work);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            Map<Integer, Boolean> isKey = owner.absent(keys);
            owner.forEachBatch(
                    layout.id(),
                    IntStream.range(0, keys.size())
                            .filter(i -> isKey.getOrDefault(i, true))
                            .mapToObj(keys::get)
                            .toList(),
                    work);
        }
    }

    /** Absent for an id that can be no record's. */
    Optional<Integer> ownerOf(Listed document) {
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
