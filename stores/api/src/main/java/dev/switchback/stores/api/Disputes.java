package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end's part in deciding on records whose versions cannot say which store is right. One store gives way and the other
 * prevails, after which the versions can. Each call that names a readmit fails once that is over.
 */
public interface Disputes {
    /** The keys in ({@code from}, {@code upto}]. A null bound is infinite. */
    record Span(@Nullable List<String> from, @Nullable List<String> upto) {}

    /** The last one that the store has taken in, or 0. */
    int amendment();

    /** In the new store: where the link's copy has passed. */
    List<Span> copied();

    /** Saves its rows of these records, and returns their keys. It leaves out those with values that an amendment has yet to carry. */
    List<List<String>> giveWay(Epoch readmit, List<List<String>> keys);

    /** The same for a store whose rival {@link #holdsAmendedValues}. What it has yet to carry is then outdated too. */
    default List<List<String>> giveWayWithOwed(Epoch readmit, List<List<String>> keys) {
        return giveWay(readmit, keys);
    }

    /** For once both stores have carried all that this amendment found. */
    default void noteAmendedValuesHeld(int amendment) {}

    /** Whether that was noted of its last amendment. */
    default boolean holdsAmendedValues() {
        return false;
    }

    /** Gives its records a version of the readmit's epoch, unless they have one. */
    void prevail(Epoch readmit, List<List<String>> keys);

    /** In the new store: the records that it wrote before that detach, and that the old store is not known to have taken. */
    List<List<String>> abandoned(Epoch detach);

    /** For once those records have been replaced. */
    void forgetAbandoned(Epoch readmit, Epoch detach);

    /** In the old store: whether a write has given way to another in a readmit after this epoch, and is still saved. */
    boolean hasDisplacedAfter(Epoch epoch);

    /** For parcels of the same keys, whatever their versions. */
    boolean haveSameRecords(Parcel one, Parcel other);
}
