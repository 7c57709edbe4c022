package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Neighbourhood.Evidence;
import dev.switchback.router.sql.transaction.Work.Unchecked;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Objects;
import java.util.function.Consumer;

/** A session's gate is its own dataset's. This keeps it from being shown another's tables in a store that does not serve them, or its writes that have one copy. */
public final class OtherCopies {
    private static final Diagnostic DETACHED = PortErrors.of(
            PortErrors.NOT_AUTHORITY,
            "the transaction has used another dataset's tables, and this store may no longer be their authority;"
                    + " use them on a connection to that dataset");

    static final Diagnostic NO_COMMITS = PortErrors.of(
            SqlState.FEATURE_NOT_SUPPORTED,
            "another dataset is moving to this database, or has left a copy here, and a procedure that commits could store what it"
                    + " reads there unchecked; commit between its steps yourself, or run it after that move's contract or rollback --all");

    static final Diagnostic COMMITTED_UNCHECKED = PortErrors.unknownOutcome(
            "the procedure has run, and may have read another dataset's tables as a store that is now away does not have them");

    private static final Diagnostic UNCHECKED_ERROR = PortErrors.of(
            SqlState.SERIALIZATION_FAILURE,
            "the statement has failed, and its error could not be checked against another dataset's copy here; try it again");

    private OtherCopies() {}

    /**
     * Before a request's replies are shown, and while its transaction still holds the locks that tell what it has used.
     *
     * @param skipped one of the client's statements has failed. The server is quiet then, as it is for {@code refused}.
     */
    static void check(
            Transaction transaction, Replies replies, Runnable then, Runnable skipped, Consumer<Diagnostic> refused) {
        String sql = transaction.work.unchecked.contains(Unchecked.READS_OF_NEIGHBOURS)
                ? transaction.entry.neighbours().readSql()
                : null;
        if (sql == null) {
            transaction.work.unchecked.remove(Unchecked.READS_OF_NEIGHBOURS);
            then.run();
            return;
        }
        Answer read = transaction.server.run(sql);
        transaction.server.whenQuiet(() -> {
            Diagnostic failure = read.failure();
            if (replies.hasFailed()) {
                skipped.run();
            } else if (read.succeeded()) {
                transaction.work.unchecked.remove(Unchecked.READS_OF_NEIGHBOURS);
                Runnable checked = () -> {
                    transaction.work.unchecked.remove(Unchecked.ROWS_OF_NEIGHBOURS);
                    then.run();
                };
                vouch(transaction, read, Evidence.LOCKS, checked, refused);
            } else if (failure == null || failure.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
                then.run();
            } else {
                refused.accept(failure.withoutContext());
            }
        });
    }

    static void vouch(
            Transaction transaction, Answer read, Evidence evidence, Runnable then, Consumer<Diagnostic> refused) {
        transaction.loop.await(
                transaction.entry.neighbours().vouch(read.text(), evidence),
                vouched -> transaction.unlessGivenUp(vouched ? then : () -> refused.accept(DETACHED)),
                failure -> transaction.unlessGivenUp(() -> refused.accept(PortErrors.of(failure))));
    }

    /** A transaction that has failed has given up the locks that tell what it has read, so the rows before its error are not shown. */
    public static void noteError(Transaction transaction, Replies replies, Diagnostic error) {
        if (hasUncheckedRows(transaction)) {
            replies.withdrawResults();
        }
        transaction.work.noteWithdrawn();
        if (transaction.stage.isUncommitted()
                && !error.is(SqlState.IN_FAILED_SQL_TRANSACTION)
                && transaction.entry.neighbours().readSql() != null) {
            transaction.work.unchecked.add(Unchecked.ERROR_OF_NEIGHBOURS);
        }
    }

    public static boolean hasUncheckedError(Transaction transaction) {
        return transaction.work.unchecked.contains(Unchecked.ERROR_OF_NEIGHBOURS);
    }

    /**
     * An error can tell of rows too. The counts of scans outlast it, but a failed block answers no question. So this undoes what has
     * failed anyway, asks, and has the block fail again. The server is quiet when it goes on.
     */
    static void checkError(Transaction transaction, Runnable then, Consumer<Diagnostic> refused) {
        Upstream server = transaction.server;
        server.whenQuiet(() -> {
            String sql = transaction.entry.neighbours().readSql();
            String undo = transaction.savepoints.undoingSql();
            if (sql == null || server.status() != Backend.FAILED) {
                transaction.work.unchecked.remove(Unchecked.ERROR_OF_NEIGHBOURS);
                then.run();
            } else if (undo == null) {
                refused.accept(UNCHECKED_ERROR);
            } else {
                server.run(undo);
                Answer read = server.run(sql);
                server.abort();
                server.whenQuiet(() -> judgeError(transaction, read, then, refused));
            }
        });
    }

    private static void judgeError(Transaction transaction, Answer read, Runnable then, Consumer<Diagnostic> refused) {
        if (!read.succeeded()) {
            refused.accept(
                    Objects.requireNonNullElse(read.failure(), UNCHECKED_ERROR).withoutContext());
            return;
        }
        Runnable checked = () -> {
            transaction.work.unchecked.remove(Unchecked.ERROR_OF_NEIGHBOURS);
            then.run();
        };
        vouch(transaction, read, Evidence.COUNTS, checked, refused);
    }

    public static boolean hasUncheckedRows(Transaction transaction) {
        return transaction.work.unchecked.contains(Unchecked.ROWS_OF_NEIGHBOURS)
                && transaction.entry.neighbours().readSql() != null;
    }
}
