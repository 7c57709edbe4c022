package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Upstream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction that is open on a server, or whose client has yet to hear how it ended. */
public final class Transaction {
    public enum Stage {
        /** In no block, so the server commits by itself. */
        BARE,
        OPEN,
        /** A move's new store is sealing it, or has. */
        SEALING,
        /** The old store is being asked, or has said yes. */
        LANDING,
        /** Its commit has been sent. */
        COMMITTING,
        COMMITTED,
        ROLLED_BACK,
        /** It runs again, or its session is over. */
        GIVEN_UP,
        /** The same, but it may have been committed. */
        GIVEN_UP_IN_DOUBT;

        /** Whether nothing would remain of it if its server were lost now. */
        public boolean isUncommitted() {
            return this == OPEN || this == SEALING;
        }

        /** Whether it must be seen to its end even if the client leaves. */
        public boolean isHeld() {
            return this == SEALING || this == LANDING;
        }

        boolean hasEnded() {
            return this == COMMITTED || this == ROLLED_BACK;
        }
    }

    /** How the port has begun it. */
    enum Manner {
        PLAIN,
        /** See {@link UnsettledReadCheck}. */
        WATCHED,
        /** It reads one snapshot, and has given the gate up. */
        REPORT
    }

    enum Isolation {
        UNASKED,
        READS_COMMITTED,
        KEEPS_SNAPSHOT
    }

    final Loop loop;
    public final Upstream server;
    public final Entry entry;
    public final Clearance clearance;
    public final Work work = new Work();
    public final Notes notes;
    public final StandbyQuestions standbys;
    public final NamedRows namedRows;
    public final Savepoints savepoints = new Savepoints();
    public Stage stage = Stage.BARE;
    Manner manner = Manner.PLAIN;
    Isolation isolation = Isolation.UNASKED;

    /** Of its present request. */
    public LastingEffects effects = new LastingEffects();

    /** Why its procedure has been put in a block, though it may try to commit. */
    @Nullable
    Diagnostic refusalToCommit;

    Transaction(Loop loop, Upstream server, Entry entry, Clearance clearance) {
        this.loop = loop;
        this.server = server;
        this.entry = entry;
        this.clearance = clearance;
        this.notes = new Notes();
        this.standbys = new StandbyQuestions(server, entry.standbys().namesSql());
        this.namedRows = new NamedRows(server, entry.mode() == Entry.Mode.OLD ? entry.seenUnsettled() : List.of());
    }

    Entry.Mode mode() {
        return entry.mode();
    }

    boolean isWatched() {
        return manner == Manner.WATCHED;
    }

    /** Whether a result's later rows can show a commit that came after its first. */
    public boolean mayReadLaterCommits() {
        return isolation != Isolation.KEEPS_SNAPSHOT && manner != Manner.REPORT;
    }

    boolean isGivenUp() {
        return stage == Stage.GIVEN_UP || stage == Stage.GIVEN_UP_IN_DOUBT;
    }

    void unlessGivenUp(Runnable then) {
        if (!isGivenUp()) {
            then.run();
        }
    }

    private boolean mayHaveCommitted() {
        return switch (stage) {
            case OPEN, SEALING, ROLLED_BACK, GIVEN_UP -> false;
            case BARE, LANDING, COMMITTING, COMMITTED -> work.hasRun();
            case GIVEN_UP_IN_DOUBT -> true;
        };
    }

    /** Once anything may have been committed, any other error would wrongly say that it had no effect. */
    public Diagnostic inViewOfCommits(Diagnostic error) {
        return mayHaveCommitted() && !error.is(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)
                ? PortErrors.unknownOutcome(error.message())
                : error;
    }

    void giveUp() {
        stage = mayHaveCommitted() ? Stage.GIVEN_UP_IN_DOUBT : Stage.GIVEN_UP;
        clearance.forgetWaiter();
    }
}
