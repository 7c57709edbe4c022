package dev.switchback.stores.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The short way to copy and compare, for stores that have the same tables: row by row, with no records made of them.
 * One read serves any of the links that the server has. A {@code size} is the number of records for each.
 */
public interface PlainRows {
    /**
     * One link's part of a chunk.
     *
     * @param versions all that a chunk's parcel has but the records
     * @param columns in the store's own notation
     */
    record Share(int link, @Nullable List<String> ends, Parcel versions, List<ByteBuffer> columns) {
        public long bytes() {
            return versions.chars()
                    + columns.stream().mapToLong(ByteBuffer::remaining).sum();
        }
    }

    /** Unless a share is stored, nothing has changed. */
    enum Outcome {
        STORED,
        MOVED_ON,
        /** It must go as records, which can be judged one by one. */
        DECLINED
    }

    /** The other methods are for stores that give the same. Empty if this one's rows are not simply its records. */
    Optional<String> form();

    /** Leaves out a link that is not open with a mirror, and all if the chunk must go as records. */
    List<Share> copyOut(Ranges.Range range, int size, List<Integer> links);

    /** Under the guard of {@link Copies#copyIn}. */
    Outcome copyIn(Ranges.Range range, Share share);

    /** As {@link Contents#digest}, for each of the links in turn. The two give different values. */
    List<Contents.Digest> digest(
            @Nullable List<String> from, @Nullable List<String> upto, int size, List<Integer> links);
}
