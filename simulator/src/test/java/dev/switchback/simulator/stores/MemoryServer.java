package dev.switchback.simulator.stores;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.ObjectMapper;

/** A server in memory: its disk, and what the functions of every layout share. */
final class MemoryServer implements Server {
    private static final ObjectMapper FIELDS = Json.MAPPER
            .rebuild()
            .changeDefaultVisibility(visible -> visible.withFieldVisibility(JsonAutoDetect.Visibility.ANY))
            .build();

    final MemoryTransactions transactions = new MemoryTransactions(this);
    Disk disk = new Disk();

    private final String name;
    private int runs;
    private long lastTransaction;

    MemoryServer(String name, Map<Integer, String> rows) {
        this.name = name;
        disk.table = rows.isEmpty() ? null : Items.OLD;
        disk.rows.putAll(rows);
    }

    @Override
    public String url() {
        return Items.url(name);
    }

    @Override
    public void restart() {
        disk.boot = null;
        disk.admitted = false;
        transactions.restart();
    }

    @Override
    public void endSession(Seal seal) {
        transactions.endSession(seal.transaction());
    }

    /** Drops all that it holds of the dataset, and so ends every transaction. */
    void empty() {
        disk = new Disk();
        transactions.restart();
    }

    @Override
    public Runnable backup() {
        byte[] saved = FIELDS.writeValueAsBytes(disk);
        return () -> {
            disk = FIELDS.readValue(saved, Disk.class);
            restart();
        };
    }

    @Override
    public Runnable image() {
        return backup();
    }

    /** Only the amendment that follows makes a difference here. */
    @Override
    public void addColumn(String name) {}

    @Override
    public void widen() {
        disk.widened = true;
    }

    /** Whether its own table can hold the value. */
    boolean holds(String value) {
        return (disk.widened && disk.table.equals(Items.OLD)) || Items.fits(disk.table, value);
    }

    @Override
    public Version versionOf(int key) {
        return disk.versionOf(key);
    }

    @Override
    public Map<Integer, String> rows(String table) {
        return new TreeMap<>(
                table.equals(disk.table)
                        ? disk.rows
                        : table.equals(Items.NEW) && disk.split != null ? disk.split.rows : Map.of());
    }

    @Override
    public Transaction transact(Work work, Committer holder) {
        int key = work.key();
        Epoch epoch = disk.installed && work.table().equals(disk.table) ? servingEpoch(key) : null;
        Map<Integer, Disk.Link> links = disk.move == null ? Map.of() : disk.move.links;
        boolean open = links.values().stream()
                .allMatch(link -> disk.isValid(link) && link.fences.stream().allMatch(fence -> fence.authority));
        if (epoch == null || !open || !holds(work.value())) {
            throw failed("the transaction was refused");
        }
        Map<Integer, List<Epoch>> mirrored = new TreeMap<>();
        links.forEach((number, link) -> {
            if (!link.alone()) {
                mirrored.put(
                        number, link.fences.stream().map(fence -> fence.epoch).toList());
            }
        });
        String found = disk.rows.get(key);
        long id = work.value() == null ? 0 : nextTransaction();
        if (work.value() != null) {
            transactions.run(holder, work.prepares(), () -> store(key, work.value(), epoch, id));
        }
        return new Transaction(mirrored, id, found);
    }

    void install(long layout, Slicing slicing) {
        disk.slicing = slicing;
        disk.fences.addAll(Collections.nCopies(Slicing.BUCKETS, new Route(Epoch.NONE, new LayoutId(layout))));
        disk.installed = true;
        disk.layout = layout;
        disk.boot = nextBoot();
        disk.admitted = true;
    }

    /** Notices a restart, and draws the look's number. */
    long beginLook() {
        if (disk.boot == null) {
            disk.boot = nextBoot();
        }
        return ++disk.looks;
    }

    long nextTransaction() {
        return ++lastTransaction;
    }

    /** The epoch at which this server is open for the record, or null. */
    Epoch servingEpoch(int key) {
        if (disk.move == null) {
            return disk.admitted ? disk.fences.get(disk.bucketOf(key)).epoch() : null;
        }
        Disk.Link link = disk.move.link(key);
        Disk.Fence fence = link == null ? null : link.fences.get(disk.bucketOf(key));
        return fence != null && disk.isValid(link) && fence.authority ? fence.epoch : null;
    }

    boolean isMirrored(int key) {
        return disk.move != null
                && disk.move.link(key) != null
                && !disk.move.link(key).alone();
    }

    /** Writes the next version of a record, and sees to it that a mirror will have it. */
    Version store(int key, String value, Epoch epoch, long transaction) {
        Version before = disk.versionOf(key);
        Version version = new Version(
                epoch.max(before.epoch()), Math.max(before.counter(), disk.move == null ? 0 : disk.move.floor) + 1);
        Disk.put(disk.rows, key, value);
        disk.versions.put(key, version);
        if (isMirrored(key) && disk.move.isOld) {
            disk.move.link(key).outbox.add(new Disk.Entry(key, version, transaction));
        } else if (isMirrored(key)) {
            transactions.noteWritten(new MemoryExport.Item(key, version, value));
        }
        if (disk.split != null) {
            storeOrKeepAsMisfit(disk.split.rows, key, value);
        }
        return version;
    }

    void storeOrKeepAsMisfit(Map<Integer, String> newTable, int key, String value) {
        boolean fits = Items.fits(Items.NEW, value);
        Disk.put(newTable, key, fits ? value : null);
        Disk.put(disk.misfits, key, fits ? null : value);
    }

    Integer lastKey() {
        return disk.rows.isEmpty() ? null : disk.rows.lastKey();
    }

    static StoreException notReady(String why) {
        return new StoreException(StoreException.Kind.NOT_READY, "shard_not_ready", why, null);
    }

    static StoreException failed(String why) {
        return new StoreException(StoreException.Kind.FAILED, "failed", why, null);
    }

    private String nextBoot() {
        return name + "#" + ++runs;
    }
}
