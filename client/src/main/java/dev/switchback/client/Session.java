package dev.switchback.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one server. Between transactions it is in auto-commit mode, so that a question about metadata opens no
 * transaction ahead of the begin statement. The exception is one whose driver the application can reach: see {@link #expose}.
 */
final class Session {
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

    private final Server server;
    private final Connection connection;
    private final boolean poolAutoCommit;
    private volatile boolean broken;
    private long settingsUpTo;
    private int statements;
    private boolean retired;
    private volatile boolean used;
    private @Nullable Object driver;
    private boolean awaitingDriver;

    Session(Server server, Connection connection) throws SQLException {
        this.server = server;
        this.connection = connection;
        this.poolAutoCommit = connection.getAutoCommit();
    }

    boolean poolAutoCommit() {
        return poolAutoCommit;
    }

    /** It has been given some of the application's settings or SQL. */
    void markUsed() {
        used = true;
    }

    boolean isUsed() {
        return used;
    }

    /** The application has the driver's own connection, and may use it in later transactions too, as with a CopyManager. */
    void expose(@Nullable Object unwrapped) {
        driver = unwrapped;
    }

    boolean isExposed() {
        return driver != null;
    }

    /** Between transactions: what the application then does through the driver waits for its commit or rollback. */
    void awaitDriver() {
        try {
            if (driver != null && !isBroken()) {
                connection.setAutoCommit(false);
                awaitingDriver = true;
            }
        } catch (SQLException failed) {
            cut();
        }
    }

    /** The driver is the application's, so we cannot name its types. */
    boolean isInDriversTransaction() {
        try {
            return awaitingDriver
                    && driver != null
                    && !String.valueOf(driver.getClass()
                                    .getMethod("getTransactionState")
                                    .invoke(driver))
                            .equals("IDLE");
        } catch (ReflectiveOperationException cannotTell) {
            return true;
        }
    }

    Server server() {
        return server;
    }

    Connection connection() {
        return connection;
    }

    boolean isBroken() {
        try {
            return broken || connection.isClosed();
        } catch (SQLException unusable) {
            return true;
        }
    }

    /** Whether this failure is the loss of the connection. A pool also drops one for an error that the server answered with. */
    boolean isLostIn(SQLException failure) {
        return broken || (isBroken() && (failure.getSQLState() == null || SqlFailures.is(failure, "08", "57P")));
    }

    /** The number of the last of the application's {@link Settings} that it has. */
    long settingsUpTo() {
        return settingsUpTo;
    }

    void hasSettingsUpTo(long number) {
        settingsUpTo = number;
    }

    /** Never fails: the server rolls back for a connection that is cut. */
    void rollBack() {
        awaitingDriver = false;
        try {
            if (!connection.getAutoCommit()) {
                connection.rollback();
                connection.setAutoCommit(true);
            }
        } catch (SQLException failed) {
            cut();
        }
    }

    /** From any thread. A call that is waiting for the server fails. */
    void cut() {
        broken = true;
        try {
            connection.abort(Runnable::run);
            // A pool learns that a connection is dead only from an error that passes through it.
            connection.rollback();
        } catch (SQLException expected) {
            // It is closed either way.
        }
    }

    void statementOpened() {
        statements++;
    }

    void statementClosed() {
        if (--statements == 0 && retired) {
            retire();
        }
    }

    /**
     * Closes it once no statement has results on it, and in the background, because its server may hang. If it has been used, its pool
     * must drop it: the application will undo what it did on another session, and DISCARD ALL would undo the pool's own set-up.
     */
    void retire() {
        retired = true;
        if (driver != null) {
            cut();
        }
        if (statements == 0) {
            Background.CALLS.execute(() -> close(used ? this::cut : () -> {}));
        }
    }

    /** Whether a retired session is still ours, because of its statements. */
    boolean lingers() {
        return statements > 0 && !isBroken();
    }

    /** For one that {@link #lingers}. */
    void resume() {
        retired = false;
    }

    interface LastStep {
        void run() throws SQLException;
    }

    /** A pool restores the connection's settings when it takes it back, which a server that hangs never confirms. */
    void close(LastStep first) {
        ScheduledFuture<?> deadline = Background.TIMER.schedule(
                () -> Background.CALLS.execute(this::cut), CLOSE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        try {
            first.run();
        } catch (SQLException unfitForThePool) {
            cut();
        }
        try {
            connection.close();
        } catch (SQLException alreadyBroken) {
            // No transaction is open, so nothing depends on how it ends.
        } finally {
            deadline.cancel(false);
        }
    }
}
