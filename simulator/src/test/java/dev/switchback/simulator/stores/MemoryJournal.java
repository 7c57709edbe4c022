package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Disputes;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import java.util.List;
import java.util.Optional;

/** Follows move_journal.sql, for journals that are never trimmed and fit in one page. */
record MemoryJournal(MemorySide side) implements Journal {
    @Override
    public Past past() {
        return new Past(
                side.disk().move == null
                        ? List.of()
                        : List.copyOf(side.link().marks.values()),
                false);
    }

    @Override
    public Disputes disputes() {
        return new MemoryDisputes(side);
    }

    @Override
    public Optional<Long> end(Epoch readmit) {
        if (side.disk().move == null) {
            return Optional.empty();
        }
        Disk.Link link = side.link();
        boolean inStep = side.disk().isValid(link)
                && !link.readmit.isAfter(readmit)
                && !link.reconciling
                && link.fences.stream().noneMatch(fence -> readmit.isAfter(fence.epoch) || fence.alone);
        return inStep ? Optional.of(link.journal.isEmpty() ? 0 : link.journal.lastKey()) : Optional.empty();
    }

    @Override
    public boolean setMark(Epoch readmit, long inOld, long inNew, long leastKept) {
        Disk.Link link = side.link();
        if (end(readmit).isEmpty()) {
            return false;
        }
        link.marks.merge(
                readmit.value(),
                new Mark(readmit, inOld, inNew, 0),
                (was, _) -> new Mark(
                        readmit, Math.max(was.inOld(), inOld), Math.max(was.inNew(), inNew), was.wholeAfter()));
        new MemoryDecisions(side).trim(inOld);
        return true;
    }

    @Override
    public Ranges.Chunk listChanged(Epoch readmit, Epoch marked, long place) {
        Mark mark = side.link().marks.get(marked.value());
        if (mark == null || mark.wholeAfter() > place) {
            throw MemoryServer.notReady("its journal has just been trimmed");
        }
        side.requireReconciling(readmit);
        List<Integer> keys = side.link().journal.tailMap(place, false).values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
        return new Ranges.Chunk(null, MemoryExport.pack(side, keys).parcel());
    }

    @Override
    public Parcel recordsAmong(Epoch readmit, Parcel page) {
        side.requireReconciling(readmit);
        List<Integer> keys = MemoryExport.of(page).keys().stream()
                .filter(side.disk()::hasRecord)
                .toList();
        return MemoryExport.pack(side, keys).parcel();
    }

    /** The simulator's SQL all goes by the port, and so is fenced on any disk. */
    @Override
    public List<List<String>> unfenced() {
        return List.of();
    }

    @Override
    public Ranges.Packed packRivals(Epoch readmit, List<List<String>> keys) {
        throw new AssertionError("no write is unfenced");
    }

    @Override
    public void settleUnfenced(Epoch readmit, List<List<String>> keys, Parcel rivals, List<Boolean> isAuthority) {
        throw new AssertionError("no write is unfenced");
    }

    void noteChanged(List<Integer> keys) {
        if (!keys.isEmpty()) {
            side.link().journal.put(side.move().drawPlace(keys), keys);
        }
    }

    void breakOff() {
        side.link().marks.replaceAll((_, was) -> new Mark(was.readmit(), was.inOld(), was.inNew(), Long.MAX_VALUE));
    }
}
