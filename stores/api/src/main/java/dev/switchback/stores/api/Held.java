package dev.switchback.stores.api;

import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import java.util.function.Supplier;

/**
 * A transaction of the new store that is sealed, and is still open or prepared. One that is neither committed nor rolled back is let
 * go when its {@link Committer} has returned, with its slot as it is.
 */
public interface Held {

    Sealed sealed();

    /** Waits for the old store's word, and meanwhile shows the resolvers that its holder lives. */
    default Verdict awaiting(Supplier<Verdict> landing) {
        return landing.get();
    }

    /** Fails if its session has ended or someone else has finished it. It never connects again. */
    void commit();

    /** With no decision: has it keep its locks for a while after its holder has gone, if other links have a use for that. It never fails. */
    default void leaveInDoubt() {}

    /** Empties its slot first. It fails as {@link #commit} does. */
    void rollBack();
}
