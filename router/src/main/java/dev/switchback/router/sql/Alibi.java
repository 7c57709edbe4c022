package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks a move's old store whether a transaction can have met an unsettled write, so that reads go on while the new store is
 * down. Any transaction can tell which tables it has used. Only a serializable one can tell which rows, so a lone read runs
 * again as such, and is then said to be watched. One that may do more than read never does.
 */
final class Alibi {
    /** One that is read only may keep no account. */
    static final String BEGIN_WATCHED = "BEGIN ISOLATION LEVEL SERIALIZABLE, READ WRITE";

    private Alibi() {}

    /** A small table would be read whole. The penalty on that must not have the query compiled. */
    static void preferIndexes(Upstream server, Consumer<Diagnostic> failed) {
        server.run("SET LOCAL enable_seqscan = off").onFailure(failed);
        server.run("SET LOCAL jit = off").onFailure(failed);
    }

    /** Its columns say whether it wrote, and whether it met a table. A plain read is spared the second, since it can run again. */
    static Answer beforeCommit(Transaction transaction) {
        Entry.Alibis sql = transaction.entry.alibis();
        if (transaction.isWatched) {
            transaction.server.run("SELECT " + sql.keepSpots());
        }
        String wrote = "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL";
        return transaction.server.run(
                "SELECT " + wrote + ", CASE WHEN " + wrote + " OR $1::pg_catalog.text::pg_catalog.bool THEN "
                        + sql.metTable() + " END",
                String.valueOf(transaction.isWatched || transaction.mayHaveWritten || transaction.changesSession));
    }

    /** Says whether nobody could tell if it ran a second time. */
    static void askIfRepeatable(Transaction transaction, Consumer<Boolean> then) {
        List<CharSequence> texts = transaction.texts;
        if (texts == null || transaction.changesSession) {
            then.accept(false);
            return;
        }
        Answer effect = transaction.server.run(
                "SELECT " + transaction.entry.alibis().mayHaveEffect(),
                String.join(
                        "\n",
                        texts.stream().map(CharSequence::toString).distinct().toList()));
        transaction.server.whenQuiet(() -> then.accept(effect.isFalse()));
    }

    /** Clears an open transaction if it can. */
    static void ofTables(Transaction transaction, Runnable then) {
        Answer met =
                transaction.server.run("SELECT " + transaction.entry.alibis().metTable());
        clearUnless(met, transaction, then);
    }

    /** Clears a watched one that has committed, if it can. */
    static void ofRows(Transaction transaction, Runnable then) {
        Upstream server = transaction.server;
        server.run(BEGIN_WATCHED);
        Answer met = server.run("SELECT " + transaction.entry.alibis().metRow());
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
