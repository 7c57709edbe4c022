package dev.switchback.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the application has set on its connection, in order, so that another session can be brought to the same state.
 * Only the server knows what a transaction's rollbacks left of its changes, so those are read back when it has ended.
 */
final class Settings {
    private static final String READ =
            "SELECT name, pg_catalog.current_setting(name, true) FROM pg_catalog.unnest(?) name";
    private static final String WRITE = """
            SELECT pg_catalog.set_config(name, value, false) FROM (VALUES (?, ?)) wanted(name, value)
            WHERE pg_catalog.current_setting(name, true) IS DISTINCT FROM value""";
    private static final String IS_ANCHORED = """
            SELECT EXISTS (SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'advisory')
                OR EXISTS (SELECT FROM pg_catalog.pg_listening_channels())""";

    private interface Setting {
        void makeOn(Connection connection) throws SQLException;
    }

    private record Numbered(long number, Setting setting) {}

    private final Map<String, Numbered> settings = new LinkedHashMap<>();
    private final Set<String> variables = new LinkedHashSet<>();
    private final List<Call> undoable = new ArrayList<>();
    private long latest;
    private boolean variablesTouched;
    private boolean anchorsTouched;
    private boolean anchored;
    private boolean untraceable;

    /** Refuses what the driver would, which may see the call only later. */
    static void check(Call call) throws SQLException {
        int value = call.arguments().get(call.arguments().size() - 1) instanceof Integer number ? number : 0;
        if (call.name().equals("setTransactionIsolation") && !Set.of(1, 2, 4, 8).contains(value)) {
            throw SqlFailures.unsupported("PostgreSQL has no isolation level " + value);
        }
        boolean isHoldability =
                value == ResultSet.HOLD_CURSORS_OVER_COMMIT || value == ResultSet.CLOSE_CURSORS_AT_COMMIT;
        if (value < 0 || (call.name().equals("setHoldability") && !isHoldability)) {
            throw SqlFailures.misuse(call.name() + " does not take " + value, "22023");
        }
    }

    /** A setter that no session has been given yet. */
    void note(Call setter) {
        boolean oneProperty =
                setter.name().equals("setClientInfo") && setter.arguments().size() == 2;
        put(oneProperty ? setter.name() + setter.arguments().get(0) : setter.name(), setter::on);
    }

    /** A setter inside a transaction. */
    void make(Call setter, Session session) throws SQLException {
        setter.on(session.connection());
        switch (setter.name()) {
            case "setSchema" -> expect(SqlText.Effects.on("search_path"));
            case "setClientInfo" -> expect(SqlText.Effects.on("application_name"));
            default -> {
                note(setter);
                session.hasSettingsUpTo(latest);
                return;
            }
        }
        undoable.add(setter);
    }

    /** The open transaction is about to run SQL that may do this. */
    void expect(SqlText.Effects effects) {
        variables.addAll(effects.variables());
        variablesTouched |= effects.resetsAll() || !effects.variables().isEmpty();
        anchorsTouched |= effects.anchors();
        untraceable |= effects.untraceable();
    }

    boolean areInDoubt() {
        return variablesTouched || anchorsTouched;
    }

    /** Whether the session has something that no other can be given. */
    boolean areAnchored() {
        return anchored || untraceable;
    }

    /** Between transactions, on the session that ran the last one. */
    void readBack(Session session, boolean mayHaveCommitted) {
        try {
            if (variablesTouched) {
                readVariables(session.connection());
                session.hasSettingsUpTo(latest);
            }
            if (anchorsTouched) {
                try (PreparedStatement statement = session.connection().prepareStatement(IS_ANCHORED);
                        ResultSet row = statement.executeQuery()) {
                    anchored = row.next() && row.getBoolean(1);
                }
            }
        } catch (SQLException lost) {
            session.cut();
            // A rollback undoes a SET, but lets go of no session lock.
            anchored |= mayHaveCommitted || anchorsTouched;
        }
        undoable.clear();
        variablesTouched = false;
        anchorsTouched = false;
    }

    /** Takes over what functions have set in a session that is being left. */
    void inherit(FunctionSettings ofFunctions, Session left) {
        try {
            bringUp(left);
            ofFunctions.valuesIn(left).forEach((name, value) -> put(name, on -> write(on, name, value)));
        } catch (SQLException lost) {
            // One that the application has named is taken to be as it was last read.
            untraceable |= !variables.containsAll(ofFunctions.names());
        }
    }

    /** Makes those that the session lacks, outside any transaction. */
    void bringUp(Session session) throws SQLException {
        session.connection().setAutoCommit(true);
        for (Numbered next : settings.values()) {
            if (next.number() > session.settingsUpTo()) {
                next.setting().makeOn(session.connection());
                session.hasSettingsUpTo(next.number());
            }
        }
    }

    private void readVariables(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(READ)) {
            statement.setArray(1, connection.createArrayOf("text", variables.toArray()));
            try (ResultSet rows = statement.executeQuery()) {
                // A pool resets only what it has seen set, so the calls are kept too. The values then override them.
                undoable.forEach(this::note);
                while (rows.next()) {
                    String name = rows.getString(1);
                    String value = rows.getString(2);
                    put(name, on -> write(on, name, value));
                }
            }
        }
    }

    private static void write(Connection connection, String name, @Nullable String value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(WRITE)) {
            statement.setString(1, name);
            statement.setString(2, value);
            statement.execute();
        }
    }

    private void put(String name, Setting setting) {
        settings.remove(name);
        settings.put(name, new Numbered(++latest, setting));
    }
}
