package dev.switchback.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/** Remembers the functions that a connection's SQL has named, to tell from their bodies what they may have done to its session. */
final class Routines {
    private static final int MOST_NAMES = 1000;

    // Objects below 16384 are built in. A function that a trigger, default, view or policy uses runs without being
    // named.
    private static final String BODIES = """
            WITH RECURSIVE own AS MATERIALIZED (
              SELECT p.oid, pg_catalog.lower(p.proname) AS name, coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), p.prosrc) AS body
              FROM pg_catalog.pg_proc p WHERE p.oid >= 16384 AND p.pronamespace::pg_catalog.regnamespace::text !~ '^"?switchback'),
            reached AS (
              SELECT * FROM own WHERE ? OR name = ANY (?) OR oid IN (
                SELECT refobjid FROM pg_catalog.pg_depend
                WHERE refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND classid <> refclassid AND refobjid >= 16384)
              UNION
              SELECT own.* FROM reached, pg_catalog.regexp_matches(pg_catalog.lower(reached.body), '([[:alnum:]_$]+)"?[[:space:]]*[(]', 'g') called
              JOIN own ON own.name = called[1])
            SELECT body, oid IN (SELECT oid FROM reached) FROM own
            WHERE body ~* 'set_config|[[:<:]]set[[:space:]]+(session[[:space:]]+)?[[:alnum:]_]+[.]'
                  AND EXISTS (SELECT FROM reached WHERE body ~* '[[:<:]]execute[[:>:]]')
               OR oid IN (SELECT oid FROM reached) AND body ~* '[[:<:]](set|listen|temp|temporary)[[:>:]]|set_config|advisory_lock'""";

    // SET also begins a clause of UPDATE. The server lists no custom setting, and neither of these two.
    private static final String SETTINGS = """
            SELECT name FROM pg_catalog.unnest(?) name
            WHERE name ~ '[.]' OR name IN ('role', 'session_authorization')
               OR name IN (SELECT pg_catalog.lower(s.name) FROM pg_catalog.pg_settings s)""";

    private final Set<String> named = new HashSet<>();

    void note(Set<String> calls) {
        if (named.size() <= MOST_NAMES) {
            named.addAll(calls);
        }
    }

    /**
     * By the bodies on this connection's server. If one of them has EXECUTE, it may call a function by a name that it puts together,
     * so then the settings that any function names count too.
     */
    Effects effectsOn(Connection connection) throws SQLException {
        Effects effects = Effects.NONE;
        try (PreparedStatement statement = connection.prepareStatement(BODIES)) {
            statement.setBoolean(1, named.size() > MOST_NAMES);
            statement.setArray(2, connection.createArrayOf("text", named.toArray()));
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    Effects ofBody = SqlText.ofBody(rows.getString(1));
                    effects = effects.and(rows.getBoolean(2) ? ofBody : Effects.on(ofBody.variables()));
                }
            }
        }
        Set<String> settings = new HashSet<>();
        try (PreparedStatement statement = connection.prepareStatement(SETTINGS)) {
            statement.setArray(
                    1, connection.createArrayOf("text", effects.variables().toArray()));
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    settings.add(rows.getString(1));
                }
            }
        }
        return new Effects(settings, Set.of(), effects.kinds());
    }
}
