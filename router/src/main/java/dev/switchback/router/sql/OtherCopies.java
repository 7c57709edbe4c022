package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import java.util.function.Consumer;

/** A session's gate is its own dataset's. This keeps it from being shown another's tables in a store that does not serve them, or its writes that have one copy. */
final class OtherCopies {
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

    private OtherCopies() {}

    /**
     * Before a request's replies are shown, and while its transaction still holds the locks that tell what it has used.
     *
     * @param skipped one of the client's statements has failed. The server is quiet then, as it is for {@code refused}.
     */
    static void check(
            Transaction transaction, Replies replies, Runnable then, Runnable skipped, Consumer<Diagnostic> refused) {
        String sql =
                transaction.hasUncheckedReads ? transaction.entry.neighbours().readSql() : null;
        if (sql == null) {
            transaction.hasUncheckedReads = false;
            then.run();
            return;
        }
        Answer read = transaction.server.run(sql);
        transaction.server.whenQuiet(() -> {
            Diagnostic failure = read.failure();
            if (replies.hasFailed()) {
                skipped.run();
            } else if (read.succeeded()) {
                transaction.hasUncheckedReads = false;
                Runnable checked = () -> {
                    transaction.hasUncheckedRows = false;
                    then.run();
                };
                vouch(transaction, read, false, checked, refused);
            } else if (failure == null || failure.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
                then.run();
            } else {
                refused.accept(failure.withoutContext());
            }
        });
    }

    static void vouch(
            Transaction transaction, Answer read, boolean mayHaveReadAll, Runnable then, Consumer<Diagnostic> refused) {
        transaction.loop.await(
                transaction.entry.neighbours().vouch(read.text(), mayHaveReadAll),
                vouched -> transaction.unlessGivenUp(vouched ? then : () -> refused.accept(DETACHED)),
                failure -> transaction.unlessGivenUp(() -> refused.accept(PortErrors.of(failure))));
    }

    /** A transaction that has failed can no longer be asked what it has read, so the rows before its error are not shown. */
    static void withholdAfterError(Transaction transaction, Replies replies) {
        if (hasUncheckedRows(transaction)) {
            replies.withdrawResults();
        }
        transaction.hasUncheckedRows = false;
    }

    static boolean hasUncheckedRows(Transaction transaction) {
        return transaction.hasUncheckedRows && transaction.entry.neighbours().readSql() != null;
    }
}
