package dev.switchback.client;

import dev.switchback.protocol.data.SqlTicket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What the store has noted of a transaction in its settings, which the application's RESET ALL would remove. */
record TransactionNotes(@Nullable String json) {
    private static final String READ = """
            SELECT pg_catalog.json_object_agg(name, value)
            FROM pg_catalog.unnest(pg_catalog.string_to_array(
                   pg_catalog.concat('%1$s,%2$s,', pg_catalog.current_setting('%2$s', true)), ',')) name,
                 pg_catalog.current_setting(name, true) value
            WHERE value <> ''""".formatted(SqlTicket.REACHED, SqlTicket.KEPT);

    private static final String WRITE =
            "SELECT pg_catalog.count(pg_catalog.set_config(key, value, true)) FROM pg_catalog.json_each_text(?::pg_catalog.json)";

    static TransactionNotes on(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(READ);
                ResultSet row = statement.executeQuery()) {
            row.next();
            return new TransactionNotes(row.getString(1));
        }
    }

    void putBack(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(WRITE)) {
            statement.setString(1, json);
            statement.execute();
        }
    }
}
