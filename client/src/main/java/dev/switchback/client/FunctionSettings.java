package dev.switchback.client;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The settings that the database's own functions may make for a whole session, and which the application's SQL never names. */
record FunctionSettings(List<String> names) {
    // The server lists no custom settings, so their names come from the bodies. Objects below 16384 are built in.
    private static final String FIND = """
            SELECT name FROM (
              SELECT DISTINCT pg_catalog.lower(coalesce(found[1], found[2]))
              FROM pg_catalog.pg_proc p, pg_catalog.regexp_matches(
                coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), p.prosrc),
                $$set_config\\s*\\(\\s*'([\\w.]+)'(?!(?:(?!set_config)[^;])*,\\s*true\\s*\\))|\\mset\\s+(?:session\\s+)?([\\w.]+)\\s*(?:=|to\\M)$$,
                'gi') found
              WHERE p.oid >= 16384 AND p.pronamespace::pg_catalog.regnamespace::text !~ '^"?switchback') named(name)
            WHERE name ~ '[.]' OR name IN (SELECT pg_catalog.lower(name) FROM pg_catalog.pg_settings)""";

    // A built-in one that the session has not set is the server's or the pool's, and may rightly differ in the next
    // store.
    private static final String READ = """
            SELECT name, value FROM pg_catalog.unnest(?) name, pg_catalog.current_setting(name, true) value
            WHERE value IS NOT NULL
              AND (name ~ '[.]' OR name IN (SELECT pg_catalog.lower(s.name) FROM pg_catalog.pg_settings s WHERE source = 'session'))""";

    static FunctionSettings of(Session session) throws SQLException {
        List<String> names = new ArrayList<>();
        try (PreparedStatement statement = session.connection().prepareStatement(FIND);
                ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                names.add(rows.getString(1));
            }
        }
        return new FunctionSettings(names);
    }

    Map<String, String> valuesIn(Session session) throws SQLException {
        Map<String, String> values = new LinkedHashMap<>();
        try (PreparedStatement statement = session.connection().prepareStatement(READ)) {
            statement.setArray(1, session.connection().createArrayOf("text", names.toArray()));
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    values.put(rows.getString(1), rows.getString(2));
                }
            }
        }
        return values;
    }
}
