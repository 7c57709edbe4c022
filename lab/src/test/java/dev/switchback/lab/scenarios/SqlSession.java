package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** An application's connection to one shard. A transaction is begun and ended with plain BEGIN and COMMIT. */
final class SqlSession implements AutoCloseable {
    static final String SERIALIZATION_FAILURE = "40001";

    /** Its message begins with the SQLSTATE. */
    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        Failure(SQLException cause) {
            super(cause.getSQLState() + " " + cause.getMessage(), cause);
        }
    }

    private final Connection connection;
    private String pid;

    SqlSession(DirectShards shards, int shard) {
        try {
            connection = shards.connect(shard);
        } catch (SQLException e) {
            throw new Failure(e);
        }
        run("SET statement_timeout = " + Scenario.PATIENCE.toMillis());
        pid();
    }

    /** On a connection that the caller has set up. */
    SqlSession(Connection connection) {
        this.connection = connection;
    }

    /** For a connection that is not in auto-commit mode. */
    void commit() {
        try {
            connection.commit();
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }

    String pid() {
        if (pid == null) {
            pid = text("SELECT pg_backend_pid()");
        }
        return pid;
    }

    void run(String sql) {
        texts(sql);
    }

    String text(String query) {
        return texts(query).getFirst();
    }

    /** The first column of each row. */
    List<String> texts(String query) {
        try (Statement statement = connection.createStatement()) {
            List<String> texts = new ArrayList<>();
            if (statement.execute(query)) {
                try (ResultSet rows = statement.getResultSet()) {
                    while (rows.next()) {
                        texts.add(rows.getString(1));
                    }
                }
            }
            return texts;
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new Failure(e);
        }
    }
}
