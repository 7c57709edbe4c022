package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Optional;

/**
 * The keys that one end of a link has sent or taken lately. Both ends keep <em>marks</em>, up to which each holds all that the
 * other's journal names. So two disks with a mark in common can differ only in the records that are named after it.
 */
public interface Journal {

    /**
     * A place in each store's journal, both read after that readmit and before any other.
     *
     * @param wholeAfter the journal of the store that keeps this mark tells of every change past that place
     */
    record Mark(Epoch readmit, long inOld, long inNew, long wholeAfter) {}

    /**
     * What a disk remembers of having been in step with the other store.
     *
     * @param marks the last one under each readmit, oldest first
     * @param isUnfilled an old store that was built again from empty tables, and has not been in step since
     */
    record Past(List<Mark> marks, boolean isUnfilled) {
        public Epoch first() {
            return marks.isEmpty() ? Epoch.NONE : marks.getFirst().readmit();
        }

        public Epoch last() {
            return marks.isEmpty() ? Epoch.NONE : marks.getLast().readmit();
        }

        /** Whether the other disk has been in step since this one last was. */
        public boolean isBefore(Past other) {
            return other.last().isAfter(last()) || (other.last().equals(last()) && places() < other.places());
        }

        /** Whether its store has stopped posting its writes since it was last in step. */
        public boolean isBrokenOff() {
            return !marks.isEmpty() && marks.getLast().wholeAfter() == Long.MAX_VALUE;
        }

        private long places() {
            return marks.isEmpty()
                    ? 0
                    : marks.getLast().inOld() + marks.getLast().inNew();
        }
    }

    Past past();

    Disputes disputes();

    /** The last place. Nothing unless the store has finished that readmit, and has neither restarted nor gone on alone since. */
    Optional<Long> end(Epoch readmit);

    /**
     * False under the same conditions, or if a fence is being raised. It forgets the oldest keys, but keeps as many as the store
     * has versions, and at least {@code leastKept}.
     */
    boolean setMark(Epoch readmit, long inOld, long inNew, long leastKept);

    /** A page of the versions of the records that are named after a place, under a mark. Its bound is the next page's place. */
    Ranges.Chunk listChanged(Epoch readmit, Epoch marked, long place);

    /** The versions of those of a page's records that this store has. */
    Parcel recordsAmong(Epoch readmit, Parcel page);

    /** Some of the keys that plain SQL wrote in the old store, on a disk that knew nothing of the move. None once all are settled. */
    List<List<String>> unfenced();

    /** The new store's records for the first of those keys, as many as fill a parcel, where it can tell. */
    Ranges.Packed packRivals(Epoch readmit, List<List<String>> keys);

    /**
     * Posts those writes at the readmit's epoch. Where the new store's record has changed too, the authority's stands, and the other
     * is saved and reported.
     *
     * @param isAuthority for each slice, whether the old store is to open for it
     */
    void settleUnfenced(Epoch readmit, List<List<String>> keys, Parcel rivals, List<Boolean> isAuthority);
}
