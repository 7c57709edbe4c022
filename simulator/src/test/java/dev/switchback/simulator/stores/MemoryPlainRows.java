package dev.switchback.simulator.stores;

import dev.switchback.stores.api.Contents.Digest;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Follows move_plain.sql. Here a share's rows stay in its parcel. */
record MemoryPlainRows(MemorySide side) implements PlainRows {
    @Override
    public Optional<String> form() {
        return Optional.ofNullable(side.disk().move).map(_ -> "plain");
    }

    @Override
    public List<Share> copyOut(Range range, int size, List<Integer> links) {
        side.move();
        return links.stream().flatMap(link -> shareOf(link, range, size)).toList();
    }

    private Stream<Share> shareOf(int link, Range range, int size) {
        try {
            Chunk chunk = new MemoryCopies(endOf(link)).copyOut(range, size);
            return Stream.of(new Share(link, chunk.ends(), chunk.parcel(), List.of()));
        } catch (StoreException notOpen) {
            return Stream.empty();
        }
    }

    @Override
    public Outcome copyIn(Range range, Share share) {
        MemoryExport cargo = MemoryExport.of(share.versions());
        cargo.requireMirror(side);
        if (new MemoryRanges(side).stillAt(range, Ranges.Pass.COPY) != null
                && !cargo.items().stream()
                        .allMatch(item ->
                                side.disk().versions.containsKey(item.key()) || Items.fits(Items.NEW, item.value()))) {
            return Outcome.DECLINED;
        }
        return new MemoryCopies(side).copyIn(range, new Chunk(share.ends(), share.versions()))
                ? Outcome.STORED
                : Outcome.MOVED_ON;
    }

    @Override
    public List<Digest> digest(List<String> from, List<String> upto, int size, List<Integer> links) {
        return links.stream()
                .map(link -> new MemoryContents(endOf(link)).digest(from, upto, size))
                .toList();
    }

    private MemorySide endOf(int link) {
        return new MemorySide(side.server(), side.shardIndex(), link, side.isOld(), side.layout(), side.committer());
    }
}
