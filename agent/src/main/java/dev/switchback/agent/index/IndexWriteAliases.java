package dev.switchback.agent.index;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.WriteAliases;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees that each shard has an open door to one layout of an index, and changes the doors to collect its tombstones. */
record IndexWriteAliases(SearchStore store, IndexLayout layout, List<Checkpoints> shards) {

    private static final Logger LOG = LoggerFactory.getLogger(IndexWriteAliases.class);

    /** Writes that are on their way to an old door get through it, and need not be sent again. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    /** Gives a door that is open. An old disk on either side may have left a shard with one that is not. */
    long keepOpen() {
        List<Checkpoints> answering = new ArrayList<>();
        List<Long> given = new ArrayList<>();
        for (Checkpoints shard : shards) {
            try {
                shard.door().ifPresent(given::add);
                answering.add(shard);
            } catch (StoreException _) {
                // The others' writes must not wait for it. Its turn comes when it is back.
            }
        }
        Set<Long> open = writeAliases().open();
        if (!open.isEmpty() && open.containsAll(given)) {
            return Collections.max(open);
        }
        long door = addAbove(open, given);
        answering.forEach(shard -> shard.useDoor(door));
        return door;
    }

    /**
     * A tombstone refuses the writes that were read before its delete. For those that are there at the mark, all such
     * writes are bound for doors that were open at the mark, or are closed already.
     */
    void collectTombstones() throws InterruptedException {
        if (!writeAliases().crowded()) {
            return;
        }
        List<Optional<Long>> given = shards.stream().map(Checkpoints::door).toList();
        SearchStore.Mark mark = store.mark(layout);
        if (given.contains(Optional.<Long>empty()) || mark.sequences().isEmpty()) {
            return;
        }
        change(given.stream().flatMap(Optional::stream).toList());
        // After a recovery the mark's numbers may have been given out again.
        if (store.mark(layout).history().equals(mark.history())) {
            writeAliases().deleteTombstones(mark);
        }
    }

    /** Afterwards no document that was read before it can land. It needs every shard, and the rights that a collection needs. */
    void shutOutLateWrites() throws InterruptedException {
        try {
            change(shards.stream()
                    .map(Checkpoints::door)
                    .flatMap(Optional::stream)
                    .toList());
        } catch (StoreException e) {
            LOG.warn("late writes to {} are not shut out: {}", layout.concreteIndex(), e.getMessage());
        }
    }

    private void change(List<Long> given) throws InterruptedException {
        Set<Long> old = writeAliases().open();
        long door = addAbove(old, given);
        shards.forEach(shard -> shard.useDoor(door));
        Thread.sleep(GRACE);
        writeAliases().close(old);
    }

    private long addAbove(Collection<Long> open, Collection<Long> given) {
        return writeAliases().add(Stream.concat(open.stream(), given.stream()).reduce(WriteAliases.FIRST, Math::max));
    }

    private WriteAliases writeAliases() {
        return store.writeAliases(layout);
    }
}
