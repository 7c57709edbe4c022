package dev.switchback.agent;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes one shard's part of one layout from empty to verified. */
final class IndexFill {

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Index index;
    private final int shard;
    private final IndexLayout layout;
    private final boolean repair;
    private final Feed feed;
    private final RangeClaims copying;
    private final RangeClaims verifying;

    IndexFill(Index index, int shard, IndexOrders.Attached orders) {
        this.index = index;
        this.shard = shard;
        this.layout = orders.layout();
        this.repair = orders.repair();
        this.feed = index.feed(shard);
        this.copying = new RangeClaims(() -> feed.unfinished(layout.id(), Ranges.Pass.COPY));
        this.verifying = new RangeClaims(() -> feed.unfinished(layout.id(), Ranges.Pass.VERIFY));
    }

    /** It needs no guard of its own: a later write, a delete too, leaves a higher version in the index. */
    int copy(int size) {
        return copying.run(range -> chunk(Ranges.Pass.COPY, range, size, index.courier(shard, layout)::send));
    }

    int verify(int size) {
        return verifying.run(
                range -> chunk(Ranges.Pass.VERIFY, range, range.chunkSize(size), entries -> examine(shard, entries)));
    }

    /**
     * The other direction: documents that have no record. Each shard's agent takes a slice of the index, which holds
     * every shard's keys. Returns whether it came to the end.
     */
    boolean scanForExtras(BooleanSupplier wanted) {
        try (SearchStore.Scan scan =
                index.store().scan(layout, shard, index.slicing().shards())) {
            for (List<String> ids = scan.next(); !ids.isEmpty(); ids = scan.next()) {
                if (!wanted.getAsBoolean()) {
                    return false;
                }
                findExtras(ids);
            }
            return true;
        }
    }

    private RangeClaims.Step chunk(Ranges.Pass pass, Ranges.Range range, int size, Consumer<List<Feed.Entry>> work) {
        List<Feed.Entry> entries = feed.documents(layout.id(), range, size);
        if (!entries.isEmpty()) {
            work.accept(entries);
        }
        List<String> ends =
                entries.size() < size ? range.upto() : entries.getLast().key();
        return feed.advance(layout.id(), pass, range, ends, entries.size())
                ? new RangeClaims.Step(entries.size(), range.after(ends, entries.size()))
                : RangeClaims.Step.OVERTAKEN;
    }

    private void findExtras(List<String> ids) {
        List<String> strangers = new ArrayList<>();
        Map<Integer, List<List<String>>> byShard = new TreeMap<>();
        for (String id : ids) {
            try {
                Documents.keyOf(id, index.slicing().keyColumns().size())
                        .ifPresentOrElse(
                                key -> byShard.computeIfAbsent(
                                                index.slicing().sliceOf(key).shard(), _ -> new ArrayList<>())
                                        .add(key),
                                () -> strangers.add(id));
            } catch (ProblemException noKey) {
                strangers.add(id);
            }
        }
        byShard.forEach((owner, keys) -> {
            List<List<String>> gone = new ArrayList<>();
            index.feed(owner).absent(keys).forEach((place, isKey) -> {
                if (isKey) {
                    gone.add(keys.get(place));
                } else {
                    strangers.add(Documents.idOf(keys.get(place)));
                }
            });
            if (!gone.isEmpty()) {
                examine(owner, index.feed(owner).documents(layout.id(), gone));
            }
        });
        if (strangers.isEmpty()) {
            return;
        }
        if (repair) {
            index.store().delete(layout, strangers);
        } else {
            feed.noteDifferences(
                    layout.id(), strangers.stream().distinct().collect(Collectors.toMap(id -> id, _ -> "extra")));
        }
    }

    private void examine(int owner, List<Feed.Entry> entries) {
        List<Feed.Entry> suspects =
                List.copyOf(mismatches(entries, read(entries)).keySet());
        if (suspects.isEmpty()) {
            return;
        }
        if (repair) {
            index.courier(owner, layout).send(suspects);
            Set<Feed.Entry> unmended = mismatches(suspects, read(suspects)).keySet();
            index.feed(owner)
                    .noteMisfits(
                            layout.id(),
                            suspects.stream()
                                    .filter(entry -> !unmended.contains(entry))
                                    .toList());
        }
        Map<String, String> differences = confirm(owner, suspects);
        if (!differences.isEmpty()) {
            feed.noteDifferences(layout.id(), differences);
        }
    }

    /**
     * A mismatch is a difference only if the record had one version from before a drain until after the index was read.
     * One that was written meanwhile is being sent whole.
     */
    private Map<String, String> confirm(int owner, List<Feed.Entry> suspects) {
        List<List<String>> keys = suspects.stream().map(Feed.Entry::key).toList();
        index.drain(layout, IntStream.of(owner), PATIENCE);
        Map<String, SearchStore.Document> held = read(suspects);
        Set<List<String>> misfits = index.feed(owner).misfits(layout.id(), keys);
        Map<List<String>, Version> now = index.feed(owner).documents(layout.id(), keys).stream()
                .collect(Collectors.toMap(Feed.Entry::key, Feed.Entry::version));
        List<Feed.Entry> unchanged = suspects.stream()
                .filter(entry -> entry.version().equals(now.get(entry.key())) && !misfits.contains(entry.key()))
                .toList();
        return mismatches(unchanged, held).entrySet().stream()
                .collect(Collectors.toMap(each -> Documents.idOf(each.getKey().key()), Map.Entry::getValue));
    }

    private Map<String, SearchStore.Document> read(List<Feed.Entry> entries) {
        return index.store()
                .read(
                        layout,
                        entries.stream()
                                .map(entry -> Documents.idOf(entry.key()))
                                .toList());
    }

    /** The index keeps the bytes that it was given, so the texts are compared. */
    private static Map<Feed.Entry, String> mismatches(
            List<Feed.Entry> entries, Map<String, SearchStore.Document> held) {
        Map<Feed.Entry, String> kinds = new LinkedHashMap<>();
        for (Feed.Entry entry : entries) {
            SearchStore.Document document = held.get(Documents.idOf(entry.key()));
            String source = document == null ? null : document.source();
            if (!Objects.equals(source, entry.source())) {
                kinds.put(entry, source == null ? "missing" : entry.source() == null ? "extra" : "changed");
            }
        }
        return kinds;
    }
}
