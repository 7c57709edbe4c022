package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How one end of a link sends its writes to the other, and receives the other's. */
public interface Outbox {

    /** The reason for undoing a write that is not at fault, and may be sent again. */
    String BUSY = "a row that it needs in the old store was locked";

    /** Begins the reason for undoing a transaction that has written other tables too. */
    String PARTLY = "its writes to the dataset were undone, and those to other tables stay: ";

    /** Given in the place of such a reason, for a write that stands. See {@link #noteUnconfirmed}. */
    String UNCONFIRMED =
            "a foreign key or trigger wrote a dataset that is moving, whose new store has not confirmed that";

    /**
     * The outbox and the fences, from one snapshot.
     *
     * @param admittedAt the epoch since which the server has not restarted
     * @param mark how many writes have been undone
     * @param more the parcel is only a part of the outbox
     * @param firstCovered how many of the keys that were to go first, from their start, it leaves nothing out for
     */
    record Taken(
            Epoch admittedAt,
            boolean reconciling,
            boolean alone,
            List<Epoch> epochs,
            long mark,
            boolean more,
            Parcel parcel,
            int firstCovered) {

        public static final int ALL = Integer.MAX_VALUE;

        public Taken(
                Epoch admittedAt,
                boolean reconciling,
                boolean alone,
                List<Epoch> epochs,
                long mark,
                boolean more,
                Parcel parcel) {
            this(admittedAt, reconciling, alone, epochs, mark, more, parcel, ALL);
        }
    }

    /** The old store's own records, for the keys whose new versions it will never take, or for a parcel's worth of whole transactions. */
    record Rejection(Parcel held, List<String> reasons) {}

    /** Fails unless the fences are valid. Of a backlog, the old store takes the records in {@code first} too, as far as they fit. */
    Taken take(Collection<List<String>> first);

    /** Stores the records that are newer than its own, if its fences are exactly (stamp, mirror). */
    Optional<Rejection> land(Parcel parcel);

    /** Removes the entries that a parcel which has landed covers. False, with none removed, if a stamp has changed since. */
    boolean clear(Parcel landed);

    /**
     * Stores these in one transaction, and says whether it has stored them all. It declines whatever is unusual, and
     * neither rejects a record nor keeps a misfit.
     */
    boolean landOwn(List<OwnParcel> parcels);

    /** As {@link #clear}, for own parcels. The new store stops, with false, at one that it has no entry for at its stamp. */
    boolean clearOwn(Map<List<String>, Version> landed);

    /** Whether SQL or a batch may have left an entry. It costs far less than a take. */
    boolean holdsTransactions();

    /** Puts the mirror's records back as new versions, unless something has changed since they were sent. */
    void undo(Parcel sent, Rejection rejection);

    /** In the new store: raises the mark, and has {@code whyUndone} give {@link #UNCONFIRMED} for the parcel's writes. */
    void noteUnconfirmed(Parcel landed);

    /** Why this version was undone, if it has been since the mark. Fails if the server has restarted since it settled. */
    Optional<String> whyUndone(Taken settled, long mark, List<String> key, Version version);

    /** Why this SQL transaction's writes were undone, if they have been since the mark. */
    Optional<String> whyUndone(Taken settled, long mark, long transaction);

    /** In the old store: keeps only each record's last entry, so that an outage costs one entry for each record, not each write. */
    void thin();

    /** Reclaims the space of cleared entries, which would slow every take. */
    void compact();
}
