package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the old store of a link sends its writes to the new one. The other way is {@link Decisions}, but for a readmit, in which either
 * store may {@link #land} records.
 */
public interface Outbox {

    /**
     * The outbox and the fences, from one snapshot.
     *
     * @param admittedAt the epoch since which the server has not restarted
     * @param more the parcel is only a part of the outbox
     * @param firstCovered how many of the keys that were to go first, from their start, it leaves nothing out for, but the held
     * @param bulk the backlog has more than a parcel can hold that belongs together, and goes by a {@link Deposit}
     * @param held those of the keys that were to go first that must wait until it is committed
     * @param owesCeilings a sequence has been drawn from or set, and the parcel does not tell of that; see {@link Sequences}
     * @param cursor for {@link #takeAfter}, if the store gives one
     * @param deposited large transactions that are in a committed deposit. If there are any, the parcel leaves out no other.
     */
    record Taken(
            Epoch admittedAt,
            boolean reconciling,
            boolean alone,
            List<Epoch> epochs,
            boolean more,
            Parcel parcel,
            int firstCovered,
            boolean bulk,
            Set<List<String>> held,
            boolean owesCeilings,
            @Nullable String cursor,
            List<Long> deposited) {

        public static final int ALL = Integer.MAX_VALUE;

        public Taken(
                Epoch admittedAt, boolean reconciling, boolean alone, List<Epoch> epochs, boolean more, Parcel parcel) {
            this(admittedAt, reconciling, alone, epochs, more, parcel, ALL, false, Set.of(), false, null, List.of());
        }
    }

    /** Fails unless the fences are valid. Of a backlog, it takes the records in {@code first} too, as far as they fit. */
    Taken take(Collection<List<String>> first);

    /** The same, but it may pass over the entries of the take that gave the cursor. Those must have landed, and be about to be cleared. */
    default Taken takeAfter(String cursor) {
        return take(List.of());
    }

    /**
     * Stores the records that are newer than its own, if its fences are exactly (stamp, mirror). The new store keeps those that it cannot
     * hold as misfits, and the old one fails with {@link StoreException#CANNOT_TAKE_BACK}.
     */
    void land(Parcel parcel);

    /** In the new store. Empty while another is being made, or has yet to land. */
    Optional<Deposit> beginDeposit();

    /** In the old store: adds the whole outbox from one snapshot, and commits. Its records may then be taken apart. */
    void fill(Deposit deposit);

    /** In the new store: lands one deposited part, and gives its versions to {@link #clear}. Its size is 0 if none was left. */
    Parcel landDeposited();

    /** Removes the entries that a parcel which has landed covers. */
    void clear(Parcel landed);

    /**
     * In the new store: stores these in one transaction, and says whether it has stored them all. It declines whatever is unusual,
     * and keeps no misfit.
     */
    boolean landOwn(List<OwnParcel> parcels);

    /** As {@link #clear}, for own parcels. */
    void clearOwn(Map<List<String>, Version> landed);

    /** Whether SQL or a batch may have left an entry. It costs far less than a take. */
    boolean holdsTransactions();

    /** Those of the server's links, not only this one, that may have an entry of any kind. */
    List<Integer> linksWithEntries();

    /** Keeps only each record's last entry, so that an outage costs one entry for each record, not each write. */
    void thin();

    /** Reclaims the space of cleared entries, which would slow every take. */
    void compact();
}
