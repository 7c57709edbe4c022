package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A transaction that is open on a server, or whose client has yet to hear how it ended. */
final class Transaction {
    /** The class of SQLSTATEs that our triggers raise. */
    private static final String OWN_CLASS = "SB";

    private static final String WROTE = "SB001";
    private static final int MOST_NOTES = 1000;

    /** A settlement covers all earlier commits, so of notes that differ only in this, one will do. */
    private static final Pattern TRANSACTION_ID = Pattern.compile("\"transaction\" ?: ?\\d+");

    enum Stage {
        /** In no block, so the server commits by itself. */
        BARE,
        OPEN,
        /** Its commit has been sent. */
        COMMITTING,
        /** The old store is being asked, or has said yes. */
        LANDING,
        /** The server is done with it. */
        ENDED,
        /** It runs again, or its session is over. */
        GIVEN_UP
    }

    final Loop loop;
    final Upstream server;
    final Entry entry;
    final Clearance clearance;
    final List<String> notes = new ArrayList<>(0);
    Stage stage;
    /** It has been sealed, or is about to be, so it must be seen to its end even if the client leaves. */
    boolean isHeld;

    /** See {@link Alibi}. */
    boolean isWatched;

    /** Its statements, for as long as it may turn out to be a lone read that can run again. */
    @Nullable
    List<CharSequence> texts;

    /** A lone read that may do more, as with {@code pg_notify}, commits only once its results may be shown. */
    boolean clearsFirst;

    boolean hasRun;

    /** It has done more than prepare and describe statements, which outlast it, or is about to. */
    boolean hasBound;

    /** Why its procedure has been put in a block, though it may try to commit. */
    @Nullable
    Diagnostic refusalToCommit;

    /** It is a report, which has given the gate up. */
    boolean hasLetGo;

    /** See {@link OtherCopies}. */
    boolean hasUncheckedReads;

    boolean hasUncheckedRows;

    /** Its session's own SQL has had a NOTIFY. */
    boolean mayNotify;

    /** See {@link SessionClues#hasConditionalUpsert}. */
    boolean mayDeclineRows;

    /** See {@link SessionClues#mayLock}. */
    boolean mayHaveLocked;

    /** See {@link RewrittenTables}. */
    boolean mayHaveMissedRows;

    /** So it may have written, chosen its level, or rolled back to a savepoint and given locks up. */
    boolean ranMoreThanQueries;

    // Both are false until the server has been asked.
    boolean readsCommitted;
    boolean keepsSnapshot;

    /** If not, a statement of the port's might take it too early for a SET TRANSACTION or a LOCK. */
    boolean hasSnapshot;
    /** This request has a statement that takes a snapshot and may well give rows. */
    boolean showsRows;

    boolean mayHaveWritten;
    boolean mayHaveRunDdl;
    boolean changesSession;
    /** It was prepared and then rolled back, which leaves its settings in the session. */
    boolean leftItsSettings;

    boolean standbysMayLackIt;
    boolean isCommitted;
    private boolean wasGivenUpInDoubt;

    Transaction(Loop loop, Upstream server, Entry entry, Stage stage) {
        this.loop = loop;
        this.server = server;
        this.entry = entry;
        this.clearance = new Clearance(loop, entry);
        this.stage = stage;
    }

    Entry.Mode mode() {
        return entry.mode();
    }

    boolean isGivenUp() {
        return stage == Stage.GIVEN_UP;
    }

    void unlessGivenUp(Runnable then) {
        if (!isGivenUp()) {
            then.run();
        }
    }

    private boolean mayHaveCommitted() {
        return switch (stage) {
            case OPEN -> false;
            case BARE, COMMITTING, LANDING -> hasRun;
            case ENDED -> hasRun && isCommitted;
            case GIVEN_UP -> wasGivenUpInDoubt;
        };
    }

    /** Once anything may have been committed, any other error would wrongly say that it had no effect. */
    Diagnostic inViewOfCommits(Diagnostic error) {
        return mayHaveCommitted() && !error.is(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
                ? PortErrors.unknownOutcome(error.message())
                : error;
    }

    void giveUp() {
        wasGivenUpInDoubt = mayHaveCommitted();
        stage = Stage.GIVEN_UP;
        clearance.forgetWaiter();
    }

    /** Says whether the notice is the port's, and not for the client. */
    boolean take(Diagnostic notice) {
        standbysMayLackIt |= notice.routine().equals("SyncRepWaitForLSN");
        if (isNote(notice)
                && notes.stream().map(Transaction::subjectOf).noneMatch(subjectOf(notice.message())::equals)) {
            if (notes.size() == MOST_NOTES || notice.message().length() > MOST_NOTES) {
                throw PortErrors.ending(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "the transaction raised " + WROTE + " too often");
            }
            notes.add(notice.message());
        }
        return isOurs(notice);
    }

    /** An application may use the same class. */
    static boolean isOurs(Diagnostic notice) {
        return isNote(notice)
                || (notice.code().startsWith(OWN_CLASS) && notice.message().startsWith("switchback: "));
    }

    private static boolean isNote(Diagnostic notice) {
        return notice.is(WROTE) && notice.message().startsWith("{\"dataset\"");
    }

    private static String subjectOf(String note) {
        return TRANSACTION_ID.matcher(note).replaceFirst("");
    }
}
