package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Disputes;
import dev.switchback.stores.api.Parcel;
import java.util.List;

/** Follows move_disputes.sql, for a store that keeps no repairs and owes no values. */
record MemoryDisputes(MemorySide side) implements Disputes {
    @Override
    public int amendment() {
        return side.move().amendment;
    }

    @Override
    public List<Span> copied() {
        return side.link().progress.ranges.stream()
                .filter(range -> range.copy.done || range.copy.reached != null)
                .map(range -> new Span(
                        MemoryRanges.key(range.after),
                        MemoryRanges.key(range.copy.done ? range.upto : range.copy.reached)))
                .toList();
    }

    @Override
    public List<List<String>> giveWay(Epoch readmit, List<List<String>> keys) {
        side.requireReconciling(readmit);
        return keys;
    }

    @Override
    public void prevail(Epoch readmit, List<List<String>> keys) {
        side.requireReconciling(readmit);
        Disk disk = side.disk();
        List<Integer> due = keys.stream()
                .map(Items::id)
                .filter(key -> readmit.isAfter(disk.versionOf(key).epoch()))
                .toList();
        for (int key : due) {
            disk.versions.put(
                    key, new Version(readmit, Math.max(disk.versionOf(key).counter(), side.move().floor) + 1));
        }
        new MemoryJournal(side).noteChanged(due);
    }

    @Override
    public List<List<String>> abandoned(Epoch detach) {
        return side.link().outbox.stream()
                .filter(entry -> detach.isAfter(entry.version().epoch()))
                .map(entry -> Items.key(entry.key()))
                .distinct()
                .toList();
    }

    @Override
    public void forgetAbandoned(Epoch readmit, Epoch detach) {
        side.requireReconciling(readmit);
        side.link().outbox.removeIf(entry -> detach.isAfter(entry.version().epoch()));
    }

    /** These stores take no SQL before they are fenced. */
    @Override
    public boolean hasDisplacedAfter(Epoch epoch) {
        return false;
    }

    @Override
    public boolean haveSameRecords(Parcel one, Parcel other) {
        return valuesOf(one).equals(valuesOf(other));
    }

    private static List<?> valuesOf(Parcel parcel) {
        return MemoryExport.of(parcel).items().stream()
                .map(item -> item.value())
                .toList();
    }
}
