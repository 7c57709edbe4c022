package dev.switchback.router.sql.transaction;

import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.Statement.Kind;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/** What a transaction's statements may have done, as far as their texts show, and what the port has yet to check of that. */
public final class Work {
    private static final Pattern HOLDS_CURSOR = Pattern.compile("\\bwith\\s+hold\\b", Pattern.CASE_INSENSITIVE);

    /** Each includes those before it. */
    private enum Progress {
        /** It has only prepared and described statements, which outlast it. */
        PREPARED,
        BOUND,
        MAY_HAVE_TOUCHED_ROWS,
        /** Until then, a statement of the port's might take it too early for a SET TRANSACTION or a LOCK. */
        HAS_SNAPSHOT,
        HAS_CHANGED_ROWS
    }

    enum Effect {
        WRITE,
        DDL,
        /** A lone read that may do more, as with {@code pg_notify}, commits only once its results may be shown. */
        CALL,
        /** So it may have written, chosen its level, or rolled back to a savepoint and given locks up. */
        MORE_THAN_QUERIES,
        SESSION_CHANGE,
        /** Its session's own SQL has had a NOTIFY. */
        NOTIFICATION,
        /** It has declared a cursor whose rows outlast it. */
        HELD_CURSOR,
        /** Such a cursor calls a function, which runs only at the commit, and so after every look at the tables that were used. */
        READ_AT_COMMIT
    }

    /** What the store has yet to be asked about. */
    enum Unchecked {
        /** See {@link OtherCopies}. */
        READS_OF_NEIGHBOURS,
        /** The same, and some of those have given rows. */
        ROWS_OF_NEIGHBOURS,
        /** The same, and one has given an error. */
        ERROR_OF_NEIGHBOURS,
        /** See {@link RewrittenTables}. */
        REWRITES,
        /** This request has a statement that takes a snapshot and may well give rows. */
        UNSETTLED_ROWS
    }

    private final Set<Effect> effects = EnumSet.noneOf(Effect.class);
    final Set<Unchecked> unchecked = EnumSet.noneOf(Unchecked.class);
    private Progress progress = Progress.PREPARED;

    public void noteBound() {
        reach(Progress.BOUND);
    }

    /** A statement has been sent to run. */
    public void note(Statement statement, SessionClues clues, boolean changesSession) {
        Kind kind = statement.kind();
        noteIf(kind != Kind.READ && kind.mayTouchRows(), Effect.WRITE);
        noteIf(kind == Kind.OTHER, Effect.DDL);
        noteIf(statement.callsFunction(), Effect.CALL);
        noteIf(kind != Kind.READ || statement.callsFunction(), Effect.MORE_THAN_QUERIES);
        noteIf(changesSession, Effect.SESSION_CHANGE);
        noteIf(clues.notifies(), Effect.NOTIFICATION);
        if (kind.mayTouchRows()) {
            boolean takesSnapshot =
                    kind.takesSnapshot() || kind == Kind.COPY || (kind == Kind.OTHER && statement.callsFunction());
            reach(takesSnapshot ? Progress.HAS_SNAPSHOT : Progress.MAY_HAVE_TOUCHED_ROWS);
            unchecked.add(Unchecked.READS_OF_NEIGHBOURS);
            unchecked.add(Unchecked.REWRITES);
        }
        if (kind == Kind.READ || (kind == Kind.WRITE && mayHave(Effect.DDL))) {
            unchecked.add(Unchecked.UNSETTLED_ROWS);
        }
    }

    public void noteCursors(Statement statement, CharSequence text) {
        boolean holdsOne =
                statement.changesSession() && HOLDS_CURSOR.matcher(text).find();
        noteIf(holdsOne, Effect.HELD_CURSOR);
        noteIf(holdsOne && statement.callsFunction(), Effect.READ_AT_COMMIT);
    }

    public void noteChangedRows() {
        reach(Progress.HAS_CHANGED_ROWS);
    }

    /** A result has begun to come, or has turned out to be empty. */
    public void noteRows() {
        unchecked.add(Unchecked.ROWS_OF_NEIGHBOURS);
    }

    /** The client will not see the results so far. */
    void noteWithdrawn() {
        unchecked.remove(Unchecked.ROWS_OF_NEIGHBOURS);
        unchecked.remove(Unchecked.ERROR_OF_NEIGHBOURS);
    }

    private void noteIf(boolean isShown, Effect effect) {
        if (isShown) {
            effects.add(effect);
        }
    }

    private void reach(Progress next) {
        progress = hasReached(next) ? progress : next;
    }

    private boolean hasReached(Progress step) {
        return progress.compareTo(step) >= 0;
    }

    boolean hasBound() {
        return hasReached(Progress.BOUND);
    }

    public boolean hasRun() {
        return hasReached(Progress.MAY_HAVE_TOUCHED_ROWS);
    }

    boolean hasSnapshot() {
        return hasReached(Progress.HAS_SNAPSHOT);
    }

    boolean hasChangedRows() {
        return hasReached(Progress.HAS_CHANGED_ROWS);
    }

    boolean mayHave(Effect effect) {
        return effects.contains(effect);
    }

    public boolean changesSession() {
        return mayHave(Effect.SESSION_CHANGE);
    }
}
