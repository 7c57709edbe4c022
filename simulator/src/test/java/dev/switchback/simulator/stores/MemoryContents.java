package dev.switchback.simulator.stores;

import static dev.switchback.simulator.stores.MemoryRanges.key;

import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Parcel;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;

/** Follows move_ranges.sql. */
record MemoryContents(MemorySide side) implements Contents {
    @Override
    public Digest digest(List<String> from, List<String> upto, int size) {
        List<String> ends = size > 0 ? new MemoryRanges(side).chunkEnd(from, upto, size) : upto;
        Map<List<String>, Optional<Long>> hashes = hashes(from, ends);
        return new Digest(
                ends,
                hashes.size(),
                hashes.values().stream().map(Optional::orElseThrow).reduce(0L, (a, b) -> a ^ b));
    }

    @Override
    public Map<List<String>, Optional<Long>> hashes(List<String> from, List<String> upto) {
        Map<List<String>, Optional<Long>> hashes = new LinkedHashMap<>();
        for (int key : new MemoryRanges(side).own(side.disk().rows, from, upto)) {
            long seed = Items.record(key, side.disk().rows.get(key)).hashCode();
            hashes.put(key(key), Optional.of(new SplittableRandom(seed).nextLong()));
        }
        return hashes;
    }

    @Override
    public List<List<String>> misfits(List<String> from, List<String> upto) {
        return new MemoryRanges(side)
                .own(side.disk().misfits, from, upto).stream().map(Items::key).toList();
    }

    @Override
    public List<List<String>> misfitsAfter(List<String> key, int most) {
        return misfits(key, null).stream().limit(most).toList();
    }

    @Override
    public List<List<String>> differencesAfter(List<String> key, int most) {
        return Disk.between(side.link().progress.differences, key == null ? null : Items.id(key), null)
                .keySet()
                .stream()
                .limit(most)
                .map(Items::key)
                .toList();
    }

    @Override
    public Iterable<Parcel> parcels(Collection<List<String>> keys) {
        return List.of(pack(keys));
    }

    @Override
    public Parcel pack(Collection<List<String>> keys) {
        side.validLink();
        return MemoryExport.pack(side, keys.stream().map(Items::id).toList()).parcel();
    }

    @Override
    public List<Comparison> compare(Parcel theirs) {
        side.validLink();
        Disk disk = side.disk();
        return MemoryExport.of(theirs).items().stream()
                .map(item -> new Comparison(
                        key(item.key()),
                        item.version(),
                        disk.versionOf(item.key()),
                        disk.misfits.containsKey(item.key()) || Objects.equals(item.value(), disk.rows.get(item.key()))
                                ? null
                                : "differs"))
                .toList();
    }

    @Override
    public void saveRows(Collection<List<String>> keys) {
        side.move();
    }

    @Override
    public void resend(Collection<List<String>> keys) {
        storeThoseServed(keys.stream()
                .map(Items::id)
                .map(key -> new MemoryExport.Item(key, null, side.disk().rows.get(key)))
                .toList());
    }

    @Override
    public void resendAsOne(Collection<List<String>> keys) {
        resend(keys);
    }

    @Override
    public void takeBack(Parcel fromMirror) {
        storeThoseServed(MemoryExport.of(fromMirror).items().stream()
                .filter(item -> item.version().equals(side.disk().versionOf(item.key())))
                .filter(item -> side.server().holds(item.value()))
                .toList());
    }

    private void storeThoseServed(List<MemoryExport.Item> items) {
        side.move();
        MemoryServer server = side.server();
        server.transactions.runForAgent(
                side.committer(),
                () -> items.stream()
                        .filter(item -> server.servingEpoch(item.key()) != null)
                        .map(item -> server.store(item.key(), item.value(), server.servingEpoch(item.key()), 0))
                        .toList());
    }
}
