package dev.switchback.stores.api;

import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;

/** The old store as the commit point of the new one's transactions. Any number of these calls may run at once. */
public interface Decisions {

    /**
     * Stores all of its records and a yes, or nothing, and says which. It needs the fence at its stamps, no decision so far, and
     * versions higher than those that are there. A {@link StoreException} of kind {@code LOST} is silence, and any other is a no.
     */
    Verdict land(Sealed transaction);

    /**
     * Yes if it has landed. Otherwise not landed, which it records for good. It waits for a landing under way, and fails if the
     * seal has a stamp at which this store is not the mirror.
     */
    Verdict decide(Seal seal);

    /** The records of a transaction that has landed, as they are now. */
    Iterable<Parcel> recordsOf(Seal seal);
}
