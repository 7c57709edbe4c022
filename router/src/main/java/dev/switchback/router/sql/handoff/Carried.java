package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.text.ClueScan.Effect;
import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.text.SqlPrepare;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.transaction.Transaction;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Upstream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a session takes to its next server. It is read back as it changes, because the present one may die unasked. */
public final class Carried {
    public static final Duration READ_INTERVAL = Duration.ofMillis(100);
    public static final Diagnostic NOT_UNDONE = PortErrors.of(
            SqlState.ADMIN_SHUTDOWN,
            "the commit was refused and wrote nothing, but the settings that its transaction may have made cannot be undone; connect again");

    private static final int READS_AT_ONCE = 10;
    private static final String READ_STATE = SqlFile.named("session_state.sql");
    private static final String RESET_SETTING = SqlFile.named("reset_setting.sql");
    private static final String MAKE_SETTING = SqlFile.named("make_setting.sql");
    private static final int BYTES_PER_ROW = 100;
    private static final String UNREAD = "state that could not be read from its last server";

    private final SessionClues clues;
    private final Prepared prepared;
    private final HeldCursors cursors;
    private final Map<String, String> settings = new LinkedHashMap<>();
    private volatile @Nullable String anchor;
    private boolean listens;
    private volatile boolean hasCursors;
    private int heldBytes;
    private long changes;
    private long changesAskedAbout;
    private long changesRead;
    private long nextReadNanos = System.nanoTime() - READS_AT_ONCE * READ_INTERVAL.toNanos();
    /** Whether functions may have run since {@link #readAll}. */
    private boolean hasRun;

    private boolean hasUnknownStatement;
    private boolean isUndoing;

    public Carried(SessionClues clues, Prepared prepared) {
        this.clues = clues;
        this.cursors = new HeldCursors(clues);
        this.prepared = prepared;
    }

    public SessionClues clues() {
        return clues;
    }

    /** What it was last seen to hold that cannot follow a handoff. Any thread may ask. */
    public @Nullable String anchor() {
        String held = anchor;
        return held == null && hasCursors ? HeldCursors.DOUBT : held;
    }

    /** The same, for a server that can no longer be asked. */
    public @Nullable String anchorUnasked() {
        if (anchor == null && cursors.needTheirServer()) {
            return HeldCursors.ANCHOR;
        }
        return anchor == null && (changesRead < changes || hasUnknownStatement) ? UNREAD : anchor;
    }

    public boolean listens() {
        return listens;
    }

    public long heldBytes() {
        return heldBytes + clues.heldBytes() + cursors.heldBytes();
    }

    HeldCursors cursors() {
        return cursors;
    }

    public boolean isChangedBy(Statement statement) {
        return prepared.changesSession(statement) || hasUnknownStatement;
    }

    public void noteTransaction(boolean changedSession) {
        hasRun = true;
        changes += changedSession ? 1 : 0;
    }

    public boolean hasUnreadChange() {
        return changesAskedAbout < changes;
    }

    /**
     * Between transactions, and the next may be sent behind it. A read costs the server a millisecond or two, so a session
     * that makes a setting for every request is read only so often. Says whether it was.
     */
    public boolean readUnlessTooSoon(Upstream server) {
        long now = System.nanoTime();
        if (nextReadNanos - now > 0) {
            return false;
        }
        nextReadNanos =
                Math.max(nextReadNanos - now, -READS_AT_ONCE * READ_INTERVAL.toNanos()) + now + READ_INTERVAL.toNanos();
        read(server, false, _ -> {});
        return true;
    }

    /** @param holdsClient nothing of the client's is sent until this is done */
    private void read(Upstream server, boolean holdsClient, Consumer<Boolean> then) {
        long asOf = changes;
        changesAskedAbout = asOf;
        Answer state = server.run(READ_STATE, String.join("\n", clues.settings()), String.join("\n", clues.mentions()));
        server.whenQuiet(() -> {
            if (!state.succeeded()) {
                then.accept(false);
                return;
            }
            List<SqlPrepare> listed = keep(state.textRows(), server);
            changesRead = asOf;
            hasUnknownStatement = !listed.stream().allMatch(prepared::knows);
            if (holdsClient || !server.owesReply()) {
                prepared.agreeWith(listed, server);
                server.whenQuiet(() -> {
                    hasUnknownStatement = false;
                    then.accept(true);
                });
            } else {
                then.accept(true);
            }
        });
    }

    /** Before the server is left. It also finds what functions did, which no statement showed. */
    void readAll(Upstream server, Runnable then) {
        if (hasRun) {
            readWithRoutines(server, _ -> then.run());
        } else {
            then.run();
        }
    }

    /** Tells the most that the session's routines may have done. If anything stays unknown, {@link #hasRun} stays set. */
    private void readWithRoutines(Upstream server, Consumer<Effect> then) {
        // All go in one packet. The state is read a second time only if the functions have given new clues.
        int namesBefore = clues.settings().size() + clues.mentions().size();
        SessionRoutines routines = new SessionRoutines(clues, server);
        read(server, true, wasRead -> {
            String hiddenBefore = clues.hiddenAnchor();
            Effect effect = routines.judge();
            boolean isComplete = clues.settings().size() + clues.mentions().size() == namesBefore
                    && Objects.equals(clues.hiddenAnchor(), hiddenBefore);
            Consumer<Boolean> finish = isRead -> {
                hasRun = !routines.wereRead() || !isRead;
                then.accept(effect);
            };
            if (isComplete) {
                finish.accept(wasRead);
            } else {
                read(server, true, finish);
            }
        });
    }

    /** Gives the statements that SQL has prepared. */
    private List<SqlPrepare> keep(List<List<@Nullable String>> rows, Upstream server) {
        boolean standardStrings = !"off".equals(server.parameters().get("standard_conforming_strings"));
        List<SqlPrepare> listed = new ArrayList<>();
        List<HeldCursor> held = new ArrayList<>(0);
        settings.clear();
        heldBytes = 0;
        String found = clues.hiddenAnchor();
        boolean hasChannels = false;
        for (List<@Nullable String> row : rows) {
            String name = String.valueOf(row.get(1));
            String value = String.valueOf(row.get(2));
            switch (String.valueOf(row.getFirst())) {
                case "setting" -> {
                    settings.put(name, value);
                    heldBytes += BYTES_PER_ROW + name.length() + value.length();
                }
                case "statement" -> {
                    // The server keeps the whole text that a PREPARE came in, of which nothing else may run again.
                    Optional<SqlPrepare> own = SqlPrepare.in(value, new SqlLexer(value, standardStrings), name);
                    own.ifPresent(listed::add);
                    found = own.isPresent() ? found : "a prepared statement whose text the port cannot read";
                }
                case "cursor" -> held.add(new HeldCursor(name, value));
                default -> {
                    found = name;
                    hasChannels |= name.equals("a LISTEN");
                }
            }
        }
        anchor = found;
        listens = hasChannels;
        hasCursors = !held.isEmpty();
        cursors.list(held);
        return listed;
    }

    /** Told why the session cannot go on, or null. */
    interface Restored {
        void accept(@Nullable Diagnostic failure);
    }

    /** A statement that the next server rejects fails when it is used. A setting that it rejects ends the session. */
    void restore(Upstream next, Restored then) {
        String held = anchorUnasked();
        if (held != null) {
            then.accept(PortErrors.cannotFollow(held));
        } else if (hasRun) {
            // Only the next server's functions can tell what the last one's may have done.
            SessionRoutines routines = new SessionRoutines(clues, next);
            next.whenQuiet(() -> {
                anchor = routines.judge() == Effect.NONE ? null : "what one of its functions may have set or taken";
                hasRun = false;
                restore(next, then);
            });
        } else {
            makeSettings(
                    next,
                    new LinkedHashMap<>(),
                    refused -> refused.ifPresentOrElse(
                            name -> then.accept(
                                    PortErrors.cannotFollow("a value of " + name + " that the next server refuses")),
                            () -> prepared.arriveAt(next, () -> declareCursors(next, then))));
        }
    }

    private void declareCursors(Upstream next, Restored then) {
        cursors.declareAt(next, areThere -> {
            cursors.noteArrived();
            then.accept(areThere ? null : PortErrors.cannotFollow(HeldCursors.ANCHOR));
        });
    }

    /** Tells the name of one that was refused, among them or among those that were sent before. */
    private void makeSettings(Upstream server, Map<String, Answer> made, Consumer<Optional<String>> then) {
        server.hasOwnSettings |= !settings.isEmpty();
        settings.forEach((name, value) -> made.put(name, server.run(MAKE_SETTING, name, value)));
        server.whenQuiet(() -> then.accept(made.entrySet().stream()
                .filter(each -> !each.getValue().succeeded())
                .map(Map.Entry::getKey)
                .findFirst()));
    }

    public boolean isUndoing() {
        return isUndoing;
    }

    /**
     * In place of {@link #noteTransaction}, for one that was prepared and then rolled back. PREPARE TRANSACTION keeps settings
     * as COMMIT does, so they are put back as they were last read, if nothing else can have changed them since.
     */
    public void undo(Transaction transaction, Runnable then, Consumer<Diagnostic> otherwise) {
        Upstream server = transaction.server;
        Map<String, String> before = new LinkedHashMap<>(settings);
        boolean wasKnown = changesRead == changes;
        Consumer<Boolean> finish = isUndone -> {
            isUndoing = false;
            if (isUndone) {
                then.run();
            } else {
                otherwise.accept(NOT_UNDONE);
            }
        };
        if (!server.isConnected()) {
            finish.accept(false);
            return;
        }
        isUndoing = true;
        readWithRoutines(server, effect -> {
            if (hasRun || effect == Effect.MAKES_SETTINGS) {
                finish.accept(false);
            } else if (!transaction.work.changesSession()) {
                finish.accept(
                        effect == Effect.NONE || (wasKnown && chosen(before).equals(chosen(settings))));
            } else if (wasKnown && effect == Effect.NONE && !clues.isUntraceable()) {
                putBack(before, server, refused -> finish.accept(refused.isEmpty()));
            } else {
                finish.accept(false);
            }
        });
    }

    /** Without what a read gives of a session that has set nothing. */
    private static Map<String, String> chosen(Map<String, String> all) {
        Map<String, String> chosen = new LinkedHashMap<>(all);
        chosen.values().removeIf(String::isEmpty);
        chosen.remove("role", "none");
        chosen.remove("session_authorization");
        return chosen;
    }

    private void putBack(Map<String, String> before, Upstream server, Consumer<Optional<String>> then) {
        Map<String, Answer> made = new LinkedHashMap<>();
        for (String name : settings.keySet()) {
            if (!before.containsKey(name)) {
                made.put(name, server.run(RESET_SETTING, name));
            }
        }
        settings.clear();
        settings.putAll(before);
        makeSettings(server, made, then);
    }
}
