package dev.switchback.stores.postgres.index;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ways of calling a shard's feed, which differ in who waits. */
final class FeedCalls {
    static final Duration REPLY_LIMIT = Duration.ofMinutes(2);

    private final DatasetShard datasetShard;
    private final SqlTemplate template;
    private volatile boolean installed;

    FeedCalls(DatasetShard datasetShard) {
        this.datasetShard = datasetShard;
        this.template = datasetShard.names().template();
    }

    /** Traffic comes as soon as an agent has the orders, which may be before the shard has the schema, or this format of it. */
    <T> List<T> ifInstalled(Function<Session, List<T>> query) {
        try (Session session = datasetShard.server().foreground()) {
            if (!installed) {
                if (!FeedFormat.exists(session, datasetShard.names())) {
                    return List.of();
                }
                FeedFormat.upgrade(session, datasetShard);
            }
            installed = true;
            return query.apply(session);
        } catch (StoreException e) {
            installed = false;
            throw e;
        }
    }

    /** For work that may come before any traffic or look has brought the schema up to date. */
    void upgradeOnce() {
        if (!installed) {
            ifInstalled(_ -> List.of());
        }
    }

    /** For calls that clients wait for. */
    <T> List<T> promptly(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = datasetShard.server().foreground()) {
            return session.query(template.fill(sql), reader, Parcels.parameters(values));
        }
    }

    /** See {@link Session#queryWithin}. */
    <T> List<T> patientlyWithin(int allowedBytes, String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = patient()) {
            return session.queryWithin(allowedBytes, sql, reader, Parcels.parameters(values));
        }
    }

    private Session patient() {
        Session session = datasetShard.server().background();
        session.awaitRepliesFor(REPLY_LIMIT);
        return session;
    }

    <T> List<T> patiently(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = patient()) {
            return session.query(template.fill(sql), reader, Parcels.parameters(values));
        }
    }
}
