package dev.switchback.agent.index;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes a closer look at documents that did not match at first sight, and notes or mends those that really differ. */
final class IndexSuspects {

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Index index;
    private final Feed feed;
    private final IndexLayout layout;
    private final boolean repair;

    /** {@code feed} is that of the shard which notes the differences, whoever owns the records. */
    IndexSuspects(Index index, Feed feed, IndexLayout layout, boolean repair) {
        this.index = index;
        this.feed = feed;
        this.layout = layout;
        this.repair = repair;
    }

    /** For ids that can be no record's. */
    void strangers(List<String> ids) {
        if (ids.isEmpty()) {
            return;
        }
        if (repair) {
            index.store().delete(layout, ids);
            feed.checkpoints(layout.id()).noteRepair();
        } else {
            feed.verification(layout.id())
                    .noteDifferences(ids.stream().distinct().collect(Collectors.toMap(id -> id, _ -> "extra")));
        }
    }

    void examine(int owner, List<Feed.Entry> entries) {
        List<Feed.Entry> suspects =
                List.copyOf(mismatches(entries, read(entries)).keySet());
        if (suspects.isEmpty()) {
            return;
        }
        if (repair) {
            index.courier(owner, layout).send(suspects);
            feed.checkpoints(layout.id()).noteRepair();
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
            feed.verification(layout.id()).noteDifferences(differences);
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
