package dev.switchback.stores.api;

import dev.switchback.protocol.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares a link's records between its stores, and repairs them. A null bound is infinite. */
public interface Contents {

    /** A null {@code value} means that the chunk needs a closer look, whatever the other store says. */
    record Digest(
            @Nullable List<String> ends, int size, @Nullable Long value) {}

    /**
     * One record in both stores.
     *
     * @param kind how the new store's rows differ from the old store's record, if they do
     */
    record Comparison(
            List<String> key,
            Version theirs,
            Version ours,
            @Nullable String kind) {
        /** The rows are as the mapping says, but do not give the record back. */
        public static final String UNFIT = "unfit";

        /** How the kind begins for a record that is on the wrong old shard. */
        private static final String MISPLACED = "misplaced";

        public boolean isUnfit() {
            return UNFIT.equals(kind);
        }

        /** Whether the stores hold two records under one version, either of which the other could hold. */
        public boolean differsAtOneVersion() {
            return theirs.equals(ours) && kind != null && !kind.equals(UNFIT) && !kind.startsWith(MISPLACED);
        }
    }

    /** Of about {@code size} records from the range's start or, with 0, of all up to {@code upto}. */
    Digest digest(@Nullable List<String> from, @Nullable List<String> upto, int size);

    /** A hash of each record, or none where its rows are not what the record gives. */
    Map<List<String>, Optional<Long>> hashes(@Nullable List<String> from, @Nullable List<String> upto);

    List<List<String>> misfits(@Nullable List<String> from, @Nullable List<String> upto);

    List<List<String>> misfitsAfter(@Nullable List<String> key, int most);

    /** In the new store: the records that verification has found to differ, in the order of their keys. */
    List<List<String>> differencesAfter(@Nullable List<String> key, int most);

    /** Each is read only when it is asked for, and holds no more than an agent has room for. */
    Iterable<Parcel> parcels(Collection<List<String>> keys);

    /** For one record, or a few that are known to be small. */
    Parcel pack(Collection<List<String>> keys);

    List<Comparison> compare(Parcel theirs);

    /** Keeps a copy of the records' rows, before a repair overwrites them. */
    void saveRows(Collection<List<String>> keys);

    /** Sends again those that it is the authority for. */
    void resend(Collection<List<String>> keys);

    /** The same in one transaction, which is {@code REJECTED} if it is too large or the mirror refuses it. */
    void resendAsOne(Collection<List<String>> keys);

    /** Takes the mirror's records for those that it is the authority for, where the versions are equal. */
    void takeBack(Parcel fromMirror);
}
