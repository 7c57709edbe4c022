package dev.switchback.stores.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one shard remembers of how much a layout of an index is known to hold, in case the index's disk goes back. */
public interface Checkpoints {

    /**
     * The last checkpoint of the whole layout.
     *
     * @param witness a disk that has it has all that came before each shard's {@link Place}
     * @param runs these have lost nothing
     */
    record Trust(long witness, SearchStore.Runs runs) {}

    /**
     * How far the shard had come at some moment.
     *
     * @param horizon the index had taken every write of the transactions before this one
     * @param unposted rises with each document that is sent past the outbox, as the copy and a repair do
     * @param keptWitness the latest that the shard has been told of, or 0
     */
    record Place(long horizon, long unposted, long keptWitness) {}

    /** On shard 0. Absent before the first checkpoint, and once the layout is detached. */
    Optional<Trust> trust();

    /** On shard 0. False unless the last witness is still {@code lastWitness}, which is 0 if there was none. */
    boolean replaceTrust(long lastWitness, Trust next);

    /** Absent if the layout is not attached here. */
    Optional<Place> place();

    /** For a place that was read before this trusted witness was written. */
    void keep(Place place, long witness);

    /** The one of the layout's {@link WriteAliases} that documents are read for. Absent if the layout is not attached here. */
    Optional<Long> door();

    /** Does nothing if it has a later one. */
    void useDoor(long door);

    /** After a repair has changed the index. */
    void noteRepair();

    /** Whether the writes since the place that was kept are all that a disk with its witness can lack, or a first verification is still to come. */
    boolean writesSuffice();

    /** Whether the copy has ended. */
    boolean copied();

    /**
     * The next versions in order, those of deleted records included. Empty only at the end.
     *
     * @param recent leaves out nearly all of those that were written before the place that was kept
     */
    List<Feed.Stamp> versionsAfter(@Nullable List<String> key, boolean recent);

    /** On shard 0. The index was found on an old disk. */
    void voidVerdict();

    /** On shard 0: the filter that the index's stable alias was last seen with, in case the cluster loses that alias. */
    Optional<String> aliasFilter();

    void keepAliasFilter(@Nullable String filter);
}
