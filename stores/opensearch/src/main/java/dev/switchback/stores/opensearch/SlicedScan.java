package dev.switchback.stores.opensearch;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Listed;
import dev.switchback.stores.api.SearchStore.Mark;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * One slice of an index. Each of its shards is read in stretches of sequence numbers, side by side, since one scroll
 * keeps only one processor busy. A stretch lies together on disk. OpenSearch's own slices do not, and each of their
 * pages walks all of the shard's ids. So a slice has whole shards, and is empty if there are too few to go round.
 */
final class SlicedScan implements SearchStore.Scan {
    private static final int PAGES_PER_STRETCH = 10;
    private static final int SOURCES_PER_PAGE = 1000;

    /** Over all slices. A node allows 500 by default. */
    private static final int MOST_OPEN_SCROLLS = 128;

    private final Deque<Scroll> unopened = new ConcurrentLinkedDeque<>();
    private final Deque<Scroll> resting = new ConcurrentLinkedDeque<>();
    private final AtomicInteger unfinished;
    private final Semaphore readers;
    private final Primaries primaries;
    private final String alias;

    SlicedScan(
            Cluster cluster,
            Primaries primaries,
            IndexLayout layout,
            int slice,
            int slices,
            @Nullable Mark since,
            BooleanSupplier areSmall) {
        this.primaries = primaries;
        String index = layout.concreteIndex();
        IndexShards before = IndexShards.of(cluster, index);
        int parts = layout.design().scansWholeShards() ? Math.min(slices, before.count()) : slices;
        // Refreshes of one index run in turn, so those of dozens of empty slices would time out, and hold up searches.
        this.alias = slice < parts ? primaries.refresh() : primaries.read((_, current) -> current);
        // Beside its index, the alias must exist, but its filter does not apply.
        String target = alias + "," + index;
        IndexShards shards = slice < parts ? IndexShards.of(cluster, index) : before;
        // After the extents are known, so that it speaks for every document within them.
        boolean sources = slice < parts && areSmall.getAsBoolean();
        int pageSize = sources ? Math.min(SOURCES_PER_PAGE, shards.pageSize()) : shards.pageSize();
        for (int shard = slice % shards.count(); slice < parts && shard < shards.count(); shard += parts) {
            ObjectNode search =
                    Reply.JSON.createObjectNode().put("size", pageSize).put("_source", sources);
            int sharers = Math.max(1, Math.ceilDiv(parts - shard, shards.count()));
            if (sharers > 1) {
                search.putObject("slice").put("id", slice / shards.count()).put("max", sharers);
            }
            long after = since != null && shard < since.sequences().size()
                    ? since.sequences().get(shard)
                    : -1;
            long perStretch = (long) PAGES_PER_STRETCH * pageSize * sharers;
            for (ObjectNode stretch : stretches(search, after, shards.extent(shard), perStretch)) {
                unopened.add(new Scroll(
                        cluster,
                        target,
                        "&preference=" + Call.text("_shards:" + shard + "|" + Primaries.PREFERENCE),
                        stretch));
            }
        }
        unfinished = new AtomicInteger(unopened.size());
        readers = new Semaphore(Math.max(1, MOST_OPEN_SCROLLS / parts));
    }

    /** The last has no end, so they cover the shard whatever its extent really is. It has no sources. */
    private static List<ObjectNode> stretches(
            ObjectNode search, long after, IndexShards.Extent extent, long documentsEach) {
        long span = Math.max(0, extent.lastSequence() - after);
        long count = Math.ceilDiv(Math.min(span, extent.documents()), documentsEach);
        List<ObjectNode> stretches = new ArrayList<>();
        long from = after;
        for (long i = 0; i <= count; i++) {
            ObjectNode stretch = search.deepCopy();
            ObjectNode range = stretch.withObject("/query/range/_seq_no").put("gt", from);
            if (i < count) {
                from += span / count;
                range.put("lte", from);
            } else {
                stretch.put("_source", false);
            }
            stretches.add(stretch);
        }
        return stretches;
    }

    @Override
    public List<Listed> next() {
        readers.acquireUninterruptibly();
        try {
            while (true) {
                Scroll scroll = resting.poll();
                List<Hit> hits = (scroll == null ? openNext() : read(scroll))
                        .stream()
                                .filter(hit -> !DiskAgeMarkers.isWitness(hit.id()))
                                .toList();
                if (!hits.isEmpty() || (resting.isEmpty() && unopened.isEmpty())) {
                    return hits.stream()
                            .map(hit -> new Listed(
                                    hit.id(),
                                    hit.version(),
                                    hit.source() == null
                                            ? null
                                            : Listed.digestOf(hit.document().source())))
                            .toList();
                }
            }
        } finally {
            readers.release();
        }
    }

    @Override
    public <T> Map<String, T> read(List<String> ids, Function<Document, T> part) {
        return primaries.read((node, current) -> MultiGet.read(node, current, ids, part));
    }

    /** One at a time and in order: a document that is rewritten moves to a later stretch, which must then see it. */
    private synchronized List<Hit> openNext() {
        Scroll scroll = unopened.poll();
        return scroll == null ? List.of() : read(scroll);
    }

    private List<Hit> read(Scroll scroll) {
        List<Hit> hits;
        try {
            hits = scroll.next();
        } catch (RuntimeException failure) {
            resting.add(scroll);
            throw failure;
        }
        if (hits.isEmpty()) {
            scroll.close();
            unfinished.decrementAndGet();
        } else {
            resting.add(scroll);
        }
        return hits;
    }

    @Override
    public boolean ended() {
        if (unfinished.get() > 0) {
            return false;
        }
        primaries.requireUnchanged(alias);
        return true;
    }

    @Override
    public void close() {
        resting.forEach(Scroll::close);
    }
}
