package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells whether a link's records may have changed in the new store with no write that we saw. */
public interface Loads {
    /**
     * What the old store may lack.
     *
     * @param mark stands for the loads so far, in the store's own words
     * @param after the key up to which the old store has been given them, if it has been given any
     */
    record Uncarried(String mark, @Nullable List<String> after) {}

    /** Fails as contended while one has yet to commit, and so to show. */
    void requireNoneOpen();

    Optional<Uncarried> uncarried();

    /** Of a link that serves, and is about to be closed. From now on its close fails if it meets a later load. */
    void noteSeen();

    /** Those that were so noted while the link served at a later epoch than this one, if none has come since. */
    Optional<Uncarried> seenAfter(Epoch epoch);

    /** Closes the store as a restart would, so that a readmit carries what is too large for one transaction. */
    void askForReadmit();

    /** The stores agree up to this key, or throughout if there is none. */
    void noteCarried(Uncarried loads, @Nullable List<String> upto);
}
