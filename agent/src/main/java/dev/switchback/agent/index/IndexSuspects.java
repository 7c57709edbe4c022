package dev.switchback.agent.index;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes a closer look at documents that did not match at first sight, and notes or mends those that really differ. */
final class IndexSuspects {

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ServedIndex index;
    private final Feed feed;
    private final IndexLayout layout;
    private final boolean repair;

    /** {@code feed} is that of the shard which notes the differences, whoever owns the records. */
    IndexSuspects(ServedIndex index, Feed feed, IndexLayout layout, boolean repair) {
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
        List<Feed.Entry> suspects = List.copyOf(mismatches(entries).keySet());
        if (suspects.isEmpty()) {
            return;
        }
        if (repair) {
            index.courier(owner, layout).send(suspects);
            feed.checkpoints(layout.id()).noteRepair();
            Set<Feed.Entry> unmended = mismatches(suspects).keySet();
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
        Map<Feed.Entry, String> found = mismatches(suspects);
        Set<List<String>> misfits = index.feed(owner).misfits(layout.id(), keys);
        Map<List<String>, Version> now = new HashMap<>();
        index.feed(owner)
                .forEachBatch(
                        layout.id(), keys, batch -> batch.forEach(entry -> now.put(entry.key(), entry.version())));
        found.keySet()
                .removeIf(entry -> !entry.version().equals(now.get(entry.key())) || misfits.contains(entry.key()));
        return found.entrySet().stream()
                .collect(Collectors.toMap(each -> Documents.idOf(each.getKey().key()), Map.Entry::getValue));
    }

    private Map<Feed.Entry, String> mismatches(List<Feed.Entry> entries) {
        return mismatches(entries, (ids, part) -> index.store().read(layout, ids, part));
    }

    /** The index keeps the bytes that it was given, so the texts are compared. None of the index's is held on to. */
    static Map<Feed.Entry, String> mismatches(
            List<Feed.Entry> entries,
            BiFunction<List<String>, Function<SearchStore.Document, Optional<String>>, Map<String, Optional<String>>>
                    reading) {
        Map<String, Feed.Entry> byId = new LinkedHashMap<>();
        entries.forEach(entry -> byId.put(Documents.idOf(entry.key()), entry));
        Map<String, Optional<String>> held = reading.apply(
                List.copyOf(byId.keySet()),
                document -> difference(Objects.requireNonNull(byId.get(document.id())), document.source()));
        Map<Feed.Entry, String> kinds = new LinkedHashMap<>();
        byId.forEach((id, entry) ->
                held.getOrDefault(id, difference(entry, null)).ifPresent(kind -> kinds.put(entry, kind)));
        return kinds;
    }

    private static Optional<String> difference(Feed.Entry entry, @Nullable String held) {
        return Objects.equals(held, entry.source())
                ? Optional.empty()
                : Optional.of(held == null ? "missing" : entry.source() == null ? "extra" : "changed");
    }
}
