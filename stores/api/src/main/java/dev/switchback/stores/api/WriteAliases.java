package dev.switchback.stores.api;

import java.util.Set;

/**
 * The ways by which writes enter one layout of an index. A document goes through the door that its shard named when
 * it was read, so once a door is closed, nothing that was read before the shards moved on can land.
 */
public interface WriteAliases {
    /** The one that a layout begins with. */
    long FIRST = 0;

    Set<Long> open();

    /** Opens one whose number is above this, and has never been used. */
    long add(long above);

    /** Returns once no write that came through them is under way. */
    void close(Set<Long> writeAliases);

    /** Whether there are enough tombstones to be worth a change of doors. It fails if {@link #close} would be forbidden. */
    boolean crowded();

    /** Deletes the tombstones that were there at the mark. Every door that was open after it must have been closed. */
    void deleteTombstones(SearchStore.Mark mark);
}
