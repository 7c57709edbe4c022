package dev.switchback.simulator.stores;

import static dev.switchback.simulator.stores.MemoryRanges.key;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Versions;
import java.util.List;

/** Follows move_ranges.sql. */
record MemoryVersions(MemorySide side) implements Versions {
    @Override
    public Chunk listVersions(Epoch readmit, Epoch since, List<String> from) {
        side.requireReconciling(readmit);
        List<Integer> keys = new MemoryRanges(side)
                .own(side.disk().versions, from, null).stream()
                        .filter(key -> !since.isAfter(side.disk().versionOf(key).epoch()))
                        .toList();
        return new Chunk(null, MemoryExport.pack(side, keys).parcel());
    }

    @Override
    public List<List<String>> unknownAmong(Epoch readmit, Parcel records) {
        throw new AssertionError("no old store is emptied");
    }

    @Override
    public List<List<String>> behindOn(Epoch readmit, Parcel versions) {
        side.requireReconciling(readmit);
        return MemoryExport.of(versions).items().stream()
                .filter(item -> item.version().compareTo(side.disk().versionOf(item.key())) > 0)
                .filter(item -> !new MemoryTombstones(side).isSpent(item.key(), item.version()))
                .map(item -> key(item.key()))
                .toList();
    }

    @Override
    public Iterable<Parcel> packToReconcile(Epoch readmit, List<List<String>> keys) {
        side.requireReconciling(readmit);
        return new MemoryContents(side).parcels(keys);
    }
}
