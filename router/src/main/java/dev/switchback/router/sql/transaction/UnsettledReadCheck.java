package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.transaction.Work.Effect;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Asks a move's old store whether a transaction can have met an unsettled write, so that reads go on while the new store is
 * down. Any transaction can tell which tables it has used. Only a serializable one can tell which rows, so a lone read runs
 * again as such, and is then said to be watched. One that may do more than read never does.
 */
final class UnsettledReadCheck {
    /** One that is read only may keep no account. */
    static final String BEGIN_WATCHED = "BEGIN ISOLATION LEVEL SERIALIZABLE, READ WRITE";

    private static final String WROTE = "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL";

    private UnsettledReadCheck() {}

    /** A small table would be read whole. The penalty on that must not have the query compiled. */
    static void preferIndexes(Upstream server, Consumer<Diagnostic> failed) {
        server.run("SET LOCAL enable_seqscan = off").onFailure(failed);
        server.run("SET LOCAL jit = off").onFailure(failed);
    }

    /** In the open transaction. False if nothing that it has read can be unsettled. */
    static Answer askInside(Transaction transaction) {
        return transaction.namedRows.canBeAsked()
                ? transaction.namedRows.ask("SELECT ", "")
                : transaction.server.run(transaction.entry.unsettledSql());
    }

    /** Its columns say whether it wrote, and whether it met a table. A plain read is spared the list of its locks, since it can run again. */
    static Answer beforeCommit(Transaction transaction) {
        Entry.ReadChecks sql = transaction.entry.readChecks();
        if (transaction.isWatched()) {
            transaction.server.run("SELECT " + sql.keepSpots());
        }
        if (!isPlainRead(transaction)) {
            return transaction.server.run("SELECT " + WROTE + ", " + sql.metTable());
        }
        String ifItWrote = "SELECT " + WROTE + ", CASE WHEN " + WROTE + " THEN " + sql.metTable();
        return transaction.namedRows.canBeAsked()
                ? transaction.namedRows.ask(ifItWrote + " ELSE ", " END")
                : transaction.server.run(ifItWrote + " END");
    }

    /** Whether {@link #beforeCommit} tells all that a question after the commit would. */
    static boolean isAskedBeforeCommit(Transaction transaction) {
        return isPlainRead(transaction) && transaction.namedRows.canBeAsked();
    }

    private static boolean isPlainRead(Transaction transaction) {
        return !transaction.isWatched()
                && !transaction.work.mayHave(Effect.WRITE)
                && !transaction.work.changesSession();
    }

    /** Says whether nobody could tell if it ran a second time. */
    static void askIfRepeatable(Transaction transaction, Consumer<Boolean> then) {
        Optional<String> queries = transaction.effects.queries();
        if (queries.isEmpty() || transaction.work.changesSession()) {
            then.accept(false);
            return;
        }
        Upstream server = transaction.server;
        Answer effect = server.run("SELECT " + transaction.entry.readChecks().mayHaveEffect(), queries.get());
        Answer lasting = transaction.effects.ask(server);
        server.whenQuiet(() -> then.accept(effect.isFalse() && lasting.isFalse()));
    }

    /** Clears an open transaction if it can. If the question fails it, the client must hear of that, or its COMMIT would give no error. */
    static void ofTables(Transaction transaction, Runnable then, Consumer<Diagnostic> failed) {
        Answer met = transaction.server.run(
                "SELECT " + transaction.entry.readChecks().metTable());
        clearUnless(met, transaction, () -> {
            Diagnostic failure = met.failure();
            if (failure == null || failure.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
                then.run();
            } else {
                failed.accept(failure);
            }
        });
    }

    /** Clears a watched one that has committed, if it can. */
    static void ofRows(Transaction transaction, Runnable then) {
        Upstream server = transaction.server;
        server.run(BEGIN_WATCHED);
        Answer met = server.run("SELECT " + transaction.entry.readChecks().metRow());
        server.whenQuiet(() -> {});
        server.run(TransactionEnd.ROLLBACK);
        clearUnless(met, transaction, then);
    }

    private static void clearUnless(Answer met, Transaction transaction, Runnable then) {
        transaction.server.whenQuiet(() -> {
            if (met.isFalse()) {
                transaction.clearance.noteAllCleared();
            }
            then.run();
        });
    }
}
