package dev.switchback.simulator.stores;

import dev.switchback.protocol.data.Seal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Follows move_slots.sql. Every prepared transaction is said to be old, so that resolvers race its holder. */
record MemorySeals(MemorySide side) implements Seals {
    @Override
    public String pass() {
        return "";
    }

    @Override
    public InFlight look() {
        Disk.Link link = side.link();
        List<Unfinished> found = new ArrayList<>();
        link.prepared.forEach(write -> found.add(unfinished(write, State.PREPARED, Duration.ofMinutes(1))));
        if (hasSlots()) {
            transactions()
                    .held(side.number())
                    .forEach(write -> found.add(unfinished(write, State.OPEN, Duration.ZERO)));
            transactions()
                    .lost(side.number())
                    .forEach(write -> found.add(unfinished(write, State.LOST, Duration.ZERO)));
        }
        return new InFlight(
                link.admittedAt,
                side.disk().isValid(link)
                        ? link.fences.stream().map(fence -> fence.epoch).toList()
                        : List.of(),
                found,
                side.move().rolledForward);
    }

    @Override
    public List<InFlight> lookAt(List<Integer> links) {
        return links.stream()
                .map(link -> new MemorySeals(new MemorySide(
                                side.server(), side.shardIndex(), link, side.isOld(), side.layout(), side.committer()))
                        .look())
                .toList();
    }

    @Override
    public void finish(Unfinished prepared, boolean landed) {
        if (prepared.place().equals(transactions().run())) {
            transactions().finishPrepared(side.link(), prepared.seal().transaction(), landed);
        }
    }

    @Override
    public void rollForward(Unfinished lost, Iterable<Parcel> records) {
        if (!isStillLost(lost)) {
            return;
        }
        List<MemoryExport.Item> newer = new ArrayList<>();
        for (Parcel parcel : records) {
            MemoryExport.of(parcel).requireAmendment(side);
            MemoryExport.of(parcel).items().stream()
                    .filter(item -> side.disk().isHigher(item.key(), item.version()))
                    .forEach(newer::add);
        }
        newer.forEach(item -> transactions().requireUnlocked(item.key()));
        if (!newer.stream().allMatch(item -> side.server().holds(item.value()))) {
            throw new StoreException(StoreException.Kind.REJECTED, "invalid_record", "it breaks a check", null);
        }
        newer.forEach(new MemoryOutbox(side)::store);
        new MemoryJournal(side)
                .noteChanged(newer.stream().map(MemoryExport.Item::key).toList());
    }

    @Override
    public void release(Unfinished lost, boolean rolledForward) {
        if (isStillLost(lost)) {
            side.move().rolledForward += rolledForward ? 1 : 0;
            transactions().emptySlot(lost.seal().transaction());
        }
    }

    @Override
    public void askForReadmit(Unfinished lost) {
        transactions().lockFences();
        if (isStillLost(lost)) {
            side.link().boot = "";
        }
    }

    private boolean isStillLost(Unfinished lost) {
        return hasSlots()
                && transactions().lost(side.number()).stream()
                        .anyMatch(write -> write.id() == lost.seal().transaction());
    }

    private boolean hasSlots() {
        Disk.Link link = side.link();
        return side.disk().isValid(link) && !link.reconciling && !link.alone();
    }

    private Unfinished unfinished(Disk.SealedWrite write, State state, Duration age) {
        return new Unfinished(
                new Seal(write.run(), write.id(), List.of()),
                state,
                age,
                transactions().run());
    }

    private MemoryTransactions transactions() {
        return side.server().transactions;
    }
}
