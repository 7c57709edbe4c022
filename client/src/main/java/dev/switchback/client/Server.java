package dev.switchback.client;

import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** One shard of one store. It connects on another thread, because a pool may wait long for a server that is gone. */
final class Server {
    private static final int MOST_ABANDONED = 32;

    private final String store;
    private final DataSource source;
    private final AtomicInteger abandoned = new AtomicInteger();
    private volatile @Nullable Map<String, @Nullable String> poolSettings;

    Server(String store, DataSource source) {
        this.store = store;
        this.source = source;
    }

    String store() {
        return store;
    }

    /** Learns what the pool sets on its sessions from the first one, which the application has not yet touched. */
    void meet(Session session) throws SQLException {
        if (poolSettings == null) {
            session.connection().setAutoCommit(true);
            poolSettings = SessionState.builtInSettings(session.connection());
        }
    }

    Map<String, @Nullable String> poolSettings() {
        return Objects.requireNonNull(poolSettings);
    }

    CompletableFuture<Session> connect() {
        CompletableFuture<Session> session = new CompletableFuture<>();
        if (abandoned.get() >= MOST_ABANDONED) {
            session.completeExceptionally(SqlFailures.noStore("earlier attempts to connect have not ended", null));
            return session;
        }
        Background.runForCaller(() -> {
            try {
                session.complete(new Session(this, source.getConnection()));
            } catch (SQLException | RuntimeException failed) {
                session.completeExceptionally(failed);
            }
        });
        return session;
    }

    /** Closes the connection whenever it arrives. */
    void abandon(CompletableFuture<Session> connecting) {
        abandoned.incrementAndGet();
        var unused = connecting.whenComplete((session, failure) -> {
            abandoned.decrementAndGet();
            if (session != null) {
                session.retire();
            }
        });
    }
}
