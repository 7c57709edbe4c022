package dev.switchback.agent.index;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a layout match the records of some shards, with one stream for each, while writes go on. */
record IndexCatchUp(ServedIndex index, IndexLayout layout, List<Integer> shards) {

    private static final int CHUNK = 1_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    IndexCatchUp(ServedIndex index, IndexLayout layout) {
        this(index, layout, IntStream.range(0, index.slicing().shards()).boxed().toList());
    }

    /** For shards that have every write up to the mark, and may have lost later ones. */
    void documentsSince(SearchStore.Mark mark) throws InterruptedException {
        onEachShard(shard -> mendSlice(shard, mark));
    }

    /** For disks that have the last checkpoint's witness. */
    void recentWrites() throws InterruptedException {
        onEachShard(shard -> sendWrites(shard, true));
    }

    /** For a layout that has all of its copy so far, and may lack any write since. */
    void allWrites() throws InterruptedException {
        onEachShard(shard -> sendWrites(shard, false));
        onEachShard(shard -> mendSlice(shard, null));
    }

    /** For disks of any age. Only the scan finds a document whose record, and that record's tombstone, have gone. */
    void everything() throws InterruptedException {
        onEachShard(shard -> {
            sendWrites(shard, false);
            sendMissing(shard, after -> versionsAfter(shard, after, CHUNK));
        });
        onEachShard(shard -> mendSlice(shard, null));
    }

    boolean canMakeDocuments(int shard) {
        try {
            index.feed(shard)
                    .documents(
                            layout.id(),
                            versionsAfter(shard, null, 1).stream()
                                    .map(Feed.Stamp::key)
                                    .toList());
            return true;
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            return false;
        }
    }

    private List<Feed.Stamp> versionsAfter(int shard, @Nullable List<String> after, int most) {
        return index.feed(shard)
                .verification(layout.id())
                .versions(new Ranges.Range(0, after, null, 0, 0, Epoch.NONE), most, false);
    }

    private void sendWrites(int shard, boolean recent) {
        Checkpoints checkpoints = index.feed(shard).checkpoints(layout.id());
        sendMissing(shard, after -> checkpoints.versionsAfter(after, recent));
    }

    private void sendMissing(int shard, Function<@Nullable List<String>, List<Feed.Stamp>> next) {
        for (List<Feed.Stamp> stamps = next.apply(null);
                !stamps.isEmpty();
                stamps = next.apply(stamps.getLast().key())) {
            stamps.stream().gather(Gatherers.windowFixed(CHUNK)).forEach(chunk -> {
                IndexComparison.atOtherVersions(index, layout, shard, chunk, missing -> {
                    if (!index.courier(shard, layout).send(missing)) {
                        index.drain(layout, IntStream.of(shard), PATIENCE);
                    }
                });
            });
        }
    }

    /** The slices of the index only divide the work: each holds documents of every shard. */
    private void mendSlice(int shard, SearchStore.@Nullable Mark since) {
        // Until an adopted index has served, only an operator's repair may remove documents that it came with.
        long lowest = index.orders().serving() == null ? layout.design().versionBase() : 0;
        try (SearchStore.Scan scan = index.store().scan(layout, shards.indexOf(shard), shards.size(), since)) {
            IndexComparison comparison =
                    new IndexComparison(index, layout, scan, new IndexSuspects(index, index.feed(shard), layout, true));
            while (!scan.ended()) {
                comparison.compare(scan.next().stream()
                        .filter(document -> document.version() >= lowest)
                        .filter(document -> comparison
                                .ownerOf(document)
                                .map(shards::contains)
                                .orElse(true))
                        .toList());
            }
        }
    }

    private void onEachShard(IntConsumer work) throws InterruptedException {
        List<Callable<Object>> tasks = shards.stream()
                .map(shard -> Executors.callable(() -> {
                    try (var _ = ByteBudget.FOR_BACKGROUND.enter()) {
                        work.accept(shard);
                    }
                }))
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> task : threads.invokeAll(tasks)) {
                task.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof StoreException failed ? failed : new IllegalStateException(e);
        }
    }
}
