package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ways of calling a shard's feed, which differ in who waits. */
final class FeedCalls {
    static final Duration REPLY_LIMIT = Duration.ofMinutes(2);

    private final DatasetShard datasetShard;
    private final SqlTemplate template;
    private final Map<LayoutId, String> unchangedAt = new ConcurrentHashMap<>();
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

    /** By layout: the digest of its source at which that was last found unchanged. */
    Map<LayoutId, String> unchangedAt() {
        return unchangedAt;
    }

    /** For a call that reads the facts, and is made again and again. False under functions that know none. */
    boolean noteFacts(Session session) {
        if (!Facts.areKept(session, datasetShard.names())) {
            return false;
        }
        try {
            session.query(template.render("index/feed_sources#note_facts"), _ -> true);
        } catch (StoreException e) {
            // A server that takes no writes is searched all the same.
            if (e.kind() == StoreException.Kind.LOST || e.kind() == StoreException.Kind.UNREACHABLE) {
                throw e;
            }
        }
        return true;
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
