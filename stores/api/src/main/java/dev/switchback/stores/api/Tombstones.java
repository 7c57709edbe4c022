package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets one end of a link forget deleted records. Its <em>horizon</em> is a version up to which it has every write of
 * both stores. So a record that it lacks, and that comes at no later version, has been deleted.
 */
public interface Tombstones {

    /**
     * What a store remembers in the place of its tombstones.
     *
     * @param floor every write here gets a higher counter
     * @param slices the horizon of each, or none before the first
     */
    record Horizon(long floor, List<Version> slices) {
        public static final Horizon NONE = new Horizon(0, List.of());

        /** A slice's, in a store that also has every write from before that epoch. */
        public Version of(int bucket, Epoch reached) {
            Version least = new Version(reached, 0);
            // A link of one slice has every bucket in that.
            Version own = slices.isEmpty() ? least : slices.get(bucket % slices.size());
            return least.compareTo(own) > 0 ? least : own;
        }
    }

    /**
     * A chunk of the link's version rows.
     *
     * @param ends the last key that it passed, or none at the end
     */
    record Count(long tombstones, long records, List<String> ends) {}

    Horizon horizon();

    /** In the old store, which has no misfits. */
    Count count(List<String> after);

    /** Returns true once no write that is below it can still commit, and false if writers were in the way. */
    boolean raiseFloor(long floor);

    /** False if there has been another readmit or a detach, or if this is the new store and it is not verified. */
    boolean advanceHorizon(Epoch readmit, List<Version> slices);

    /** In a readmit that has given it all that the other store has: raises its horizon to that one's. */
    void takeHorizon(Epoch readmit, List<Version> slices);

    /** Deletes a chunk's tombstones up to the horizon. Gives the last key that it passed, or nothing at the end. */
    Optional<List<String>> collect(List<String> after);

    /** A page of the keys and versions of all the link's records, written or not. */
    Ranges.Chunk listRecords(Epoch readmit, @Nullable List<String> from);

    /** Makes a tombstone again, at the readmit's epoch, for each of those records whose delete it has forgotten. */
    void recall(Epoch readmit, Parcel records);
}
