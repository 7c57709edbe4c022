package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for the successor of a server that has fallen silent, while all who might find it are waiting for their replies. It only
 * logs in, and {@link Connections} breaks the others if that finds another run. So a server that is merely slow loses no call.
 */
public final class Scout implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Scout.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** Even an idle server is asked something more often than this, by {@link SilentSessions}. */
    private static final Duration QUIET = SilentSessions.INTERVAL.plusMillis(250);

    private final Login login;
    private final Connections connections;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CountDownLatch closed = new CountDownLatch(1);

    /** Connects to whichever server the shard's URL leads to now. */
    public interface Login {
        Connection open() throws SQLException;
    }

    public Scout(Login login, Connections connections) {
        this.login = login;
        this.connections = connections;
    }

    public void watch() {
        if (!started.get() && started.compareAndSet(false, true)) {
            Thread.ofVirtual().name("scout").start(this::run);
        }
    }

    private void run() {
        try {
            while (!closed.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                if (connections.areOpenButQuietFor(QUIET)) {
                    logIn();
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("no longer watching for a successor", e);
        }
    }

    private void logIn() {
        try (Connection fresh = login.open()) {
            connections.opened(fresh, new Session(fresh, SessionSettings.of(fresh)));
        } catch (SQLException | StoreException e) {
            LOG.debug("found no successor of a quiet server", e);
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
