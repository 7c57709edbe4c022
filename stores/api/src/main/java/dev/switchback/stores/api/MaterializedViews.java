package dev.switchback.stores.api;

import java.util.List;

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

    /** Refreshes the view, unless it is no longer behind. */
    void catchUpWith(Age other);
}
