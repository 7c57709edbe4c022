package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexOrders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's part of a search index: its documents, outbox and progress. Every call may fail with a {@link StoreException}. */
public interface Feed {
    int KEYS_AT_ONCE = 1_000;

    /** Names one version of one record. */
    sealed interface Versioned {
        List<String> key();

        Version version();
    }

    /**
     * A record's document at its version.
     *
     * @param source absent if the record has none, or does not exist
     * @param failure why the document could not be made, if so
     * @param door the only one of the layout's {@link WriteAliases} that it may go through
     */
    record Entry(
            List<String> key,
            Version version,
            @Nullable String source,
            @Nullable String failure,
            long door) implements Versioned {

        public Stamp stamp() {
            return new Stamp(key, version);
        }
    }

    /**
     * As many documents as an agent has room for at once. A key that has several spellings may have an entry for each.
     *
     * @param passed how many of the keys, from the first, they are the documents of
     * @param more further keys follow, or may
     */
    record Batch(List<Entry> entries, int passed, boolean more) {}

    /** A record's version, without its document. */
    record Stamp(List<String> key, Version version) implements Versioned {}

    /** How far one layout has come. */
    record Progress(MirrorFacts facts, long round, long totalRecords, long copiedRecords, long verifiedRecords) {}

    /**
     * What the shard holds of the index.
     *
     * @param epoch of the orders that it last applied, or 0 if it holds nothing
     * @param datasetEpoch of the dataset's orders that it last applied
     * @param outdated {@link #apply} has a table to guard that a migration added
     */
    record Seen(
            long number,
            Epoch epoch,
            Epoch datasetEpoch,
            boolean outdated,
            List<Progress> layouts,
            Duration replicaLag) {}

    /**
     * The search fence.
     *
     * @param epoch of the route that it is open at, or last was
     * @param closedFor the epoch of the latest switch that has closed it
     * @param turn rises with each change
     * @param serving the layout that it is open on, or last was
     * @param barred the layouts that are suspended, on which it cannot open
     */
    record Fence(
            Epoch epoch,
            Epoch closedFor,
            long turn,
            boolean open,
            @Nullable LayoutId serving,
            List<LayoutId> barred) {}

    /** Some documents as a plan would make them, the fields that each has, and an estimate of the dataset's records. */
    record Sample(long records, List<String> fields, List<Entry> entries, double seconds) {}

    Sessions sessions();

    /** Counts the copy as done, for a shard whose records another has sent already. */
    void skipCopy(LayoutId layout);

    List<List<String>> misfitsAfter(LayoutId layout, @Nullable List<String> key, int most);

    Checkpoints checkpoints(LayoutId layout);

    Source source(LayoutId layout);

    Suspensions suspensions(LayoutId layout);

    Verification verification(LayoutId layout);

    Seen look();

    /** For looks at the shard, at its search fence, and at its {@link Source}. */
    Watch watch();

    /** Starts and stops feeding layouts, unless the shard has these orders or later ones. */
    void apply(IndexOrders orders, LockAttempt attempt);

    /** Whether the shard holds the dataset, and has applied no orders since the layout was added. */
    boolean predates(LayoutId layout);

    /** A batch's documents, of up to {@code limit} of the keys in the layout's outbox. None if it is not attached here. */
    default List<Entry> take(LayoutId layout, int limit) {
        return take(layout, limit, List.of()).entries();
    }

    /** The same, as if the entries of exactly these versions had been cleared. */
    Batch take(LayoutId layout, int limit, List<Stamp> held);

    /** Removes the outbox's entries up to these versions. */
    void clear(LayoutId layout, List<? extends Versioned> landed);

    /** Removes all but each record's last entry. */
    void thin(LayoutId layout);

    /** Reclaims the space of cleared entries. */
    void compact();

    /** Of the first of these keys. */
    Batch documents(LayoutId layout, List<List<String>> keys);

    /** Gives all of their documents to {@code work}, and holds one batch at a time. */
    default void forEachBatch(LayoutId layout, List<List<String>> keys, Consumer<List<Entry>> work) {
        for (int done = 0; done < keys.size(); ) {
            Batch batch = documents(layout, keys.subList(done, Math.min(keys.size(), done + KEYS_AT_ONCE)));
            try (var _ = ByteBudget.besideTheLastRead()) {
                work.accept(batch.entries());
            }
            done += batch.passed();
        }
    }

    /** Of up to {@code size} records from the range's start, in order. */
    Batch documents(LayoutId layout, Ranges.Range range, int size);

    /** Records those with a failure as misfits, and forgets that the others were. */
    void noteMisfits(LayoutId layout, List<Entry> entries);

    /** Which of these records are misfits now. */
    Set<List<String>> misfits(LayoutId layout, List<List<String>> keys);

    /** Gives the record a version above this one, which posts it, unless it has one by now. False if its slice has not reached that epoch. */
    boolean leap(List<String> key, Version past);

    /** The positions of the keys that no record has, each with whether it is a key at all. */
    Map<Integer, Boolean> absent(List<List<String>> keys);

    void divide(LayoutId layout);

    List<Ranges.Range> unfinished(LayoutId layout, Ranges.Pass pass);

    /** False if the range has moved on. */
    boolean advance(LayoutId layout, Ranges.Pass pass, Ranges.Range range, @Nullable List<String> ends, int records);

    /** On shard 0. Closed if it holds nothing of the index. */
    Fence fence();

    /** Returns the new turn, unless the fence has changed since it was read, or is past the epoch. */
    OptionalLong close(Fence seen, Epoch epoch);

    /** Does nothing unless the fence is still closed at that turn, and the layout is not barred. */
    void open(long turn, Route route);

    /** One small durable write, whose time stands in for that of traffic which the agent cannot see. */
    Duration probe();

    /** Returns once the server has answered something that takes no work and no lock. */
    void ping();
}
