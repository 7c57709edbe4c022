package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Parcel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a parcel holds between servers in memory.
 *
 * @param stamps by bucket
 * @param units by key; keys that share a number land, or are undone, as one
 * @param settled by key, the counter past which no version has been acknowledged, where that is certain
 * @param firstMark the sender's
 * @param horizon the sender's, by bucket
 */
record Cargo(
        Map<Integer, Epoch> stamps,
        List<Item> items,
        Map<Integer, Long> units,
        Map<Integer, Long> settled,
        int amendment,
        Epoch firstMark,
        List<Version> horizon) {
    private static final Cargo NONE = new Cargo(Map.of(), List.of(), Map.of(), Map.of(), 0, Epoch.NONE, List.of());

    /** The value is null where there is no record. */
    record Item(int key, Version version, String value) {}

    static Cargo pack(MemorySide side, Collection<Integer> keys) {
        Disk disk = side.disk();
        Map<Integer, Epoch> stamps = new TreeMap<>();
        keys.stream()
                .map(disk::bucketOf)
                .forEach(bucket -> stamps.put(bucket, side.link().fences.get(bucket).stamp));
        List<Item> items = keys.stream()
                .map(key -> new Item(key, disk.versionOf(key), disk.misfits.getOrDefault(key, disk.rows.get(key))))
                .toList();
        return new Cargo(
                stamps,
                items,
                new TreeMap<>(),
                new TreeMap<>(),
                side.move().amendment,
                side.link().firstMark(),
                side.link().horizon);
    }

    /** Of own parcels that have landed, whose stamps are their epochs. */
    static Cargo ofVersions(MemorySide side, Map<List<String>, Version> versions) {
        Map<Integer, Epoch> stamps = new TreeMap<>();
        List<Item> items = versions.entrySet().stream()
                .map(each -> new Item(Items.id(each.getKey()), each.getValue(), null))
                .toList();
        items.forEach(item ->
                stamps.put(side.disk().bucketOf(item.key()), item.version().epoch()));
        return new Cargo(stamps, items, Map.of(), Map.of(), 0, Epoch.NONE, List.of());
    }

    static Cargo of(Parcel parcel) {
        return parcel.parts().isEmpty() ? NONE : Json.read(parcel.parts().getFirst(), Cargo.class);
    }

    Parcel parcel() {
        return items.isEmpty() && stamps.isEmpty()
                ? new Parcel(0, List.of())
                : new Parcel(items.size(), List.of(Json.text(this)));
    }

    List<Integer> keys() {
        return items.stream().map(Item::key).toList();
    }

    long unitOf(Item item) {
        return units.getOrDefault(item.key(), -1L - item.key());
    }

    boolean hasStampsOf(Disk.Link link) {
        return stamps.entrySet().stream()
                .allMatch(stamp -> link.fences.get(stamp.getKey()).stamp.equals(stamp.getValue()));
    }

    /** The mirror's fence. */
    void requireMirror(MemorySide side) {
        Disk.Link link = side.validLink();
        if (amendment != side.move().amendment) {
            throw MemoryServer.notReady("one of the stores has yet to take in an amendment");
        }
        stamps.forEach((bucket, stamp) -> {
            if (link.fences.get(bucket).authority
                    || !link.fences.get(bucket).epoch.equals(stamp)) {
                throw MemoryServer.notReady("its fence is at another epoch");
            }
        });
    }
}
