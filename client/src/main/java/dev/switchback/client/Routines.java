package dev.switchback.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Remembers the functions that a connection's SQL has named, to tell from their bodies what they may have done to its session. */
final class Routines {
    private static final int MOST_NAMES = 1000;

    // Objects below 16384 are built in.
    private static final String OWN = """
            FROM pg_catalog.pg_proc p, pg_catalog.lower(coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), p.prosrc)) body
            WHERE p.oid >= 16384 AND p.pronamespace::pg_catalog.regnamespace::text !~ '^"?switchback'
            """;

    // SET also begins a clause of UPDATE, so a plain name counts only where a statement may begin.
    private static final String TOUCHING_THE_SESSION = "SELECT pg_catalog.lower(p.proname), body " + OWN + """
            AND body ~ $$set_config|advisory_lock|[[:<:]]listen[[:>:]]|[[:<:]]temp(orary)?[[:space:]]+table\
            |(^|[;'$]|--[^[:cntrl:]]*|[*]/|[[:<:]](begin|atomic|then|else|loop))[[:space:]]*set[[:space:]]$$""";

    // A function that a trigger, default, view or policy uses runs without being named.
    private static final String ARE_ATTACHED = """
            SELECT p.oid::text FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_depend d ON (d.refclassid, d.refobjid) = (p.tableoid, p.oid)
            WHERE d.classid <> d.refclassid AND p.oid >= 16384 AND pg_catalog.lower(p.proname) = ANY (?::pg_catalog.text[]) LIMIT 1""";

    // Also those that call a function whose name they put together.
    private static final String CALLERS = "SELECT pg_catalog.lower(p.proname) " + OWN + """
            AND (EXISTS (SELECT FROM pg_catalog.unnest(?::pg_catalog.text[]) name
                         WHERE pg_catalog.strpos(body, name) > 0
                           AND body ~ ('(^|[^[:alnum:]_])' || pg_catalog.regexp_replace(name, '[^[:alnum:]_]', '.', 'g') || '"?[[:space:]]*[(]'))
                 OR body ~ $$execute[^;]*(select|call)[[:space:]]+(%[is.%]+|'[^;']*')[(]$$)""";

    // The server lists no custom setting, and neither of these two.
    private static final String SETTINGS = """
            SELECT name FROM pg_catalog.unnest(?::pg_catalog.text[]) name
            WHERE name ~ '[.]' OR name IN ('role', 'session_authorization')
               OR name IN (SELECT pg_catalog.lower(s.name) FROM pg_catalog.pg_settings s)""";

    private final Set<String> named = new HashSet<>();
    private final Set<String> namedSinceReading = new HashSet<>();

    void note(Set<String> calls) {
        Stream.of(named, namedSinceReading)
                .filter(names -> names.size() <= MOST_NAMES)
                .forEach(names -> names.addAll(calls));
    }

    void noteSettingsRead() {
        namedSinceReading.clear();
    }

    /** Reads the functions of this connection's server. */
    Touching on(Connection connection) throws SQLException {
        Map<String, Effects> effects = new HashMap<>();
        try (PreparedStatement statement = connection.prepareStatement(TOUCHING_THE_SESSION);
                ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                effects.merge(rows.getString(1), SqlText.ofBody(rows.getString(2)), Effects::and);
            }
        }
        Set<String> words = new HashSet<>();
        effects.values().forEach(each -> words.addAll(each.variables()));
        Set<String> settings = texts(connection, SETTINGS, words);
        effects.replaceAll((name, each) -> each.keeping(settings::contains));
        return new Touching(connection, effects, settings);
    }

    /** The functions that could touch a session. */
    final class Touching {
        private final Connection connection;
        private final Map<String, Effects> effects;
        private final Set<String> settings;

        private Touching(Connection connection, Map<String, Effects> effects, Set<String> settings) {
            this.connection = connection;
            this.effects = effects;
            this.settings = settings;
        }

        /** That any of them names. */
        Set<String> settings() {
            return settings;
        }

        /** Whether the connection may have run one that does this, directly or through others. */
        boolean mayHaveRun(Predicate<Effects> harmful) throws SQLException {
            return mayHaveRun(harmful, named);
        }

        /** Whether one may have made a setting since the settings were last read. */
        boolean mayHaveOutdatedSettings() throws SQLException {
            return mayHaveRun(each -> !each.variables().isEmpty(), namedSinceReading);
        }

        private boolean mayHaveRun(Predicate<Effects> harmful, Set<String> called) throws SQLException {
            Set<String> seen = new HashSet<>();
            Set<String> next = effects.entrySet().stream()
                    .filter(each -> harmful.test(each.getValue()))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
            while (seen.addAll(next)) {
                if (called.size() > MOST_NAMES
                        || !Collections.disjoint(called, next)
                        || !texts(connection, ARE_ATTACHED, next).isEmpty()) {
                    return true;
                }
                next = texts(connection, CALLERS, next);
                next.removeAll(seen);
            }
            return false;
        }
    }

    private static Set<String> texts(Connection connection, String query, Set<String> given) throws SQLException {
        Set<String> texts = new HashSet<>();
        if (given.isEmpty()) {
            return texts;
        }
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setArray(1, connection.createArrayOf("text", given.toArray()));
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    texts.add(rows.getString(1));
                }
            }
        }
        return texts;
    }
}
