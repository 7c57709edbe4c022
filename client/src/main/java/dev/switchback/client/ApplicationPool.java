package dev.switchback.client;

import dev.switchback.protocol.routing.DatabaseName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** One of the application's pools. Its first connection tells under which name it reaches the port. */
final class ApplicationPool {
    /** The driver's URL would not do: a pooler in between has names of its own. */
    private static final String ASK_NAME = "SELECT pg_catalog.current_setting('switchback.database', true)";

    private final String dataset;
    private final String store;
    private final DataSource source;
    private volatile @Nullable DatabaseName name;

    ApplicationPool(String dataset, String store, DataSource source) {
        this.dataset = dataset;
        this.store = store;
        this.source = source;
    }

    Connection lend() throws SQLException {
        try {
            return source.getConnection();
        } catch (SQLTransientException busy) {
            // A pool whose connections are all in use gives no code, so the application could not tell that nothing has
            // run.
            throw busy.getSQLState() == null
                    ? new SQLTransientConnectionException(busy.getMessage(), "08001", busy)
                    : busy;
        }
    }

    DatabaseName name() throws SQLException {
        DatabaseName known = name;
        if (known == null) {
            known = parse(askName());
            name = known;
        }
        return known;
    }

    static SQLException misuse(String message) {
        return new SQLNonTransientException(message, "08004");
    }

    private String askName() throws SQLException {
        try (Connection connection = lend();
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(ASK_NAME)) {
            String told = row.next() ? row.getString(1) : null;
            if (!connection.getAutoCommit()) {
                // A rollback would undo what the pool has set on a new connection.
                connection.commit();
            }
            return told == null ? "" : told;
        }
    }

    private DatabaseName parse(String text) throws SQLException {
        DatabaseName told = text.isEmpty() ? null : DatabaseName.parse(text);
        if (told == null || !told.dataset().equals(dataset) || !(told.store() == null || store.equals(told.store()))) {
            throw misuse("a pool of " + store + " leads to " + (told == null ? "a server itself" : text)
                    + "; point it at a router's SQL port, with the database " + dataset + " or a part of it, such as "
                    + dataset + ".0of4");
        }
        return told;
    }
}
