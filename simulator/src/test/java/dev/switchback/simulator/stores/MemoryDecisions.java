package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Parcel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Follows move_decisions.sql. */
record MemoryDecisions(MemorySide side) implements Decisions {
    private static final long NO = -1;

    @Override
    public Verdict land(Sealed transaction) {
        MemoryExport cargo = MemoryExport.of(new Parcel(1, transaction.parts()));
        cargo.requireMirror(side);
        Disk disk = side.disk();
        if (!cargo.items().stream().allMatch(item -> disk.isHigher(item.key(), item.version()))) {
            return new Verdict.No(Verdict.Cause.BUSY, "40001", "the old store has a later write");
        }
        if (!cargo.steps().stream().allMatch(step -> side.server().holds(step.value()))) {
            return new Verdict.No(Verdict.Cause.MISFIT, "23514", "it breaks a check");
        }
        long place = side.move().drawPlace(cargo.keys());
        if (decisions().putIfAbsent(nameOf(transaction.seal()), place) != null) {
            throw MemoryServer.notReady("the transaction has been given up");
        }
        cargo.items().forEach(new MemoryOutbox(side)::store);
        side.link().journal.put(place, cargo.keys());
        return Verdict.Yes.CONFIRMED;
    }

    @Override
    public Verdict decide(Seal seal) {
        Map<Integer, Epoch> stamps = new TreeMap<>();
        for (int bucket = 0; bucket < seal.stamps().size(); bucket++) {
            if (seal.stamps().get(bucket).isAfter(Epoch.NONE)) {
                stamps.put(bucket, seal.stamps().get(bucket));
            }
        }
        if (!stamps.isEmpty()) {
            MemoryExport.requireStamps(side, stamps);
        }
        return decisions().computeIfAbsent(nameOf(seal), _ -> NO) == NO
                ? new Verdict.NotLanded()
                : Verdict.Yes.CONFIRMED;
    }

    @Override
    public Iterable<Parcel> recordsOf(Seal seal) {
        List<Integer> keys = side.link().journal.get(decisions().getOrDefault(nameOf(seal), NO));
        if (keys == null) {
            throw MemoryServer.notReady("the old store no longer knows of that transaction");
        }
        return List.of(MemoryExport.pack(side, keys).parcel());
    }

    void trim(long marked) {
        decisions().values().removeIf(place -> place != NO && place <= marked);
    }

    private Map<String, Long> decisions() {
        return side.link().decisions;
    }

    private static String nameOf(Seal seal) {
        return seal.run() + ":" + seal.transaction();
    }
}
