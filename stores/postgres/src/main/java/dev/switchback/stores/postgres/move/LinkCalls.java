package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.sql.Scope;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls a move's functions for one link, on the sessions for background work. */
record LinkCalls(Site site, int link) {
    private static final Duration REPLY_LIMIT = Duration.ofMinutes(2);

    Ranges.Chunk chunk(String function, @Nullable Object... values) {
        return call(
                        "SELECT ends, (parcel).* FROM ${code}." + function,
                        row -> new Ranges.Chunk(Parcels.texts(row, 1), Parcels.read(row, 2)),
                        values)
                .getFirst();
    }

    Parcel parcel(String function, @Nullable Object... values) {
        return call("SELECT * FROM ${code}." + function, row -> Parcels.read(row, 1), values)
                .getFirst();
    }

    boolean ask(String function, @Nullable Object... values) {
        return call("SELECT ${code}." + function, row -> row.getBoolean(1), values)
                .getFirst();
    }

    void run(String function, @Nullable Object... values) {
        call("SELECT ${code}." + function, _ -> true, values);
    }

    <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = session()) {
            return session.query(
                    new Scope().with("code", site.names().code()).fill(sql), reader, Parcels.parameters(values));
        }
    }

    Session session() {
        Session session = site.server().background();
        session.awaitRepliesFor(REPLY_LIMIT);
        return session;
    }
}
