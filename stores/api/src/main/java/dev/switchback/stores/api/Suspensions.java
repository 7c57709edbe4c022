package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.Optional;

/** One shard's word on whether its writes wait for a layout of an index. No call takes a lock that a writer needs. */
public interface Suspensions {

    /**
     * Where the layout stands on this shard.
     *
     * @param epoch of the last step that the shard has taken, or 0
     * @param barred on shard 0, no search of it counts
     * @param overflows how often its outbox has been emptied unsent since that was last made up for
     */
    record Standing(Epoch epoch, boolean suspended, boolean barred, long overflows) {}

    /** Absent if the layout is not attached here. */
    Optional<Standing> standing();

    /**
     * Takes the step unless the shard is past it. Either kind of step bars searches.
     *
     * @return whether the shard is now at that step
     */
    boolean take(Epoch epoch, boolean suspended);

    /** On shard 0. Does nothing unless the last step is the lifting of this epoch. */
    void unbar(Epoch epoch);

    /** Empties a suspended layout's outbox if that has more than this many entries, and more than a quarter of the records. */
    boolean overflow(long entries);

    /** The layout has been sent every written record since the shard counted this many overflows. */
    void madeUpFor(long overflows);
}
