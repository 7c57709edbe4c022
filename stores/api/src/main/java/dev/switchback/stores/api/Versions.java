package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the records that one store of a link lacks, during a readmit. Every call fails once that is over. */
public interface Versions {

    /** The next page of versions from epoch {@code since} on. */
    Ranges.Chunk listVersions(Epoch readmit, Epoch since, @Nullable List<String> from);

    /** The keys for which it holds a lower version. */
    List<List<String>> behindOn(Epoch readmit, Parcel versions);

    /** The keys of those of a page's records that this store has no version of. */
    List<List<String>> unknownAmong(Epoch readmit, Parcel records);

    /** As {@link Contents#parcels}. */
    Iterable<Parcel> packToReconcile(Epoch readmit, List<List<String>> keys);
}
