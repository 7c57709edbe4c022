package dev.switchback.stores.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Asks one server whether it is running. One answer serves all who are waiting, so they need a single connection. */
final class Pings implements AutoCloseable {
    private final Pool pool;
    private final AtomicLong answers = new AtomicLong();

    Pings(Pool pool) {
        this.pool = pool;
    }

    void ping() {
        long before = answers.get();
        synchronized (this) {
            while (answers.get() == before) {
                ask();
            }
        }
    }

    /** For one quick question. */
    Session session() throws SQLException {
        Connection connection = pool.connection();
        try {
            return new Session(connection, SessionSettings.of(connection));
        } catch (SQLException | RuntimeException e) {
            try (connection) {
                throw e;
            }
        }
    }

    private void ask() {
        try (Connection connection = pool.connection();
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT 1");
            answers.incrementAndGet();
        } catch (SQLException e) {
            // A pool that is still logging in gives no cause, and a login has a time limit of its own.
            if (!(e instanceof SQLTransientConnectionException) || e.getCause() != null) {
                throw Server.unreachable(Objects.requireNonNullElse(e.getCause(), e));
            }
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
