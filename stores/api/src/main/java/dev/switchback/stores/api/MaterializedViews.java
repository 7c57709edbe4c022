package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Optional;

/** One store's materialized views. Their rows are no records, so each store computes its own. */
public interface MaterializedViews {
    /** A view's rows are as late as so many of the refreshes that the old store was given, and the new one. */
    record Age(String name, boolean filled, long ofOld, long ofNew) {
        public boolean isBehind(Age other) {
            return ofOld < other.ofOld || ofNew < other.ofNew;
        }
    }

    /** In the order in which they were made. The new store has none until its copy is whole. */
    List<Age> ages();

    /**
     * Refreshes the view, unless it is no longer behind. If its query fails, that becomes the {@link #fault}. It fails while the store may
     * lack records.
     *
     * @param hasAllRecords its readmit has sent them, and is about to end
     * @return false if the view has to stay behind until the store's records are right
     */
    boolean catchUpWith(Age other, boolean hasAllRecords);

    Optional<Blocker> fault();

    /** In the old store: the new one had these when it closed for the detach of this epoch. */
    void learnLastAges(List<Age> ofNew, Epoch detach);

    /** In the old store: has readers wait at the views that may lack a refresh of the new store's. */
    Doubtful holdDoubtful();

    interface Doubtful {
        /** Refreshes them if the store is detached, and lets their readers go on. Says whether no doubt is left. */
        boolean recompute();
    }
}
