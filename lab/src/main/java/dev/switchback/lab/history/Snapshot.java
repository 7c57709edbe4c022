package dev.switchback.lab.history;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What one shard's tables held at one moment between {@code from} and {@code to}, read by SQL.
 *
 * @param shards how many its store has
 * @param settled false if the records were kept in two stores and writes were under way. It may then hold a write that
 *     the other store has yet to get, and that may never count.
 * @param contents the {@link Content} of each of the shard's keys, at index {@code key / shards}
 * @param unequalKeys records that the two layouts held differently, and rows that belonged to no record of this shard
 */
@SuppressWarnings("ArrayRecordComponent") // Millions of boxed values would dwarf the history.
public record Snapshot(
        String step,
        int shard,
        int shards,
        boolean settled,
        long from,
        long to,
        long[] contents,
        List<Long> unequalKeys) {
    /** Which layouts should hold every record. */
    public enum Layouts {
        /** Before the copy has ended, and after a detach or {@code rollback --all}. */
        OLD,
        BOTH,
        /** After contract. */
        NEW
    }

    /** The keys of which two of the snapshots hold different contents. */
    public static List<Long> disagreements(List<Snapshot> snapshots) {
        int lastKey = snapshots.stream().mapToInt(Snapshot::lastKey).max().orElse(0);
        return IntStream.rangeClosed(1, lastKey)
                .parallel()
                .filter(key -> snapshots.stream()
                                .filter(snapshot -> snapshot.covers(key))
                                .map(snapshot -> snapshot.content(key))
                                .distinct()
                                .count()
                        > 1)
                .mapToObj(Long::valueOf)
                .toList();
    }

    public Snapshot unsettled() {
        return new Snapshot(step, shard, shards, false, from, to, contents, unequalKeys);
    }

    /** For a layout that has been suspended since that moment, and so owes only what was acknowledged before it. */
    public Snapshot owedUntil(long moment) {
        return new Snapshot(step, shard, shards, settled, Math.min(from, moment), to, contents, unequalKeys);
    }

    public boolean covers(int key) {
        return key % shards == shard;
    }

    /** No key above this one has a record here. */
    public int lastKey() {
        return contents.length * shards;
    }

    /** Takes a key that it {@link #covers}. */
    public long content(int key) {
        int index = key / shards;
        return index < contents.length ? contents[index] : Content.ABSENT;
    }
}
