package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The work that passes over all of a link's keys: the copy, verification and reconciling. A key is its parts as text, and
 * a null bound is infinite. Only the store knows how keys sort.
 */
public interface Ranges {

    /** The two passes whose progress the new store keeps. */
    enum Pass {
        COPY,
        VERIFY
    }

    /**
     * What is left of a range: the keys in ({@code from}, {@code upto}].
     *
     * @param done how many of its records are behind it
     * @param round the verify round when it was read
     * @param readmit the last readmit when it was read
     */
    record Range(
            int id, @Nullable List<String> from, @Nullable List<String> upto, long done, long round, Epoch readmit) {

        private static final int LARGEST_CATCHING_UP = 10_000;

        /** Inserts keep extending the last range. Its chunks grow, so that verification overtakes them. */
        public int chunkSize(int usual) {
            return upto != null ? usual : Math.clamp(usual + done / 2, usual, Math.max(usual, LARGEST_CATCHING_UP));
        }

        /** What is left after a chunk. */
        public Optional<Range> after(@Nullable List<String> ends, int records) {
            return Objects.equals(ends, upto)
                    ? Optional.empty()
                    : Optional.of(new Range(id, ends, upto, done + records, round, readmit));
        }
    }

    /** An estimate of the link's records, and bounds that share them out, in the store's own notation. */
    record Survey(long records, String bounds) {}

    /** Some records or versions, and the bound that they reach. */
    record Chunk(@Nullable List<String> ends, Parcel parcel) {}

    /** A parcel, and the keys that it answers for. */
    record Packed(List<List<String>> keys, Parcel parcel) {}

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

    Survey survey();

    /** Does nothing if it has ranges, or a readmit has come since {@code readmit}. */
    void divide(Epoch readmit, Survey survey);

    /** None while a readmit is under way. */
    List<Range> unfinished(Pass pass);

    /** In the new store: whether the link's copy has finished. */
    boolean isCopied();

    Chunk copyOut(Range range, int size);

    /** Stores those of which it holds nothing yet. False if the range has moved on. */
    boolean copyIn(Range range, Chunk chunk);

    /** Of about {@code size} records from the range's start or, with 0, of all up to {@code upto}. */
    Digest digest(@Nullable List<String> from, @Nullable List<String> upto, int size);

    /** A hash of each record, or none where its rows are not what the record gives. */
    Map<List<String>, Optional<Long>> hashes(@Nullable List<String> from, @Nullable List<String> upto);

    List<List<String>> misfits(@Nullable List<String> from, @Nullable List<String> upto);

    List<List<String>> misfitsAfter(@Nullable List<String> key, int most);

    /** Each is read only when it is asked for, and holds no more than an agent has room for. */
    Iterable<Parcel> parcels(Collection<List<String>> keys);

    /** For one record, or a few that are known to be small. */
    Parcel pack(Collection<List<String>> keys);

    List<Comparison> compare(Parcel theirs);

    /** Keeps a copy of the records' rows, before a repair overwrites them. */
    void saveRows(Collection<List<String>> keys);

    /** Sends again those that it is the authority for. */
    void resend(Collection<List<String>> keys);

    /** Takes the mirror's records for those that it is the authority for, where the versions are equal. */
    void takeBack(Parcel fromMirror);

    void beginRound(long round, String oldFingerprint);

    /** False if the range has moved on. */
    boolean noteVerified(Range range, Digest chunk, Map<List<String>, String> differences);

    /** Gives the round its verdict if it has covered every range. */
    void finishRound();

    void voidVerdict();

    /** The next page of versions from epoch {@code since} on. This and the next three fail once the readmit is over. */
    Chunk listVersions(Epoch readmit, Epoch since, @Nullable List<String> from);

    /** The keys for which it holds a lower version. */
    List<List<String>> behindOn(Epoch readmit, Parcel versions);

    /** The keys of those of a page's records that this store has no version of. */
    List<List<String>> unknownAmong(Epoch readmit, Parcel records);

    /** As {@link #parcels}. */
    Iterable<Parcel> packToReconcile(Epoch readmit, List<List<String>> keys);
}
