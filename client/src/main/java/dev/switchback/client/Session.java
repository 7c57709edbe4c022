package dev.switchback.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * A connection to one server. Between transactions it is in auto-commit mode, so that a question about metadata opens no
 * transaction ahead of the begin statement.
 */
final class Session {
    private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);

    private final Server server;
    private final Connection connection;
    private volatile boolean broken;
    private long settingsUpTo;
    private int statements;
    private boolean retired;

    Session(Server server, Connection connection) {
        this.server = server;
        this.connection = connection;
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

    /** Closes it once no statement has results on it, and in the background, because its server may hang. */
    void retire() {
        retired = true;
        if (statements == 0) {
            Background.CALLS.execute(this::close);
        }
    }

    /** A pool restores the connection's settings when it takes it back, which a server that hangs never confirms. */
    void close() {
        ScheduledFuture<?> deadline = Background.TIMER.schedule(
                () -> Background.CALLS.execute(this::cut), CLOSE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        try {
            connection.close();
        } catch (SQLException alreadyBroken) {
            // No transaction is open, so nothing depends on how it ends.
        } finally {
            deadline.cancel(false);
        }
    }
}
