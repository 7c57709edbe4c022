package dev.switchback.lab.history;

import dev.switchback.protocol.Version;
import org.jspecify.annotations.Nullable;

/** A {@link Version} in one {@code long} that sorts as it does, so that a history holds no object for each. */
public final class PackedVersions {
    /** The version of a record that nobody has written since its dataset's first adoption. */
    public static final long FIRST = 0;

    public static final long NONE = -1;

    private static final int COUNTER_BITS = 44;

    private PackedVersions() {}

    public static long of(long epoch, long counter) {
        if (counter >>> COUNTER_BITS != 0 || epoch >>> (Long.SIZE - 1 - COUNTER_BITS) != 0) {
            throw new IllegalArgumentException("version " + epoch + "." + counter + " is too large for the history");
        }
        return epoch << COUNTER_BITS | counter;
    }

    public static long fromEtag(@Nullable String etag) {
        if (etag == null) {
            return NONE;
        }
        Version version = Version.parse(etag.replace("\"", ""));
        return of(version.epoch().value(), version.counter());
    }

    /** Nobody has written the record since adoption. In a dataset that was adopted before, that is not {@link #FIRST}. */
    public static boolean isUnwritten(long version) {
        return version >= FIRST && version == of(epoch(version), 0);
    }

    public static long epoch(long version) {
        return version >>> COUNTER_BITS;
    }

    public static long counter(long version) {
        return version & ((1L << COUNTER_BITS) - 1);
    }

    public static String text(long version) {
        return epoch(version) + "." + counter(version);
    }
}
