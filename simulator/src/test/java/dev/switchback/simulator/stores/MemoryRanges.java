package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Follows move_ranges.sql. */
record MemoryRanges(MemorySide side) implements Ranges {
    @Override
    public Survey survey() {
        side.move();
        return new Survey(
                side.disk().rows.size(), Objects.toString(side.server().lastKey(), ""));
    }

    @Override
    public void divide(Epoch readmit, Survey survey) {
        if (side.link().readmit.equals(readmit)) {
            progress().divide(survey.bounds().isEmpty() ? null : Integer.valueOf(survey.bounds()));
        }
    }

    @Override
    public List<Range> unfinished(Pass pass) {
        List<Progress.Range> ranges = side.link().reconciling ? List.of() : progress().ranges;
        return IntStream.range(0, ranges.size())
                .filter(i -> ranges.get(i).awaits(pass))
                .mapToObj(i -> new Range(
                        i + 1,
                        key(ranges.get(i).from(pass)),
                        key(ranges.get(i).upto),
                        ranges.get(i).cursor(pass).records,
                        progress().round,
                        side.link().readmit))
                .toList();
    }

    @Override
    public Chunk copyOut(Range range, int size) {
        Disk.Link link = side.validLink();
        if (!link.fences.stream().allMatch(fence -> fence.authority && !fence.alone)) {
            throw MemoryServer.notReady("the old store is not open with a mirror");
        }
        List<String> ends = chunkEnd(range.from(), range.upto(), size);
        List<Integer> records = own(side.disk().rows, range.from(), ends);
        Set<Integer> withTombstones = new TreeSet<>(records);
        withTombstones.addAll(own(side.disk().versions, range.from(), ends));
        Cargo cargo = Cargo.pack(side, withTombstones);
        IntStream.range(0, link.fences.size())
                .forEach(bucket -> cargo.stamps().put(bucket, link.fences.get(bucket).stamp));
        return new Chunk(ends, new Parcel(records.size(), cargo.parcel().parts()));
    }

    @Override
    public boolean copyIn(Range range, Chunk chunk) {
        Cargo cargo = Cargo.of(chunk.parcel());
        cargo.requireMirror(side);
        Progress.Range held = stillAt(range, Pass.COPY);
        if (held == null) {
            return false;
        }
        held.copy.advance(
                id(chunk.ends()),
                Objects.equals(id(chunk.ends()), held.upto),
                chunk.parcel().size());
        List<Cargo.Item> fresh = cargo.items().stream()
                .filter(item -> !side.disk().versions.containsKey(item.key()))
                .toList();
        fresh.forEach(new MemoryOutbox(side)::store);
        new MemoryJournal(side)
                .noteChanged(fresh.stream()
                        .filter(item ->
                                !side.link().firstMark().isAfter(item.version().epoch()))
                        .map(Cargo.Item::key)
                        .toList());
        return true;
    }

    @Override
    public Digest digest(List<String> from, List<String> upto, int size) {
        List<String> ends = size > 0 ? chunkEnd(from, upto, size) : upto;
        Map<List<String>, Optional<Long>> hashes = hashes(from, ends);
        return new Digest(
                ends,
                hashes.size(),
                hashes.values().stream().map(Optional::orElseThrow).reduce(0L, (a, b) -> a ^ b));
    }

    @Override
    public Map<List<String>, Optional<Long>> hashes(List<String> from, List<String> upto) {
        Map<List<String>, Optional<Long>> hashes = new LinkedHashMap<>();
        for (int key : own(side.disk().rows, from, upto)) {
            long seed = Items.record(key, side.disk().rows.get(key)).hashCode();
            hashes.put(key(key), Optional.of(new SplittableRandom(seed).nextLong()));
        }
        return hashes;
    }

    @Override
    public List<List<String>> misfits(List<String> from, List<String> upto) {
        return own(side.disk().misfits, from, upto).stream().map(Items::key).toList();
    }

    @Override
    public List<List<String>> misfitsAfter(List<String> key, int most) {
        return misfits(key, null).stream().limit(most).toList();
    }

    @Override
    public Iterable<Parcel> parcels(Collection<List<String>> keys) {
        return List.of(pack(keys));
    }

    @Override
    public Parcel pack(Collection<List<String>> keys) {
        side.validLink();
        return Cargo.pack(side, keys.stream().map(Items::id).toList()).parcel();
    }

    @Override
    public List<Comparison> compare(Parcel theirs) {
        side.validLink();
        Disk disk = side.disk();
        return Cargo.of(theirs).items().stream()
                .map(item -> new Comparison(
                        key(item.key()),
                        item.version(),
                        disk.versionOf(item.key()),
                        disk.misfits.containsKey(item.key()) || Objects.equals(item.value(), disk.rows.get(item.key()))
                                ? null
                                : "differs"))
                .toList();
    }

    @Override
    public void saveRows(Collection<List<String>> keys) {
        side.move();
    }

    @Override
    public void resend(Collection<List<String>> keys) {
        storeThoseServed(keys.stream()
                .map(Items::id)
                .map(key -> new Cargo.Item(key, null, side.disk().rows.get(key)))
                .toList());
    }

    @Override
    public void takeBack(Parcel fromMirror) {
        storeThoseServed(Cargo.of(fromMirror).items().stream()
                .filter(item -> item.version().equals(side.disk().versionOf(item.key())))
                .filter(item -> side.server().holds(item.value()))
                .toList());
    }

    @Override
    public void beginRound(long round, String oldFingerprint) {
        if (progress().round < round) {
            progress().roundFingerprint = oldFingerprint;
        }
        progress().beginRound(round, side.server().lastKey());
    }

    @Override
    public boolean noteVerified(Range range, Digest chunk, Map<List<String>, String> differences) {
        Disk.Link link = side.validLink();
        Progress.Range held = stillAt(range, Pass.VERIFY);
        if (held == null || progress().round != range.round() || !link.readmit.equals(range.readmit())) {
            return false;
        }
        held.verify.advance(id(chunk.ends()), Objects.equals(id(chunk.ends()), held.upto), chunk.size());
        Disk.between(progress().differences, id(range.from()), id(chunk.ends())).clear();
        differences.forEach((key, kind) -> progress().differences.put(id(key), kind));
        return true;
    }

    @Override
    public void finishRound() {
        progress().finishRound();
    }

    @Override
    public void voidVerdict() {
        progress().roundVoid = true;
        progress().verdictVoid = progress().verifiedRound > 0;
    }

    @Override
    public Chunk listVersions(Epoch readmit, Epoch since, List<String> from) {
        side.requireReconciling(readmit);
        List<Integer> keys = own(side.disk().versions, from, null).stream()
                .filter(key -> !since.isAfter(side.disk().versionOf(key).epoch()))
                .toList();
        return new Chunk(null, Cargo.pack(side, keys).parcel());
    }

    @Override
    public boolean isCopied() {
        return side.link().progress.isDone(Pass.COPY);
    }

    @Override
    public List<List<String>> unknownAmong(Epoch readmit, Parcel records) {
        throw new AssertionError("no old store is emptied");
    }

    @Override
    public List<List<String>> behindOn(Epoch readmit, Parcel versions) {
        side.requireReconciling(readmit);
        return Cargo.of(versions).items().stream()
                .filter(item -> item.version().compareTo(side.disk().versionOf(item.key())) > 0)
                .filter(item -> !new MemoryTombstones(side).isSpent(item.key(), item.version()))
                .map(item -> key(item.key()))
                .toList();
    }

    @Override
    public Iterable<Parcel> packToReconcile(Epoch readmit, List<List<String>> keys) {
        side.requireReconciling(readmit);
        return parcels(keys);
    }

    /** The stored range, unless it has moved on. */
    private Progress.Range stillAt(Range range, Pass pass) {
        Progress.Range held =
                range.id() > progress().ranges.size() ? null : progress().ranges.get(range.id() - 1);
        return held != null && !held.cursor(pass).done && Objects.equals(held.from(pass), id(range.from()))
                ? held
                : null;
    }

    private List<String> chunkEnd(List<String> from, List<String> upto, int size) {
        return Disk.between(side.disk().rows, id(from), id(upto)).keySet().stream()
                .skip((long) size * side.move().slicing.linksPerShard() - 1)
                .findFirst()
                .map(Items::key)
                .orElse(upto);
    }

    private List<Integer> own(NavigableMap<Integer, ?> table, List<String> from, List<String> upto) {
        side.move();
        return Disk.between(table, id(from), id(upto)).keySet().stream()
                .filter(side::holds)
                .toList();
    }

    private Progress progress() {
        return side.link().progress;
    }

    private void storeThoseServed(List<Cargo.Item> items) {
        side.move();
        MemoryServer server = side.server();
        server.transactions.runForAgent(
                side.committer(),
                () -> items.stream()
                        .filter(item -> server.servingEpoch(item.key()) != null)
                        .map(item -> server.store(item.key(), item.value(), server.servingEpoch(item.key()), 0))
                        .toList());
    }

    static List<String> key(Integer id) {
        return id == null ? null : Items.key(id);
    }

    private static Integer id(List<String> key) {
        return key == null ? null : Items.id(key);
    }
}
