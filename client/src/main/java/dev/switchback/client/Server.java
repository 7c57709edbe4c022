package dev.switchback.client;

import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** One shard of one store. */
final class Server {
    private static final int MOST_ABANDONED = 32;

    /** These lend alike to every thread. Any other class, a subclass too, may choose a tenant by its caller's thread-locals. */
    private static final Set<String> BLIND_TO_THE_CALLER = Set.of(
            "com.zaxxer.hikari.HikariDataSource",
            "org.apache.commons.dbcp2.BasicDataSource",
            "org.postgresql.ds.PGSimpleDataSource");

    private final String store;
    private final DataSource source;
    private final AtomicInteger abandoned = new AtomicInteger();
    private volatile @Nullable Map<String, @Nullable String> poolSettings;
    private volatile boolean awaitsStandbys;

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

    /** Whether the last commit found synchronous standbys, and the function that has a commit wait for them. */
    boolean awaitsStandbys() {
        return awaitsStandbys;
    }

    void noteStandbys(boolean awaited) {
        awaitsStandbys = awaited;
    }

    /** On another thread where that is safe, because a pool may wait long for a server that is gone. This one is otherwise interrupted. */
    CompletableFuture<Session> connect(RouteCache routes, Watch.InVain inVain) {
        CompletableFuture<Session> session = new CompletableFuture<>();
        if (!BLIND_TO_THE_CALLER.contains(source.getClass().getName())) {
            Watch watch = new Watch(Thread.currentThread()::interrupt, routes, inVain);
            try (watch) {
                borrow(session);
            } finally {
                if (watch.hasCut()) {
                    Thread.interrupted();
                }
            }
        } else if (abandoned.get() >= MOST_ABANDONED) {
            session.completeExceptionally(SqlFailures.noStore("earlier attempts to connect have not ended", null));
        } else {
            Background.CALLS.execute(() -> borrow(session));
        }
        return session;
    }

    private void borrow(CompletableFuture<Session> session) {
        try {
            session.complete(new Session(this, source.getConnection()));
        } catch (SQLException | RuntimeException failed) {
            session.completeExceptionally(failed);
        }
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
