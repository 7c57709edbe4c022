package dev.switchback.stores.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.util.PSQLState;

/**
 * If a Hikari pool's first connection breaks while it is asked for its isolation level, the pool tries to give every later one
 * the level -1, for good. This one then starts afresh. Naming a level would leave it in a pooler's sessions.
 */
final class Pool implements AutoCloseable {
    private final HikariConfig config;
    private volatile HikariDataSource source;

    Pool(HikariConfig config) {
        this.config = config;
        this.source = new HikariDataSource(config);
    }

    HikariConfig config() {
        return config;
    }

    Connection connection() throws SQLException {
        HikariDataSource asked = source;
        try {
            return asked.getConnection();
        } catch (SQLException e) {
            if (e.getCause() != null
                    && e.getCause().getCause() instanceof SQLException setup
                    && PSQLState.NOT_IMPLEMENTED.getState().equals(setup.getSQLState())) {
                replace(asked);
            }
            throw e;
        }
    }

    private synchronized void replace(HikariDataSource spoiled) {
        if (!spoiled.isClosed() && spoiled.getHikariPoolMXBean().getTotalConnections() == 0) {
            source = new HikariDataSource(config);
            spoiled.close();
        }
    }

    @Override
    public synchronized void close() {
        source.close();
    }
}
