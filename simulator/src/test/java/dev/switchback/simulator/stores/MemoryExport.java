package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Parcel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a parcel holds between servers in memory.
 *
 * @param stamps by bucket
 * @param steps of a sealed transaction, each of its writes in order
 */
record MemoryExport(Map<Integer, Epoch> stamps, List<Item> items, List<Item> steps, int amendment) {
    private static final MemoryExport NONE = new MemoryExport(Map.of(), List.of(), List.of(), 0);

    /** The value is null where there is no record. */
    record Item(int key, Version version, String value) {}

    static MemoryExport pack(MemorySide side, Collection<Integer> keys) {
        Disk disk = side.disk();
        Map<Integer, Epoch> stamps = new TreeMap<>();
        keys.stream()
                .map(disk::bucketOf)
                .forEach(bucket -> stamps.put(bucket, side.link().fences.get(bucket).stamp));
        List<Item> items = keys.stream()
                .map(key -> new Item(key, disk.versionOf(key), disk.misfits.getOrDefault(key, disk.rows.get(key))))
                .toList();
        return new MemoryExport(stamps, items, new ArrayList<>(), side.move().amendment);
    }

    static MemoryExport of(Parcel parcel) {
        return parcel.parts().isEmpty() ? NONE : Json.read(parcel.parts().getFirst(), MemoryExport.class);
    }

    Parcel parcel() {
        return items.isEmpty() && stamps.isEmpty()
                ? new Parcel(0, List.of())
                : new Parcel(items.size(), List.of(Json.text(this)));
    }

    List<Integer> keys() {
        return items.stream().map(Item::key).toList();
    }

    /** The mirror's fence. */
    void requireMirror(MemorySide side) {
        requireStamps(side, stamps);
        requireAmendment(side);
    }

    void requireAmendment(MemorySide side) {
        if (amendment != side.move().amendment) {
            throw MemoryServer.notReady("one of the stores has yet to take in an amendment");
        }
    }

    static void requireStamps(MemorySide side, Map<Integer, Epoch> stamps) {
        Disk.Link link = side.validLink();
        stamps.forEach((bucket, stamp) -> {
            if (link.fences.get(bucket).authority
                    || !link.fences.get(bucket).epoch.equals(stamp)) {
                throw MemoryServer.notReady("its fence is at another epoch");
            }
        });
    }
}
