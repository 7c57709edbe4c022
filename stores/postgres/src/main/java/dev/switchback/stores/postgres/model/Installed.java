package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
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
 * @param moving it takes part in a move, and has a {@link Moving}
 */
public record Installed(
        int format,
        Epoch epoch,
        LayoutId layout,
        long generation,
        List<String> tables,
        List<Field> fields,
        @Nullable Expansion expansion,
        @Nullable LayoutId mirror,
        boolean attached,
        boolean admitted,
        boolean moving) {
    /** As {@link Expansion#swapped}. */
    public boolean swapped() {
        return expansion != null && expansion.swapped();
    }

    public static Optional<Installed> read(Session session, Names names) {
        if (!exists(session, names)) {
            return Optional.empty();
        }
        requireKnownFormat(session, names);
        return Optional.of(session.records(names.template().render("shard/shard#installed"), Installed.class)
                .getFirst());
    }

    public static Installed require(Session session, Names names) {
        return read(session, names)
                .orElseThrow(() ->
                        ProblemException.refused("not_adopted", "it does not hold the dataset", "adopt it again"));
    }

    static void requireKnownFormat(Session session, Names names) {
        StoredSchema.ofShard(names).format(session);
    }

    public static void requireFormat(Session session, String schema, String table, int known) {
        requireFormat(
                "the schema " + schema, session.number("SELECT format FROM " + schema + "." + table), known, known);
    }

    public static void requireFormat(String what, long format, int first, int last) {
        if (format < first || format > last) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "unknown_format",
                    what + " has format " + format + ", and this release knows only "
                            + (first == last ? last : first + " to " + last),
                    null);
        }
    }

    public static boolean exists(Session session, Names names) {
        return session.hasSchema(names.state());
    }
}
