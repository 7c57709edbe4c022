package dev.switchback.simulator.stores;

import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Follows move_outbox.sql, move_landing.sql and move_own.sql, for outboxes that fit in one parcel. */
record MemoryOutbox(MemorySide side) implements Outbox {
    private static final String REASON = "it breaks a check";

    @Override
    public Taken take(Collection<List<String>> first) {
        Disk.Link link = side.validLink();
        Cargo cargo = Cargo.pack(
                side,
                link.outbox.stream().map(Disk.Entry::key).distinct().sorted().toList());
        if (!side.isOld()) {
            tieUnits(link.outbox, cargo.units());
            if (link.reconciling && !link.doubt) {
                link.outbox.forEach(entry ->
                        cargo.settled().merge(entry.key(), entry.version().counter() - 1, Math::min));
            }
        }
        return new Taken(
                link.admittedAt,
                link.reconciling,
                link.alone(),
                link.fences.stream().map(fence -> fence.epoch).toList(),
                side.move().undone.size(),
                false,
                cargo.parcel());
    }

    private static void tieUnits(List<Disk.Entry> outbox, Map<Integer, Long> units) {
        List<Disk.Entry> tied =
                outbox.stream().filter(entry -> entry.transaction() != 0).toList();
        tied.forEach(entry -> units.put(entry.key(), entry.transaction()));
        for (Disk.Entry one : tied) {
            for (Disk.Entry other : tied) {
                if (one.transaction() == other.transaction()) {
                    long kept = units.get(one.key());
                    long merged = units.get(other.key());
                    units.replaceAll((_, unit) -> unit == merged ? kept : unit);
                }
            }
        }
    }

    @Override
    public Optional<Rejection> land(Parcel parcel) {
        Cargo cargo = Cargo.of(parcel);
        cargo.requireMirror(side);
        Disk disk = side.disk();
        List<Cargo.Item> due = cargo.items().stream()
                .filter(item -> isNews(item)
                        || (disk.misfits.containsKey(item.key())
                                && item.version().equals(disk.versions.get(item.key())))
                        || wasRefused(item))
                .toList();
        new MemoryJournal(side).noteChanged(due.stream().map(Cargo.Item::key).toList());
        Set<Long> badUnits = due.stream()
                .filter(item ->
                        side.isOld() && (wasRefused(item) || !side.server().holds(item.value())))
                .map(cargo::unitOf)
                .collect(Collectors.toSet());
        Map<Boolean, List<Cargo.Item>> rejected =
                due.stream().collect(Collectors.partitioningBy(item -> badUnits.contains(cargo.unitOf(item))));
        rejected.get(false).forEach(this::store);
        return rejected.get(true).isEmpty() ? Optional.empty() : Optional.of(refuse(cargo, rejected.get(true)));
    }

    @Override
    public boolean landOwn(List<OwnParcel> parcels) {
        return parcels.stream()
                .allMatch(own ->
                        isUsual(Cargo.of(own.parcel())) && land(own.parcel()).isEmpty());
    }

    private boolean isUsual(Cargo cargo) {
        try {
            cargo.requireMirror(side);
        } catch (StoreException _) {
            return false;
        }
        Cargo.Item item = cargo.items().getFirst();
        return isNews(item)
                && side.server().holds(item.value())
                && (side.isOld()
                        ? !wasRefused(item) && !side.link().marks.isEmpty()
                        : !side.disk().misfits.containsKey(item.key()));
    }

    @Override
    public boolean clearOwn(Map<List<String>, Version> landed) {
        if (side.disk().move == null) {
            return false;
        }
        if (side.isOld()) {
            return clear(Cargo.ofVersions(side, landed).parcel());
        }
        return landed.entrySet().stream().allMatch(own -> {
            int entries = side.link().outbox.size();
            return clear(Cargo.ofVersions(side, Map.ofEntries(own)).parcel())
                    && side.link().outbox.size() < entries;
        });
    }

    @Override
    public boolean holdsTransactions() {
        return side.disk().move == null || side.link().outbox.stream().anyMatch(entry -> entry.transaction() != 0);
    }

    private boolean isNews(Cargo.Item item) {
        Disk disk = side.disk();
        boolean higher =
                !disk.versions.containsKey(item.key()) || item.version().compareTo(disk.versionOf(item.key())) > 0;
        return higher && !new MemoryTombstones(side).isSpent(item.key(), item.version());
    }

    private boolean isIntact(Cargo cargo, int key) {
        Disk disk = side.disk();
        Disk.Link link = side.link();
        Long settled = cargo.settled().get(key);
        if (settled == null || cargo.firstMark().value() > (link.marks.isEmpty() ? 0 : link.marks.lastKey())) {
            return false;
        }
        Version held = disk.versionOf(key);
        boolean counts = !cargo.firstMark().isAfter(held.epoch()) || disk.hasRecord(key);
        if ((counts ? held.counter() : 0) >= settled) {
            return true;
        }
        int bucket = disk.bucketOf(key);
        return !cargo.horizon().isEmpty()
                && !link.horizon.isEmpty()
                && cargo.horizon().get(bucket).counter() >= settled
                && new Version(cargo.horizon().get(bucket).epoch(), settled).compareTo(link.horizon.get(bucket)) <= 0;
    }

    void store(Cargo.Item item) {
        if (side.isOld()) {
            Disk.put(side.disk().rows, item.key(), item.value());
        } else {
            side.server().storeOrKeepAsMisfit(side.disk().rows, item.key(), item.value());
        }
        if (!item.version().equals(Disk.UNWRITTEN)) {
            side.disk().versions.put(item.key(), item.version());
        }
    }

    private Rejection refuse(Cargo cargo, List<Cargo.Item> items) {
        if (side.link().doubt && !items.stream().allMatch(item -> isIntact(cargo, item.key()))) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    StoreException.CANNOT_TAKE_BACK,
                    "the old store cannot take back a record",
                    null);
        }
        items.stream()
                .filter(item -> !wasRefused(item))
                .forEach(item -> side.move().refused.put(item.key(), item.version()));
        return new Rejection(
                Cargo.pack(side, items.stream().map(Cargo.Item::key).toList()).parcel(),
                Collections.nCopies(items.size(), REASON));
    }

    private boolean wasRefused(Cargo.Item item) {
        Version refused = side.move().refused.get(item.key());
        return refused != null && refused.compareTo(item.version()) >= 0;
    }

    @Override
    public boolean clear(Parcel landed) {
        Cargo cargo = Cargo.of(landed);
        Disk.Link link = side.link();
        if (!side.isOld() && !cargo.hasStampsOf(link)) {
            return false;
        }
        if (link.outbox.removeIf(entry -> cargo.items().stream()
                .anyMatch(item -> entry.key() == item.key() && entry.version().compareTo(item.version()) <= 0))) {
            new MemoryJournal(side).noteChanged(cargo.keys());
        }
        return true;
    }

    @Override
    public void undo(Parcel sent, Rejection rejection) {
        Disk.Link link = side.validLink();
        Cargo ours = Cargo.of(sent);
        List<Cargo.Item> theirs = Cargo.of(rejection.held()).items();
        boolean unchanged = ours.items().stream()
                .filter(item -> theirs.stream().anyMatch(held -> held.key() == item.key()))
                .allMatch(item -> item.version().equals(side.disk().versionOf(item.key()))
                        && link.outbox.stream().anyMatch(entry -> entry.key() == item.key()));
        if (!unchanged || !ours.hasStampsOf(link)) {
            return;
        }
        if (!theirs.stream().allMatch(held -> Items.fits(Items.NEW, held.value()))) {
            throw new StoreException(StoreException.Kind.REJECTED, "invalid_record", REASON, null);
        }
        long transaction = side.server().nextTransaction();
        for (Cargo.Item held : theirs) {
            link.outbox.stream()
                    .filter(entry ->
                            entry.key() == held.key() && entry.version().compareTo(held.version()) > 0)
                    .forEach(side.move().undone::add);
            link.outbox.removeIf(entry -> entry.key() == held.key());
            side.server()
                    .store(
                            held.key(),
                            held.value(),
                            link.fences.get(side.disk().bucketOf(held.key())).epoch,
                            transaction);
        }
    }

    @Override
    public Optional<String> whyUndone(Taken settled, long mark, List<String> key, Version version) {
        return reason(
                settled,
                mark,
                entry -> entry.key() == Items.id(key) && entry.version().equals(version));
    }

    @Override
    public Optional<String> whyUndone(Taken settled, long mark, long transaction) {
        return reason(settled, mark, entry -> entry.transaction() == transaction);
    }

    private Optional<String> reason(Taken settled, long mark, Predicate<Disk.Entry> meant) {
        if (!side.validLink().admittedAt.equals(settled.admittedAt())) {
            throw MemoryServer.notReady("the server has restarted");
        }
        return side.move().undone.stream().skip(mark).filter(meant).findAny().map(_ -> REASON);
    }

    @Override
    public void noteUnconfirmed(Parcel landed) {
        throw new UnsupportedOperationException("only one dataset moves");
    }

    @Override
    public void thin() {}

    @Override
    public void compact() {}
}
