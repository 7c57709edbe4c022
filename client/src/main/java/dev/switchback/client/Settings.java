package dev.switchback.client;

import java.sql.Connection;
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
    private interface Setting {
        void makeOn(Connection connection) throws SQLException;
    }

    private record Numbered(long number, Setting setting) {}

    private final Map<String, Numbered> settings = new LinkedHashMap<>();
    private final Set<String> variables = new LinkedHashSet<>();
    private final List<Call> undoable = new ArrayList<>();
    private final Routines routines = new Routines();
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
            case "setSchema" -> expect(Effects.on("search_path"));
            case "setClientInfo" -> expect(Effects.on("application_name"));
            default -> {
                note(setter);
                session.hasSettingsUpTo(latest);
                return;
            }
        }
        undoable.add(setter);
    }

    /** The open transaction is about to run SQL that may do this. */
    void expect(Effects effects) {
        variables.addAll(effects.variables());
        // The setters are replayed all the same, so what is left of them must be read back.
        if (effects.has(Effects.Kind.RESETS_ALL)) {
            if (settings.containsKey("setSchema")) {
                variables.add("search_path");
            }
            if (settings.keySet().stream().anyMatch(name -> name.startsWith("setClientInfo"))) {
                variables.add("application_name");
            }
        }
        routines.note(effects.calls());
        variablesTouched |=
                effects.has(Effects.Kind.RESETS_ALL) || !effects.variables().isEmpty();
        anchorsTouched |= effects.has(Effects.Kind.ANCHORS);
        untraceable |= effects.has(Effects.Kind.UNTRACEABLE);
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
                anchored = SessionState.isAnchored(session.connection());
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

    /** Takes over all that a session holds, before it is left. Its SQL does not show what functions and DO blocks did. */
    void inheritFrom(Session left) throws SQLException {
        bringUp(left);
        Connection connection = left.connection();
        Routines.Touching functions = routines.on(connection);
        untraceable |= functions.mayHaveRun(effects -> effects.has(Effects.Kind.UNTRACEABLE));
        anchored = SessionState.isAnchored(connection);

        // A built-in one that the application has not made is the server's or the pool's, and may rightly differ in the
        // next store.
        Map<String, @Nullable String> builtIn = SessionState.builtInSettings(connection);
        Set<Map.Entry<String, @Nullable String>> ofThePool =
                left.server().poolSettings().entrySet();
        functions.settings().stream().filter(name -> name.contains(".")).forEach(variables::add);
        for (Map.Entry<String, @Nullable String> each : builtIn.entrySet()) {
            if (!ofThePool.contains(each)
                    || functions.mayHaveRun(effects -> effects.variables().contains(each.getKey()))) {
                variables.add(each.getKey());
            }
        }
        readVariables(connection);
        left.hasSettingsUpTo(latest);
    }

    /** For a session that could not be asked. Only the next server's functions can tell what it may have held. */
    void inheritUnseen(Session next) throws SQLException {
        Routines.Touching functions = routines.on(next.connection());
        untraceable |= functions.mayHaveOutdatedSettings()
                || functions.mayHaveRun(effects -> effects.has(Effects.Kind.UNTRACEABLE)
                        || effects.has(Effects.Kind.ANCHORS)
                        || !variables.containsAll(effects.variables()));
    }

    /** The next session has served others. */
    void noteHandoff() {
        put("sequences", SessionState::forgetSequences);
    }

    boolean areLackedBy(Session session) {
        return session.settingsUpTo() < latest;
    }

    /** Makes those that the session lacks, outside any transaction. */
    void bringUp(Session session) throws SQLException {
        session.connection().setAutoCommit(true);
        for (Numbered next : settings.values()) {
            if (next.number() > session.settingsUpTo()) {
                session.markUsed();
                next.setting().makeOn(session.connection());
                session.hasSettingsUpTo(next.number());
            }
        }
    }

    private void readVariables(Connection connection) throws SQLException {
        Map<String, @Nullable String> values = SessionState.valuesOf(variablesInReplayOrder(), connection);
        routines.noteSettingsRead();
        // A pool resets only what it has seen set, so the calls are kept too. The values then override them.
        undoable.forEach(this::note);
        values.forEach((name, value) -> put(name, on -> SessionState.write(on, name, value)));
    }

    /** A change of the session's user resets its role. The others keep their places, since they may take the rights of either. */
    private List<String> variablesInReplayOrder() {
        List<String> ordered = new ArrayList<>(variables);
        int role = ordered.indexOf("role");
        int user = ordered.indexOf("session_authorization");
        if (role >= 0 && role < user) {
            ordered.add(user, ordered.remove(role));
        }
        return ordered;
    }

    private void put(String name, Setting setting) {
        settings.remove(name);
        settings.put(name, new Numbered(++latest, setting));
    }
}
