package dev.switchback.agent;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.search.IndexLayout;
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

/** Sends a layout what its disks may have lost, with one stream for each shard, while writes go on. */
record IndexCatchUp(Index index, IndexLayout layout) {

    private static final int CHUNK = 1_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** For disks that have the last checkpoint's witness. */
    void recentWrites() throws InterruptedException {
        onEachShard(shard -> sendWrites(shard, true));
    }

    /** For a layout that has all of its copy so far, and may lack any write since. */
    void allWrites() throws InterruptedException {
        onEachShard(shard -> sendWrites(shard, false));
        onEachShard(this::mendSlice);
    }

    /** For disks of any age. Only the scan finds a document whose record, and that record's tombstone, have gone. */
    void everything() throws InterruptedException {
        onEachShard(shard -> {
            sendWrites(shard, false);
            sendMissing(
                    shard,
                    after -> index.feed(shard)
                            .versions(layout.id(), new Ranges.Range(0, after, null, 0, 0, Epoch.NONE), CHUNK, false));
        });
        onEachShard(this::mendSlice);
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
                List<Feed.Entry> missing = IndexComparison.atOtherVersions(index, layout, shard, chunk);
                if (!missing.isEmpty() && !index.courier(shard, layout).send(missing)) {
                    index.drain(layout, IntStream.of(shard), PATIENCE);
                }
            });
        }
    }

    private void mendSlice(int slice) {
        IndexComparison comparison =
                new IndexComparison(index, layout, new IndexSuspects(index, index.feed(slice), layout, true));
        // Until an adopted index has served, only an operator's repair may remove documents that it came with.
        long lowest = index.orders().serving() == null ? layout.design().versionBase() : 0;
        try (SearchStore.Scan scan =
                index.store().scan(layout, slice, index.slicing().shards(), null)) {
            while (!scan.ended()) {
                comparison.compare(scan.next().stream()
                        .filter(document -> document.version() >= lowest)
                        .toList());
            }
        }
    }

    private void onEachShard(IntConsumer work) throws InterruptedException {
        List<Callable<Object>> tasks = IntStream.range(0, index.slicing().shards())
                .mapToObj(shard -> Executors.callable(() -> work.accept(shard)))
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
