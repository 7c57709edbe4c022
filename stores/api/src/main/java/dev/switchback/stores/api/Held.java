package dev.switchback.stores.api;

import dev.switchback.protocol.data.Sealed;

/**
 * A transaction of the new store that is sealed, and is still open or prepared. One that is neither committed nor rolled back is let
 * go when its {@link Committer} has returned, with its slot as it is.
 */
public interface Held {

    Sealed sealed();

    /** Fails if its session has ended or someone else has finished it. It never connects again. */
    void commit();

    /** Empties its slot first. It fails as {@link #commit} does. */
    void rollBack();
}
