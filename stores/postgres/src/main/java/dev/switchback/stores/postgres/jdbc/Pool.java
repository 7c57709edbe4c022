package dev.switchback.stores.postgres.jdbc;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.PSQLState;

/**
 * If a Hikari pool's first connection breaks while it is asked for its isolation level, the pool tries to give every later one
 * the level -1, for good. This one then starts afresh. Naming a level would leave it in a pooler's sessions.
 */
final class Pool implements AutoCloseable {
    /** Each pool would have a thread of its own for this, and an agent has five pools for each server. */
    private static final ScheduledThreadPoolExecutor HOUSEKEEPING = housekeeping();

    private final HikariConfig config;
    private final Turns turns;
    private volatile HikariDataSource source;

    Pool(HikariConfig config) {
        this.config = config;
        config.setScheduledExecutor(HOUSEKEEPING);
        if (config.getDataSourceProperties().containsKey("targetServerType")) {
            config.setDataSource(new Searching());
        }
        this.turns = new Turns(config.getMaximumPoolSize());
        this.source = new HikariDataSource(config);
    }

    private static ScheduledThreadPoolExecutor housekeeping() {
        ScheduledThreadPoolExecutor clock = new ScheduledThreadPoolExecutor(
                2, Thread.ofPlatform().name("pools-", 0).daemon().factory());
        clock.setRemoveOnCancelPolicy(true);
        return clock;
    }

    HikariConfig config() {
        return config;
    }

    /** False if this dataset already has all the connections that it may, and none has come free in time. */
    boolean takeTurn(Object dataset, Duration patience) {
        try {
            boolean taken = turns.take(dataset, patience);
            if (source.getMaximumPoolSize() < turns.size()) {
                grow();
            }
            return taken;
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    void endTurn(Object dataset) {
        turns.giveBack(dataset);
    }

    /** Lets another have the session's turn, on a further connection. */
    void setAside(Object dataset, Session session) {
        if (turns.setAside(dataset)) {
            session.afterClose(turns::endAside);
        }
    }

    private synchronized void grow() {
        config.setMaximumPoolSize(turns.size());
        source.getHikariConfigMXBean().setMaximumPoolSize(turns.size());
    }

    int openConnections() {
        return source.getHikariPoolMXBean().getTotalConnections();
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

    /** A new one that logs in as the pool's do, and is none of them. */
    Connection connectionApart() throws SQLException {
        Properties properties = new Properties();
        properties.putAll(config.getDataSourceProperties());
        if (config.getUsername() != null) {
            properties.setProperty("user", config.getUsername());
        }
        return PrimarySearch.logIn(config.getJdbcUrl(), properties);
    }

    /** Has the pool log in by a {@link PrimarySearch}. Only these two methods are used. */
    private final class Searching extends PGSimpleDataSource {
        private static final long serialVersionUID = 1;

        @Override
        public Connection getConnection() throws SQLException {
            return connectionApart();
        }

        @Override
        public Connection getConnection(String user, String password) throws SQLException {
            return getConnection();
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
