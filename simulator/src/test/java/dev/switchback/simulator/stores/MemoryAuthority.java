package dev.switchback.simulator.stores;

import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.RecordResult.Outcome;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Follows routed.sql, for GET, PUT, DELETE and lists that fit in one page. A batch is of PUTs alone. */
record MemoryAuthority(MemoryServer server, Committer committer) implements Authority {
    private static final DataReply NOT_FOUND = DataReply.failed(404, "not_found", "");

    @Override
    public Answers read(List<Operation> gets) {
        Disk disk = enter(gets);
        List<DataReply> replies = new ArrayList<>();
        Set<Integer> unsettled = new TreeSet<>();
        for (Operation get : gets) {
            int key = Items.id(get.key());
            if (server.isMirrored(key) && disk.move.link(key).outbox.stream().anyMatch(entry -> entry.key() == key)) {
                unsettled.add(replies.size());
            }
            String value = (isCutOver(key) ? disk.split.rows : disk.rows).get(key);
            replies.add(
                    isStale(get)
                            ? stale()
                            : value == null
                                    ? NOT_FOUND
                                    : new DataReply.Served(
                                            List.of(result(Outcome.FOUND, key, disk.versionOf(key), value))));
        }
        return new Answers(replies, mirrored(gets, unsettled));
    }

    @Override
    public Answers write(List<Operation> writes, Duration rowWait) {
        return server.transactions.runForAgent(committer, () -> writeEach(writes));
    }

    private Answers writeEach(List<Operation> writes) {
        enter(writes);
        writes.stream().filter(write -> !isStale(write)).forEach(this::requireFit);
        List<DataReply> replies = new ArrayList<>();
        for (Operation write : writes) {
            replies.add(
                    isStale(write)
                            ? stale()
                            : isMissing(write) ? NOT_FOUND : new DataReply.Served(List.of(apply(write, 0))));
        }
        // A delete that finds a tombstone locks it, which makes its transaction a writer.
        if (replies.stream().noneMatch(DataReply.Served.class::isInstance)
                && writes.stream()
                        .anyMatch(
                                write -> !isStale(write) && server.disk.versions.containsKey(Items.id(write.key())))) {
            server.transactions.requireNoneLost();
        }
        Answers.Mirrored mirrored = mirrored(writes, Set.of());
        return new Answers(
                replies,
                mirrored != null && writes.size() == 1 && replies.getFirst() instanceof DataReply.Served
                        ? new Answers.Mirrored(
                                Set.of(), ownParcel(writes.getFirst().key()), false)
                        : mirrored);
    }

    private OwnParcel ownParcel(List<String> parts) {
        Disk disk = server.disk;
        int key = Items.id(parts);
        if (!disk.move.isOld
                || disk.move.link(key).outbox.stream()
                        .anyMatch(entry -> entry.key() == key && entry.transaction() != 0)) {
            return null;
        }
        MemorySide side = new MemorySide(server, 0, disk.move.linkOf(key), true, null, null);
        return new OwnParcel(
                parts,
                disk.versionOf(key),
                MemoryExport.pack(side, List.of(key)).parcel());
    }

    @Override
    public Answers writeAtomically(List<Operation> writes, Duration rowWait) {
        return server.transactions.runForAgent(committer, () -> writeAll(writes));
    }

    private Answers writeAll(List<Operation> writes) {
        enter(writes);
        if (writes.stream().anyMatch(this::isStale)) {
            return new Answers(List.of(stale()), mirrored(writes, Set.of()));
        }
        writes.forEach(this::requireFit);
        long transaction = server.nextTransaction();
        List<RecordResult> results =
                writes.stream().map(write -> apply(write, transaction)).toList();
        return new Answers(List.of(new DataReply.Served(results)), mirrored(writes, Set.of()));
    }

    @Override
    public Answers list(ListRequest request) {
        Disk disk = enter();
        server.transactions.requireNoOrphan(request.shard());
        if (disk.move == null
                && !disk.fences.stream().map(Route::epoch).toList().equals(request.epochs())) {
            return new Answers(List.of(stale()), null);
        }
        List<RecordResult> page = disk.rows.entrySet().stream()
                .filter(row -> disk.move == null || disk.move.linkOf(row.getKey()) == request.shard())
                .filter(row -> request.after() == null || row.getKey() > Items.id(request.after()))
                .map(row -> new RecordResult(
                        Outcome.FOUND,
                        Items.key(row.getKey()),
                        disk.versionOf(row.getKey()),
                        Items.record(row.getKey(), row.getValue())))
                .toList();
        boolean alone = disk.move == null
                || disk.move.links.values().stream()
                        .allMatch(link -> disk.isValid(link)
                                && link.alone()
                                && link.fences.stream()
                                        .map(fence -> fence.epoch)
                                        .toList()
                                        .equals(request.epochs()));
        return new Answers(List.of(new DataReply.Served(page)), alone ? null : new Answers.Mirrored(Set.of()));
    }

    private Disk enter(List<Operation> operations) {
        Disk disk = enter();
        if (disk.move != null) {
            server.transactions.requireNoOrphan(
                    disk.move.linkOf(Items.id(operations.getFirst().key())));
        }
        return disk;
    }

    private Disk enter() {
        Disk disk = server.disk;
        if (!disk.installed) {
            throw MemoryServer.failed("the dataset is not here");
        }
        if (disk.move == null && !disk.admitted) {
            throw MemoryServer.notReady("the shard has restarted");
        }
        return disk;
    }

    private boolean isStale(Operation operation) {
        return !operation.epoch().equals(server.servingEpoch(Items.id(operation.key())));
    }

    private boolean isCutOver(int key) {
        Disk disk = server.disk;
        return disk.split != null
                && disk.fences.get(disk.bucketOf(key)).authority().value() == disk.split.layout;
    }

    private void requireFit(Operation write) {
        Disk disk = server.disk;
        String value = valueOf(write);
        boolean misfitsRefused = disk.split != null && (disk.open || isCutOver(Items.id(write.key())));
        if (!server.holds(value) || (misfitsRefused && !Items.fits(Items.NEW, value))) {
            throw new StoreException(StoreException.Kind.REJECTED, "invalid_record", "it breaks a check", null);
        }
    }

    private boolean isMissing(Operation write) {
        return write.body() == null && !server.disk.rows.containsKey(Items.id(write.key()));
    }

    private RecordResult apply(Operation write, long transaction) {
        int key = Items.id(write.key());
        String value = valueOf(write);
        Outcome outcome =
                value == null ? Outcome.DELETED : server.disk.rows.containsKey(key) ? Outcome.UPDATED : Outcome.CREATED;
        return result(outcome, key, server.store(key, value, write.epoch(), transaction), value);
    }

    private DataReply stale() {
        return new DataReply.Stale(List.copyOf(server.disk.fences));
    }

    private Answers.Mirrored mirrored(List<Operation> operations, Set<Integer> unsettled) {
        return server.isMirrored(Items.id(operations.getFirst().key())) ? new Answers.Mirrored(unsettled) : null;
    }

    private static String valueOf(Operation write) {
        return write.body() == null ? null : Items.valueOf(write.body());
    }

    private static RecordResult result(Outcome outcome, int key, Version version, String value) {
        return new RecordResult(outcome, null, version, value == null ? null : Items.record(key, value));
    }
}
