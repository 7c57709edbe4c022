package dev.switchback.agent.index;

import dev.switchback.agent.pass.Pass;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Ranges;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** One pass over a shard's records for one layout of an index, a chunk at a time. */
final class IndexPass {
    private IndexPass() {}

    /** What a chunk has read. Without {@code more} it has reached the end of its range. */
    record Read<T>(List<T> records, boolean more) {}

    /** It needs no guard of its own: a later write, a delete too, leaves a higher version in the index. */
    static IntUnaryOperator copy(Feed feed, LayoutId layout, IndexCourier courier) {
        return of(
                feed,
                layout,
                Ranges.Pass.COPY,
                (range, size) -> {
                    Feed.Batch batch = feed.documents(layout, range, size);
                    return new Read<>(batch.entries(), batch.more());
                },
                Feed.Entry::key,
                courier::send);
    }

    /** The result runs a chunk of the size that it is given, as {@link Pass#run} does. */
    static <T> IntUnaryOperator of(
            Feed feed,
            LayoutId layout,
            Ranges.Pass pass,
            BiFunction<Ranges.Range, Integer, Read<T>> read,
            Function<T, List<String>> keyOf,
            Consumer<List<T>> work) {
        Pass.Work chunks = (range, size) -> {
            Read<T> chunk = read.apply(range, size);
            List<T> records = chunk.records();
            if (!records.isEmpty()) {
                work.accept(records);
            }
            List<String> ends = chunk.more() ? keyOf.apply(records.getLast()) : range.upto();
            return new Pass.Reach(ends, records.size()).onlyIf(feed.advance(layout, pass, range, ends, records.size()));
        };
        return new Pass(pass, which -> feed.unfinished(layout, which), chunks)::run;
    }
}
