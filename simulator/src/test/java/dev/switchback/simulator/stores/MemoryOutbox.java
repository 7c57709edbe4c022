package dev.switchback.simulator.stores;

import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Follows move_outbox.sql, move_landing.sql and move_own.sql, for outboxes that fit in one parcel. */
record MemoryOutbox(MemorySide side) implements Outbox {
    @Override
    public Taken take(Collection<List<String>> first) {
        Disk.Link link = side.validLink();
        MemoryExport cargo = MemoryExport.pack(
                side,
                link.outbox.stream().map(Disk.Entry::key).distinct().sorted().toList());
        return new Taken(
                link.admittedAt,
                link.reconciling,
                link.alone(),
                link.fences.stream().map(fence -> fence.epoch).toList(),
                false,
                cargo.parcel());
    }

    @Override
    public void land(Parcel parcel) {
        MemoryExport cargo = MemoryExport.of(parcel);
        cargo.requireMirror(side);
        Disk disk = side.disk();
        List<MemoryExport.Item> due = cargo.items().stream()
                .filter(item -> isNews(item)
                        || (disk.misfits.containsKey(item.key())
                                && item.version().equals(disk.versions.get(item.key()))))
                .toList();
        new MemoryJournal(side)
                .noteChanged(due.stream().map(MemoryExport.Item::key).toList());
        Predicate<MemoryExport.Item> isTaken =
                item -> !side.isOld() || side.server().holds(item.value());
        due.stream().filter(isTaken).forEach(this::store);
        if (!due.stream().allMatch(isTaken)) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    StoreException.CANNOT_TAKE_BACK,
                    "the old store cannot take back a record",
                    null);
        }
    }

    @Override
    public boolean landOwn(List<OwnParcel> parcels) {
        for (OwnParcel own : parcels) {
            if (!isUsual(MemoryExport.of(own.parcel()))) {
                return false;
            }
            land(own.parcel());
        }
        return true;
    }

    private boolean isUsual(MemoryExport cargo) {
        try {
            cargo.requireMirror(side);
        } catch (StoreException _) {
            return false;
        }
        MemoryExport.Item item = cargo.items().getFirst();
        return isNews(item)
                && side.server().holds(item.value())
                && !side.disk().misfits.containsKey(item.key());
    }

    @Override
    public void clearOwn(Map<List<String>, Version> landed) {
        if (side.disk().move != null) {
            clear(landed.entrySet().stream()
                    .map(each -> new MemoryExport.Item(Items.id(each.getKey()), each.getValue(), null))
                    .toList());
        }
    }

    @Override
    public List<Integer> linksWithEntries() {
        return side.move().links.entrySet().stream()
                .filter(link -> !link.getValue().outbox.isEmpty())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    @Override
    public boolean holdsTransactions() {
        return side.disk().move == null || side.link().outbox.stream().anyMatch(entry -> entry.transaction() != 0);
    }

    private boolean isNews(MemoryExport.Item item) {
        Disk disk = side.disk();
        boolean higher = !disk.versions.containsKey(item.key()) || disk.isHigher(item.key(), item.version());
        return higher && !new MemoryTombstones(side).isSpent(item.key(), item.version());
    }

    void store(MemoryExport.Item item) {
        if (side.isOld()) {
            Disk.put(side.disk().rows, item.key(), item.value());
        } else {
            side.server().storeOrKeepAsMisfit(side.disk().rows, item.key(), item.value());
        }
        if (!item.version().equals(Disk.UNWRITTEN)) {
            side.disk().versions.put(item.key(), item.version());
        }
    }

    /** One parcel holds any transaction here. */
    @Override
    public Optional<Deposit> beginDeposit() {
        return Optional.empty();
    }

    @Override
    public void fill(Deposit deposit) {
        throw new IllegalStateException("no deposit was begun");
    }

    @Override
    public Parcel landDeposited() {
        return new Parcel(0, List.of());
    }

    @Override
    public void clear(Parcel landed) {
        clear(MemoryExport.of(landed).items());
    }

    private void clear(List<MemoryExport.Item> landed) {
        if (side.link()
                .outbox
                .removeIf(entry -> landed.stream()
                        .anyMatch(item ->
                                entry.key() == item.key() && entry.version().compareTo(item.version()) <= 0))) {
            new MemoryJournal(side)
                    .noteChanged(landed.stream().map(MemoryExport.Item::key).toList());
        }
    }

    @Override
    public void thin() {}

    @Override
    public void compact() {}
}
