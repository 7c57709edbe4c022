package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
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

    /** Each waits 2 s for the host that has vanished before it tries the next. */
    private static final int LOGINS_WITH_SEVERAL_HOSTS = 4;

    private final Login login;
    private final Connections connections;
    private final Semaphore logins;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CountDownLatch closed = new CountDownLatch(1);

    /** Connects to whichever server the shard's URL leads to now. */
    public interface Login {
        Connection open() throws SQLException;
    }

    public Scout(Login login, Connections connections, boolean severalHosts) {
        this.login = login;
        this.connections = connections;
        this.logins = new Semaphore(severalHosts ? LOGINS_WITH_SEVERAL_HOSTS : 1);
    }

    /** A paused host takes the connection. When its TLS has timed out the driver tries it without, for as long as any reply may take. */
    static Scout of(Pool pool, Connections connections, boolean severalHosts) {
        Map<String, String> impatience = severalHosts ? Map.of("socketTimeout", "2") : Map.of();
        return new Scout(() -> pool.connectionApart(impatience), connections, severalHosts);
    }

    public void watch() {
        if (!started.get() && started.compareAndSet(false, true)) {
            Thread.ofVirtual().name("scout").start(this::run);
        }
    }

    private void run() {
        try {
            while (!closed.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                if (connections.areOpenButQuietFor(QUIET) && logins.tryAcquire()) {
                    Thread.startVirtualThread(this::logIn);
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
        } finally {
            logins.release();
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
