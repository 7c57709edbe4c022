package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Tombstones;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows move_tombstones.sql, for keys that fit in one chunk. */
record MemoryTombstones(MemorySide side) implements Tombstones {
    @Override
    public Horizon horizon() {
        return side.disk().move == null ? Horizon.NONE : new Horizon(side.move().floor, side.link().horizon);
    }

    @Override
    public Count count(List<String> after) {
        List<Integer> keys =
                side.disk().versions.keySet().stream().filter(side::holds).toList();
        long records = keys.stream().filter(side.disk()::hasRecord).count();
        return new Count(keys.size() - records, records, List.of());
    }

    @Override
    public boolean raiseFloor(long floor) {
        if (side.server().transactions.holdFences()) {
            return false;
        }
        side.move().floor = Math.max(side.move().floor, floor);
        return true;
    }

    @Override
    public boolean advanceHorizon(Epoch readmit, List<Version> slices) {
        Disk.Link link = side.link();
        Progress progress = link.progress;
        boolean whole = side.isOld()
                || (progress.verifiedRound > 0 && progress.isDone(Ranges.Pass.COPY) && progress.differences.isEmpty());
        if (!whole || !side.disk().isValid(link) || !link.readmit.equals(readmit) || link.reconciling || link.alone()) {
            return false;
        }
        raiseHorizon(slices);
        return true;
    }

    @Override
    public void takeHorizon(Epoch readmit, List<Version> slices) {
        side.requireReconciling(readmit);
        raiseHorizon(slices);
    }

    private void raiseHorizon(List<Version> slices) {
        Disk.Link link = side.link();
        List<Version> before = link.horizon.isEmpty() ? slices : link.horizon;
        link.horizon = IntStream.range(0, slices.size())
                .mapToObj(bucket -> Collections.max(List.of(before.get(bucket), slices.get(bucket))))
                .toList();
    }

    @Override
    public Optional<List<String>> collect(List<String> after) {
        List<Disk.Entry> outbox = side.link().outbox;
        side.disk()
                .versions
                .entrySet()
                .removeIf(row -> side.holds(row.getKey())
                        && isSpent(row.getKey(), row.getValue())
                        && outbox.stream().noneMatch(entry -> entry.key() == row.getKey()));
        return Optional.empty();
    }

    @Override
    public Ranges.Chunk listRecords(Epoch readmit, List<String> from) {
        side.requireReconciling(readmit);
        List<Integer> keys = Stream.concat(side.disk().rows.keySet().stream(), side.misfits().stream())
                .filter(side::holds)
                .toList();
        return new Ranges.Chunk(null, MemoryExport.pack(side, keys).parcel());
    }

    @Override
    public void recall(Epoch readmit, Parcel records) {
        side.requireReconciling(readmit);
        Disk disk = side.disk();
        List<MemoryExport.Item> deleted = MemoryExport.of(records).items().stream()
                .filter(item -> isSpent(item.key(), item.version()) && isSpent(item.key(), disk.versionOf(item.key())))
                .filter(item -> !item.version().equals(disk.versions.get(item.key())))
                .toList();
        for (MemoryExport.Item item : deleted) {
            long counter = Math.max(
                    disk.versionOf(item.key()).counter(), item.version().counter() + 1);
            disk.versions.put(item.key(), new Version(readmit, counter));
        }
        new MemoryJournal(side)
                .noteChanged(deleted.stream().map(MemoryExport.Item::key).toList());
    }

    boolean isSpent(int key, Version version) {
        Disk.Link link = side.link();
        boolean swept = !link.horizon.isEmpty()
                && version.compareTo(link.horizon.get(side.disk().bucketOf(key))) <= 0;
        boolean beforeTheCopy = !side.isOld() && link.firstMark().isAfter(version.epoch());
        return (swept || beforeTheCopy)
                && !side.disk().hasRecord(key)
                && (side.isOld() || link.progress.hasCopied(key));
    }
}
