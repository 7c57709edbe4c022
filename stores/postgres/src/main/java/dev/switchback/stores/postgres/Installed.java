package dev.switchback.stores.postgres;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Our state on a shard.
 *
 * @param epoch of the last orders that were carried out in full
 * @param layout the only layout, or the old one of two
 * @param expansion present once a migration's tables exist
 * @param mirror present once they are being written
 */
record Installed(
        int format,
        Epoch epoch,
        LayoutId layout,
        long generation,
        List<String> tables,
        List<Field> fields,
        @Nullable Expansion expansion,
        @Nullable LayoutId mirror,
        boolean attached,
        boolean admitted) {
    /** The version of state.sql, and of the JSON in it. */
    static final int FORMAT = 1;

    static Optional<Installed> read(Session session, Names names) {
        if (!exists(session, names)) {
            return Optional.empty();
        }
        requireKnownFormat(session, names);
        return Optional.of(session.records(names.scope().render("shard#installed"), Installed.class)
                .getFirst());
    }

    static Installed require(Session session, Names names) {
        return read(session, names)
                .orElseThrow(() ->
                        ProblemException.refused("not_adopted", "it does not hold the dataset", "adopt it again"));
    }

    static void requireKnownFormat(Session session, Names names) {
        long format = session.number("SELECT format FROM " + names.state() + ".state");
        if (format != FORMAT) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "unknown_format",
                    "the schema " + names.state() + " has format " + format + ", and this release knows only " + FORMAT,
                    null);
        }
    }

    static boolean exists(Session session, Names names) {
        return session.isTrue("SELECT to_regnamespace(?) IS NOT NULL", names.state());
    }
}
