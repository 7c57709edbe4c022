package dev.switchback.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks a session what it holds, and gives it settings. All of this runs between transactions. */
final class SessionState {
    private static final String READ =
            "SELECT name, pg_catalog.current_setting(name, true) FROM pg_catalog.unnest(?::pg_catalog.text[]) name";

    // The roles come last, since the others may take rights that they lack.
    private static final String MADE_BY_THE_SESSION = """
            SELECT name, pg_catalog.current_setting(name) FROM (
              SELECT 1, pg_catalog.lower(name) FROM pg_catalog.pg_settings WHERE source = 'session' AND name !~ '^transaction_(isolation|read_only|deferrable)'
              UNION ALL VALUES (2, 'session_authorization'), (3, 'role')) made(place, name)
            ORDER BY place""";
    private static final String WRITE = """
            SELECT pg_catalog.set_config(name, value, false) FROM (VALUES (?, ?)) wanted(name, value)
            WHERE pg_catalog.current_setting(name, true) IS DISTINCT FROM value""";
    private static final String IS_ANCHORED = """
            SELECT EXISTS (SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'advisory')
                OR EXISTS (SELECT FROM pg_catalog.pg_listening_channels())
                OR EXISTS (SELECT FROM pg_catalog.pg_depend d JOIN pg_catalog.pg_class own ON (own.tableoid, own.oid) = (d.classid, d.objid)
                           WHERE (refclassid, refobjid) = ('pg_catalog.pg_namespace'::pg_catalog.regclass, pg_catalog.pg_my_temp_schema())
                             AND (pg_catalog.pg_relation_size(own.oid) > 0
                                  OR EXISTS (SELECT FROM pg_catalog.pg_class WHERE relname = own.relname AND relpersistence <> 't')))""";

    private SessionState() {}

    static Map<String, @Nullable String> valuesOf(Collection<String> names, Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(READ)) {
            statement.setArray(1, connection.createArrayOf("text", names.toArray()));
            return valuesFrom(statement);
        }
    }

    /** Its roles, and the built-in settings that anything has made since it logged in. */
    static Map<String, @Nullable String> builtInSettings(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(MADE_BY_THE_SESSION)) {
            return valuesFrom(statement);
        }
    }

    /**
     * Whether it holds a lock, a channel or a temporary table, none of which another session can be given. A table that is empty, and
     * hides no real one, may be anyone's: to use it on the next session is an error, and no wrong answer.
     */
    static boolean isAnchored(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(IS_ANCHORED);
                ResultSet row = statement.executeQuery()) {
            return row.next() && row.getBoolean(1);
        }
    }

    static void write(Connection connection, String name, @Nullable String value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(WRITE)) {
            statement.setString(1, name);
            statement.setString(2, value);
            statement.execute();
        }
    }

    /** Or currval and lastval would give what an earlier borrower of the session drew. */
    static void forgetSequences(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("DISCARD SEQUENCES")) {
            statement.execute();
        }
    }

    private static Map<String, @Nullable String> valuesFrom(PreparedStatement query) throws SQLException {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        try (ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                values.put(rows.getString(1), rows.getString(2));
            }
        }
        return values;
    }
}
