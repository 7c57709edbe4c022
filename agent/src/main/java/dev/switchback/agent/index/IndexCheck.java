package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Listed;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a round of verification. It compares the bytes of each document in one slice of the index with
 * its record, on whichever shard, and sees that the index has each of its own shard's records, at its version.
 *
 * <p>If the last round found nothing, and neither side can have changed unseen, both halves take only what has been
 * written since.
 */
final class IndexCheck implements AutoCloseable {

    private final ServedIndex index;
    private final int shard;
    private final IndexLayout layout;
    private final IndexSuspects suspects;
    private final IntUnaryOperator records;
    private final SearchStore.Scan scan;
    private final IndexComparison comparison;
    private final Deque<Listed> unread = new ArrayDeque<>();

    private IndexCheck(ServedIndex index, int shard, IndexOrders.Attached orders, @Nullable Mark since) {
        Feed feed = index.feed(shard);
        this.index = index;
        this.shard = shard;
        this.layout = orders.layout();
        this.suspects = new IndexSuspects(index, feed, layout, orders.repair());
        this.records = IndexPass.of(
                feed,
                layout.id(),
                Ranges.Pass.VERIFY,
                (range, size) -> {
                    List<Feed.Stamp> stamps = feed.verification(layout.id()).versions(range, size, since != null);
                    return new IndexPass.Read<>(stamps, stamps.size() >= size);
                },
                Feed.Stamp::key,
                this::findInIndex);
        this.scan = index.store()
                .scanWithDigests(layout, shard, index.slicing().shards(), since, this::hasOnlySmallDocuments);
        this.comparison = new IndexComparison(index, layout, scan, suspects);
    }

    /** Absent until every shard has begun the round: the scan must see all their copies. */
    static Optional<IndexCheck> begin(ServedIndex index, int shard, IndexOrders.Attached orders)
            throws InterruptedException {
        IndexLayout layout = orders.layout();
        String basis = index.basis(orders).read().orElse(null);
        if (basis == null) {
            return Optional.empty();
        }
        Mark ofIndex = index.store().mark(layout);
        byte[] both = (basis + ofIndex.history()).getBytes(StandardCharsets.UTF_8);
        Mark now = new Mark(UUID.nameUUIDFromBytes(both).toString(), ofIndex.sequences());
        Mark since = index.feed(shard)
                .verification(layout.id())
                .exchangeMark(orders.verifyRound(), now)
                .filter(last -> !orders.repair() && last.history().equals(now.history()))
                .orElse(null);
        return Optional.of(new IndexCheck(index, shard, orders, since));
    }

    /** A chunk of each half, so that the shard's count of records tells how far both have come. */
    int run(int size) {
        int compared = compareChunk(size);
        int found = records.applyAsInt(size);
        return compared == 0 ? found : Math.max(compared, found);
    }

    /** For when no chunk is running. The shard itself knows whether its records have all been passed. */
    synchronized boolean scanned() {
        return scan.ended() && unread.isEmpty();
    }

    @Override
    public void close() {
        scan.close();
    }

    private boolean hasOnlySmallDocuments() {
        return layout.design().adopted() == null
                && IntStream.range(0, index.slicing().shards())
                        .allMatch(each ->
                                index.feed(each).verification(layout.id()).hasOnlySmallDocuments());
    }

    private List<Listed> nextPage() {
        try {
            return scan.next();
        } catch (StoreException e) {
            // Someone else has written large documents. The scan begins again, and reads none in its pages.
            if (e.code().equals(StoreException.TOO_LARGE)) {
                index.feed(shard).verification(layout.id()).noteLargeDocument();
            }
            throw e;
        }
    }

    private void findInIndex(List<Feed.Stamp> stamps) {
        IndexComparison.atOtherVersions(index, layout, shard, stamps, others -> suspects.examine(shard, others));
    }

    private int compareChunk(int size) {
        List<Listed> documents = take(size);
        try {
            comparison.compare(documents);
            return documents.size();
        } catch (RuntimeException failure) {
            // A chunk that gave way to a lock is run again.
            keep(documents);
            throw failure;
        }
    }

    private List<Listed> take(int size) {
        while (true) {
            boolean more = !holds(size) && keep(nextPage());
            if (!more) {
                return takeHeld(size);
            }
        }
    }

    private synchronized boolean holds(int size) {
        return unread.size() >= size;
    }

    private synchronized boolean keep(List<Listed> documents) {
        return unread.addAll(documents);
    }

    private synchronized List<Listed> takeHeld(int size) {
        return IntStream.range(0, Math.min(size, unread.size()))
                .mapToObj(_ -> unread.removeFirst())
                .toList();
    }
}
