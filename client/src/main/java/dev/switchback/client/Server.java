package dev.switchback.client;

import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** One shard of one store. */
final class Server {
    private static final int MOST_ABANDONED = 32;

    private final String store;
    private final DataSource source;
    private final AtomicInteger abandoned = new AtomicInteger();
    private volatile @Nullable Map<String, @Nullable String> poolSettings;
    private volatile boolean awaitsStandbys;
    private volatile long lentNanos = System.nanoTime() - Watch.INTERVAL.toNanos();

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
        if (KnownSources.isBlindToTheCaller(source)) {
            return borrowInBackground(source);
        }
        CompletableFuture<Session> session = new CompletableFuture<>();
        Watch watch = new Watch(Thread.currentThread()::interrupt, routes, inVain);
        try (watch) {
            if (awaitPoolBehind(routes.latest() == null)) {
                borrow(source, session);
            } else {
                session.completeExceptionally(SqlFailures.noStore("it has not taken a connection", null));
            }
        } finally {
            if (watch.hasCut()) {
                Thread.interrupted();
            }
        }
        return session;
    }

    /**
     * A pool tests its idle connections one by one, and no interrupt ends that if the server hangs. So another thread goes
     * first, unless a loan has just been made. False if this one should keep out.
     *
     * @param unsure whether there are no routes, so that this server may be one that is gone for good
     */
    private boolean awaitPoolBehind(boolean unsure) {
        DataSource pool = System.nanoTime() - lentNanos < Watch.INTERVAL.toNanos()
                ? null
                : KnownSources.poolBehind(source).orElse(null);
        if (pool == null) {
            return true;
        }
        if (abandoned.get() >= MOST_ABANDONED) {
            return false;
        }
        CompletableFuture<Session> trial = borrowInBackground(pool);
        if (unsure && !Background.await(trial, Search.GLANCE)) {
            abandon(trial);
            return false;
        }
        try {
            trial.get().close(() -> {});
        } catch (ExecutionException refused) {
            // The caller's own try tells why, or does better.
        } catch (InterruptedException interrupted) {
            abandon(trial);
            Thread.currentThread().interrupt();
            return false;
        }
        return true;
    }

    private CompletableFuture<Session> borrowInBackground(DataSource lender) {
        CompletableFuture<Session> session = new CompletableFuture<>();
        if (abandoned.get() >= MOST_ABANDONED) {
            session.completeExceptionally(SqlFailures.noStore("earlier attempts to connect have not ended", null));
        } else {
            Background.CALLS.execute(() -> borrow(lender, session));
        }
        return session;
    }

    private void borrow(DataSource lender, CompletableFuture<Session> session) {
        try {
            Session loan = new Session(this, lender.getConnection());
            lentNanos = System.nanoTime();
            session.complete(loan);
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
