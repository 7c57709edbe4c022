package dev.switchback.router.sql.text;

import dev.switchback.pgwire.WireException;
import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.handoff.HeldCursors;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.wire.PortErrors;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a session's SQL shows of its state that the server will not list: the names of custom settings, and the functions
 * that may have made some. A clue too many costs one look at the server, and nothing else.
 */
public final class SessionClues {
    static final int MOST_NAMES = 500;
    static final int LONGEST_NAME = 200;

    private static final int BYTES_PER_NAME = 80;
    private static final int SET_CONFIG_OID = 2078;
    private static final int SET_SEED_OID = 1599;
    private static final int FIRST_ADVISORY_OID = 2880;
    private static final int LAST_ADVISORY_OID = 2892;
    private static final Pattern NAME = Pattern.compile("[\\w$.\\P{ASCII}]+");
    private static final Pattern NAME_IN_OPTIONS = Pattern.compile("(?:-c\\s*|--)(" + NAME + ")=");

    private final Set<String> settings = new HashSet<>();
    private final Set<String> mentions = new HashSet<>();
    private final Set<String> calls = new HashSet<>();
    private int heldBytes;
    private boolean untraceable;
    private boolean hasSeed;
    private boolean notifies;
    private boolean hasUnnamedCall;
    private boolean hasDynamicSql;
    private boolean fetchesByNumber;
    private boolean hasRenumberedRows;

    public SessionClues(Map<String, String> login) {
        login.keySet().forEach(this::noteMention);
        NAME_IN_OPTIONS
                .matcher(login.getOrDefault("options", ""))
                .results()
                .forEach(name -> noteMention(name.group(1)));
    }

    /** The custom settings that it was seen to make. */
    public Set<String> settings() {
        return settings;
    }

    /** Those that it only read, made for one transaction or logged in with. The server can tell whether it has changed one. */
    public Set<String> mentions() {
        return mentions;
    }

    public Set<String> calls() {
        return calls;
    }

    public boolean mayHaveCalledAny() {
        return hasUnnamedCall || calls.size() >= MOST_NAMES;
    }

    /** Whether it may have run SQL that a routine put together. */
    public boolean hasDynamicSql() {
        return hasDynamicSql;
    }

    /** Whether a setting may have been made under a name that only the server saw. */
    public boolean isUntraceable() {
        return untraceable;
    }

    /** What it may hold that cannot follow a handoff, and that no server shows. */
    public @Nullable String hiddenAnchor() {
        return untraceable ? "a setting whose name its SQL does not show" : hasSeed ? "a seed for random()" : null;
    }

    public int heldBytes() {
        return heldBytes;
    }

    public boolean notifies() {
        return notifies;
    }

    void noteNotify() {
        notifies = true;
    }

    void noteSeed() {
        hasSeed = true;
    }

    public void noteSetting(String name) {
        hasSeed |= name.equalsIgnoreCase("seed");
        untraceable |= !NAME.matcher(name).matches() || (name.contains(".") && !keep(settings, SqlLexer.folded(name)));
    }

    public void noteMention(String name) {
        if (name.contains(".") && NAME.matcher(name).matches()) {
            keep(mentions, SqlLexer.folded(name));
        }
    }

    void noteCall(String function) {
        keep(calls, function);
    }

    /** Says whether it is one of the server's own functions that change a session. */
    public boolean noteCall(int oid) {
        untraceable |= oid == SET_CONFIG_OID;
        hasUnnamedCall |= TypeNumbers.isUsers(oid);
        hasSeed |= oid == SET_SEED_OID;
        return oid == SET_CONFIG_OID || oid == SET_SEED_OID || (oid >= FIRST_ADVISORY_OID && oid <= LAST_ADVISORY_OID);
    }

    /** Says whether a handoff may leave out the rows that a cursor has passed, and takes it that it does. */
    public boolean mayRenumberRows() {
        hasRenumberedRows = true;
        return !fetchesByNumber;
    }

    /** Ends the session if that could give another row than it would have. */
    void noteFetchByNumber() {
        fetchesByNumber = true;
        if (hasRenumberedRows) {
            throw new WireException(PortErrors.cannotFollow(HeldCursors.ANCHOR + " that is read by its rows' numbers"));
        }
    }

    public void noteNoHeldCursor() {
        hasRenumberedRows = false;
    }

    void noteDynamicSql() {
        hasDynamicSql = true;
    }

    public void noteUntraceable() {
        untraceable = true;
    }

    public void noteAllDiscarded() {
        untraceable = hasSeed = false;
    }

    private boolean keep(Set<String> names, String name) {
        if (names.size() < MOST_NAMES && name.length() <= LONGEST_NAME && names.add(name)) {
            heldBytes += BYTES_PER_NAME + name.length();
        }
        return names.contains(name);
    }
}
