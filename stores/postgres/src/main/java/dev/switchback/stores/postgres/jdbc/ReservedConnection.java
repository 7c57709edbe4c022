package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one of a pooler's server sessions for the resolver, by leaving an empty transaction open between its calls. Writers wait for
 * the rows of a prepared orphan, so they could otherwise hold every session while it queues behind them.
 */
final class ReservedConnection {
    private static final Logger LOG = LoggerFactory.getLogger(ReservedConnection.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Another link's call may be waiting for a lock. */
    private static final Duration WAIT_FOR_A_TURN = Duration.ofMillis(200);

    private static final Duration STANDING_DOWN = Duration.ofMinutes(10);

    /** The agents' other work has had the pooler open a further session by now, if it may. */
    private static final String POOL_HAS_OTHERS = """
            SELECT EXISTS (SELECT FROM pg_stat_activity
              WHERE datname = current_database() AND usename = session_user AND backend_type = 'client backend' AND pid <> pg_backend_pid()
                AND (state = 'idle in transaction' AND query ~ 'COMMIT AND CHAIN|^BEGIN ISOLATION') IS NOT TRUE)""";

    private final Pool pool;
    private final Semaphore turn = new Semaphore(1, true);
    private @Nullable Connection held;
    private boolean tended;
    private boolean used;
    private volatile boolean kept;
    private volatile boolean needed;
    private volatile long wantedFromNanos = System.nanoTime();

    interface Opening {
        Session open(Connection connection) throws SQLException;
    }

    ReservedConnection(Pool pool) {
        this.pool = pool;
    }

    void keep() {
        kept = true;
    }

    boolean isKept() {
        return kept;
    }

    /** Empty if it cannot be had now. An ordinary session will then show whatever is wrong. */
    Optional<Session> enter(Opening opening) {
        try {
            if (System.nanoTime() - wantedFromNanos < 0
                    || !turn.tryAcquire(WAIT_FOR_A_TURN.toMillis(), TimeUnit.MILLISECONDS)) {
                return Optional.empty();
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
        try {
            used = true;
            if (held != null && held.isClosed()) {
                letGo();
            }
            if (held == null) {
                held = pool.connection();
            }
            if (!tended) {
                tended = true;
                Thread.ofVirtual().name("foothold").start(this::tend);
            }
            return Optional.of(opening.open(held).keepingItsPlace().afterClose(turn::release));
        } catch (SQLException | StoreException e) {
            LOG.debug("no foothold in the pooler", e);
            letGo();
            turn.release();
            return Optional.empty();
        }
    }

    /** There are writes on their way, which others may be waiting for. */
    void noteNeeded() {
        needed = true;
    }

    private void tend() {
        try {
            do {
                Thread.sleep(INTERVAL);
            } while (reconsider());
        } catch (InterruptedException e) {
            LOG.debug("no longer tending the foothold", e);
        }
    }

    /** While nobody needs it, it goes to the back of the pooler's queue now and then, so that it starves no small pool and no PAUSE. */
    private boolean reconsider() throws InterruptedException {
        turn.acquire();
        try {
            tended = used;
            if (!used) {
                letGo();
            } else if (held != null && !poolHasOthers(held)) {
                wantedFromNanos = System.nanoTime() + STANDING_DOWN.toNanos();
                letGo();
            } else if (!needed && held != null) {
                endTransaction(held);
                execute(held, "BEGIN ISOLATION LEVEL READ COMMITTED");
            }
        } catch (SQLException e) {
            LOG.debug("the foothold was lost", e);
            letGo();
        }
        boolean goesOn = tended;
        used = false;
        needed = false;
        turn.release();
        return goesOn;
    }

    private static boolean poolHasOthers(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SELECT pg_stat_clear_snapshot()");
            try (ResultSet row = statement.executeQuery(POOL_HAS_OTHERS)) {
                return row.next() && row.getBoolean(1);
            }
        }
    }

    private void letGo() {
        Connection connection = held;
        held = null;
        try (connection) {
            if (connection != null && !connection.isClosed()) {
                endTransaction(connection);
            }
        } catch (SQLException e) {
            LOG.debug("the foothold was lost", e);
        }
    }

    private static void endTransaction(Connection connection) throws SQLException {
        if (Session.isInTransaction(connection)) {
            execute(connection, "ROLLBACK");
        }
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
