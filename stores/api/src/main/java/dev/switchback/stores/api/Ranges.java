package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a link's copy and verification have come, which its new store keeps. A key is its parts as text, and a null
 * bound is infinite. Only the store knows how keys sort.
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

    /** Does nothing if it has ranges, or a readmit has come since {@code readmit}. */
    void divide(Epoch readmit, Survey survey);

    /** None while a readmit is under way. */
    List<Range> unfinished(Pass pass);

    /** In the new store: whether the link's copy has finished. */
    boolean isCopied();

    void beginRound(long round, String oldFingerprint);

    /** False if the range has moved on. */
    boolean noteVerified(Range range, Contents.Digest chunk, Map<List<String>, String> differences);

    /** Gives the round its verdict if it has covered every range. */
    void finishRound();

    void voidVerdict();
}
