package dev.switchback.simulator.stores;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Journal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a server in memory stores: the user's tables, and those of the shard's and the move's schemas. */
final class Disk {
    static final Version UNWRITTEN = new Version(Epoch.NONE, 0);

    /** The table of the only layout, or of the old one of two. Null on an empty server. */
    String table;

    NavigableMap<Integer, String> rows = new TreeMap<>();

    /** The old table has lost its check. */
    boolean widened;

    boolean installed;
    Epoch epoch = Epoch.NONE;
    long layout;
    Slicing slicing;
    List<Route> fences = new ArrayList<>();
    boolean open;
    NavigableMap<Integer, Version> versions = new TreeMap<>();
    NavigableMap<Integer, String> misfits = new TreeMap<>();
    long looks;

    /** Null from a restart until the next look. */
    String boot;

    boolean admitted;
    Split split;
    Move move;

    /** As survivor.sql. */
    void requireEveryWrite(Leftovers leftovers) {
        if (leftovers == null || leftovers.aloneAt() == null) {
            return;
        }
        Epoch aloneAt = leftovers.aloneAt();
        boolean servedAlone = move == null
                ? fences.stream().anyMatch(route -> !aloneAt.isAfter(route.epoch()))
                : move.links.values().stream()
                        .flatMap(link -> link.fences.stream())
                        .allMatch(fence -> fence.alone && !aloneAt.isAfter(fence.epoch));
        if (!servedAlone) {
            throw MemoryServer.failed("it is on a disk from before its move ended");
        }
    }

    /** A second layout in the same database. */
    static final class Split {
        long layout;
        NavigableMap<Integer, String> rows = new TreeMap<>();
        Progress progress = new Progress();
        boolean attached;
        boolean built;
    }

    static final class Move {
        boolean isOld;
        long layout;
        Slicing slicing;
        boolean built;
        long installation;
        int amendment;
        long floor;
        long places;
        Map<Integer, Link> links = new TreeMap<>();
        long rolledForward;

        /** As from a sequence, so a transaction that fails has still used them up. */
        long drawPlace(List<Integer> keys) {
            places += keys.size();
            return places;
        }

        int linkOf(int key) {
            return slicing.sliceOf(Items.key(key)).shard();
        }

        /** Null for a record of another server. */
        Link link(int key) {
            return links.get(linkOf(key));
        }
    }

    static final class Link {
        String boot = "";
        Epoch admittedAt = Epoch.NONE;
        Epoch readmit = Epoch.NONE;
        boolean reconciling;
        boolean doubt = true;
        List<Fence> fences = Stream.generate(Fence::new).limit(Slicing.BUCKETS).toList();
        List<Entry> outbox = new ArrayList<>();
        Progress progress = new Progress();
        List<Version> horizon = List.of();
        NavigableMap<Long, List<Integer>> journal = new TreeMap<>();
        NavigableMap<Long, Journal.Mark> marks = new TreeMap<>();

        /** The place in the journal of each transaction that has landed, and a negative one for a no. */
        Map<String, Long> decisions = new TreeMap<>();

        List<SealedWrite> prepared = new ArrayList<>();

        Epoch firstMark() {
            return marks.isEmpty() ? Epoch.NONE : new Epoch(marks.firstKey());
        }

        boolean alone() {
            return fences.getFirst().alone;
        }
    }

    static final class Fence {
        Epoch epoch = Epoch.NONE;
        boolean authority;
        boolean alone;
        Epoch stamp = Epoch.NONE;
        Epoch declined = Epoch.NONE;

        void set(Epoch at, boolean asAuthority, boolean servingAlone) {
            epoch = at;
            stamp = at;
            authority = asAuthority;
            alone = servingAlone;
        }
    }

    /** A row of the outbox. */
    record Entry(int key, Version version, long transaction) {}

    /** What a sealed transaction will have done once it commits. */
    record SealedWrite(int link, Epoch run, long id, List<MemoryExport.Item> items, long place) {}

    /** In a move, that of the old store's shard. */
    int bucketOf(int key) {
        return (move == null ? slicing : move.slicing).sliceOf(Items.key(key)).bucket();
    }

    Version versionOf(int key) {
        return versions.getOrDefault(key, UNWRITTEN);
    }

    boolean isHigher(int key, Version version) {
        return version.compareTo(versionOf(key)) > 0;
    }

    boolean hasRecord(int key) {
        return rows.containsKey(key) || misfits.containsKey(key);
    }

    boolean isValid(Link link) {
        return link.boot.equals(boot);
    }

    static void put(Map<Integer, String> table, int key, String value) {
        table.compute(key, (_, _) -> value);
    }

    /** The part of a table in ({@code after}, {@code upto}], where null is infinite. */
    static <T> NavigableMap<Integer, T> between(NavigableMap<Integer, T> table, Integer after, Integer upto) {
        return table.subMap(after == null ? -1 : after, false, upto == null ? Integer.MAX_VALUE : upto, true);
    }

    static List<Blocker> faults(Collection<Integer> misfits, Collection<Integer> differences, boolean verdictVoid) {
        List<Blocker> faults = new ArrayList<>();
        if (!misfits.isEmpty()) {
            faults.add(Blocker.of("misfits", "records " + misfits, ""));
        }
        if (!differences.isEmpty()) {
            faults.add(Blocker.of("differences", "records " + differences, ""));
        }
        if (verdictVoid) {
            faults.add(Blocker.of("verdict_void", "a store lost records", ""));
        }
        return faults;
    }
}
