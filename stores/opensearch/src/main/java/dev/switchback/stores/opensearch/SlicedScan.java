package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Mark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * One slice of an index, a shard at a time, because each shard has sequence numbers of its own. A shard is cut up only
 * if there are more slices than shards: a whole one is read five times as fast.
 */
final class SlicedScan implements SearchStore.Scan {
    private final Deque<Scroll> scrolls = new ArrayDeque<>();

    SlicedScan(Cluster cluster, String index, int slice, int slices, @Nullable Mark since) {
        IndexShards shards = IndexShards.of(cluster, index);
        for (int shard = slice % shards.count(); shard < shards.count(); shard += slices) {
            ObjectNode search = Reply.JSON.createObjectNode().put("size", shards.pageSize());
            int sharers = Math.ceilDiv(slices - shard, shards.count());
            if (sharers > 1) {
                search.putObject("slice").put("id", slice / shards.count()).put("max", sharers);
            }
            if (since != null && shard < since.sequences().size()) {
                search.withObject("/query/range/_seq_no")
                        .put("gt", since.sequences().get(shard));
            }
            scrolls.add(new Scroll(cluster, index, "&preference=_shards:" + shard, search));
        }
    }

    @Override
    public List<Document> next() {
        while (!scrolls.isEmpty()) {
            List<Hit> hits = scrolls.getFirst().next();
            if (!hits.isEmpty()) {
                return hits.stream().map(Hit::document).toList();
            }
            scrolls.removeFirst().close();
        }
        return List.of();
    }

    @Override
    public void close() {
        scrolls.forEach(Scroll::close);
    }
}
