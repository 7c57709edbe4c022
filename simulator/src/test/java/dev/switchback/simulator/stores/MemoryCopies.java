package dev.switchback.simulator.stores;

import static dev.switchback.simulator.stores.MemoryRanges.id;

import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Ranges.Pass;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Ranges.Survey;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Follows move_ranges.sql. */
record MemoryCopies(MemorySide side) implements Copies {
    @Override
    public Survey survey() {
        side.move();
        return new Survey(
                side.disk().rows.size(), Objects.toString(side.server().lastKey(), ""));
    }

    @Override
    public PlainRows plainRows() {
        return new MemoryPlainRows(side);
    }

    @Override
    public Chunk copyOut(Range range, int size) {
        Disk.Link link = side.validLink();
        if (!link.fences.stream().allMatch(fence -> fence.authority && !fence.alone)) {
            throw MemoryServer.notReady("the old store is not open with a mirror");
        }
        List<String> ends = new MemoryRanges(side).chunkEnd(range.from(), range.upto(), size);
        List<Integer> records = new MemoryRanges(side).own(side.disk().rows, range.from(), ends);
        Set<Integer> withTombstones = new TreeSet<>(records);
        withTombstones.addAll(new MemoryRanges(side).own(side.disk().versions, range.from(), ends));
        MemoryExport cargo = MemoryExport.pack(side, withTombstones);
        IntStream.range(0, link.fences.size())
                .forEach(bucket -> cargo.stamps().put(bucket, link.fences.get(bucket).stamp));
        return new Chunk(ends, new Parcel(records.size(), cargo.parcel().parts()));
    }

    @Override
    public boolean copyIn(Range range, Chunk chunk) {
        MemoryExport cargo = MemoryExport.of(chunk.parcel());
        cargo.requireMirror(side);
        Progress.Range held = new MemoryRanges(side).stillAt(range, Pass.COPY);
        if (held == null) {
            return false;
        }
        held.copy.advance(
                id(chunk.ends()),
                Objects.equals(id(chunk.ends()), held.upto),
                chunk.parcel().size());
        List<MemoryExport.Item> fresh = cargo.items().stream()
                .filter(item -> !side.disk().versions.containsKey(item.key()))
                .toList();
        fresh.forEach(new MemoryOutbox(side)::store);
        new MemoryJournal(side)
                .noteChanged(fresh.stream()
                        .filter(item ->
                                !side.link().firstMark().isAfter(item.version().epoch()))
                        .map(MemoryExport.Item::key)
                        .toList());
        return true;
    }
}
