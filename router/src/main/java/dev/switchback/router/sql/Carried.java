package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.protocol.sql.SqlLexer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
final class Carried {
    static final Duration READ_INTERVAL = Duration.ofMillis(100);

    private static final int READS_AT_ONCE = 10;
    private static final String READ_STATE = resource("session_state.sql");
    private static final String READ_ROUTINES = resource("session_routines.sql");
    private static final String MAKE_SETTING = resource("make_setting.sql");
    private static final int BYTES_PER_ROW = 100;
    private static final String UNREAD = "state that could not be read from its last server";

    private final SessionClues clues = new SessionClues();
    private final Map<String, String> settings = new LinkedHashMap<>();
    private final List<String> preparedBySql = new ArrayList<>();
    private volatile @Nullable String anchor;
    private int heldBytes;
    private long changes;
    private long changesAskedAbout;
    private long changesRead;
    private long nextReadNanos = System.nanoTime() - READS_AT_ONCE * READ_INTERVAL.toNanos();
    /** Whether functions may have run since {@link #readAll}. */
    private boolean hasRun;

    private static String resource(String name) {
        try (InputStream in = Objects.requireNonNull(Carried.class.getResourceAsStream(name), name)) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    SessionClues clues() {
        return clues;
    }

    /** What it was last seen to hold that cannot follow a handoff. Any thread may ask. */
    @Nullable
    String anchor() {
        return anchor;
    }

    /** The same, for a server that can no longer be asked. */
    @Nullable
    String anchorUnasked() {
        return anchor == null && changesRead < changes ? UNREAD : anchor;
    }

    int heldBytes() {
        return heldBytes + clues.heldBytes();
    }

    boolean isChangedBy(Statement statement) {
        return statement.changesSession() || (!statement.deallocates().isEmpty() && !preparedBySql.isEmpty());
    }

    void noteTransaction(boolean changedSession) {
        hasRun = true;
        changes += changedSession ? 1 : 0;
    }

    boolean hasUnreadChange() {
        return changesAskedAbout < changes;
    }

    /**
     * Between transactions, and the next may be sent behind it. A read costs the server a millisecond or two, so a session
     * that makes a setting for every request is read only so often. Says whether it was.
     */
    boolean readUnlessTooSoon(Upstream server) {
        long now = System.nanoTime();
        if (nextReadNanos - now > 0) {
            return false;
        }
        nextReadNanos =
                Math.max(nextReadNanos - now, -READS_AT_ONCE * READ_INTERVAL.toNanos()) + now + READ_INTERVAL.toNanos();
        read(server, _ -> {});
        return true;
    }

    private void read(Upstream server, Consumer<Boolean> then) {
        long asOf = changes;
        changesAskedAbout = asOf;
        Answer state = server.run(READ_STATE, String.join("\n", clues.settings()));
        server.whenQuiet(() -> {
            if (state.succeeded()) {
                keep(state.textRows());
                changesRead = asOf;
            }
            then.accept(state.succeeded());
        });
    }

    /** Before the server is left. It also finds what functions did, which no statement showed. */
    void readAll(Upstream server, Runnable then) {
        if (!hasRun) {
            then.run();
            return;
        }
        // Both go in one packet. The state is read a second time only if the functions have given new clues.
        int settingsBefore = clues.settings().size();
        Answer bodies = askRoutines(server);
        read(server, wasRead -> {
            boolean wasUntraceable = clues.isUntraceable();
            hasRun = judge(bodies) == Routines.UNKNOWN || !wasRead;
            if (clues.settings().size() == settingsBefore && clues.isUntraceable() == wasUntraceable) {
                then.run();
                return;
            }
            read(server, wasReadAgain -> {
                hasRun |= !wasReadAgain;
                then.run();
            });
        });
    }

    /** What the functions that the session may have run can do to it. */
    private enum Routines {
        HARMLESS,
        MAY_CHANGE_IT,
        UNKNOWN
    }

    private Answer askRoutines(Upstream server) {
        return server.run(READ_ROUTINES, String.join("\n", clues.calls()), String.valueOf(clues.mayHaveCalledAny()));
    }

    /** It also takes their clues. */
    private Routines judge(Answer bodies) {
        boolean changed = false;
        for (List<@Nullable String> row : bodies.textRows()) {
            changed |= clues.scanBody(String.valueOf(row.getFirst()));
        }
        return !bodies.succeeded() ? Routines.UNKNOWN : changed ? Routines.MAY_CHANGE_IT : Routines.HARMLESS;
    }

    private void keep(List<List<@Nullable String>> rows) {
        settings.clear();
        preparedBySql.clear();
        heldBytes = 0;
        String found = clues.isUntraceable() ? "a setting whose name its SQL does not show" : null;
        for (List<@Nullable String> row : rows) {
            String name = String.valueOf(row.get(1));
            String value = String.valueOf(row.get(2));
            heldBytes += BYTES_PER_ROW + name.length() + value.length();
            switch (String.valueOf(row.getFirst())) {
                case "setting" -> settings.put(name, value);
                case "statement" -> preparing(name, value).ifPresent(preparedBySql::add);
                default -> found = name;
            }
        }
        anchor = found;
    }

    /** The server keeps the whole text that a PREPARE came in, of which nothing else may run again. */
    private static Optional<String> preparing(String name, String text) {
        SqlLexer lexer = new SqlLexer(text);
        String found = null;
        while (lexer.next()) {
            int start = lexer.start();
            boolean prepares = lexer.is("prepare")
                    && lexer.next()
                    && name.equals(
                            lexer.kind() == SqlLexer.Kind.WORD
                                    ? lexer.lowerCase()
                                    : StatementCutter.name(lexer.text()));
            int end = lexer.end();
            while (!lexer.endsStatement() && lexer.next()) {
                end = lexer.end();
            }
            found = prepares ? text.substring(start, end) : found;
        }
        return Optional.ofNullable(found);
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
            Answer bodies = askRoutines(next);
            next.whenQuiet(() -> {
                anchor = judge(bodies) == Routines.HARMLESS ? null : "what one of its functions may have set or taken";
                hasRun = false;
                restore(next, then);
            });
        } else {
            makeSettings(next, then);
        }
    }

    private void makeSettings(Upstream next, Restored then) {
        Map<String, Answer> made = new LinkedHashMap<>();
        settings.forEach((name, value) -> made.put(name, next.run(MAKE_SETTING, name, value)));
        for (String sql : preparedBySql) {
            next.whenQuiet(() -> {});
            next.run(sql);
        }
        next.whenQuiet(() -> then.accept(made.entrySet().stream()
                .filter(each -> !each.getValue().succeeded())
                .findFirst()
                .map(refused ->
                        PortErrors.cannotFollow("a value of " + refused.getKey() + " that the next server refuses"))
                .orElse(null)));
    }
}
