package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.text.SqlFile;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.Statement.Kind;
import dev.switchback.router.sql.transaction.Transaction.Manner;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Upstream;
import java.util.List;
import java.util.function.Consumer;

/**
 * The statements that go ahead of a transaction's first, in the same packet. A handoff waits for the lock that they take and
 * then renames the gate, so that they fail and the server skips what follows. None takes a snapshot unless it says so.
 */
final class Opening {
    private static final String HOLDS_ADVISORY_LOCK = SqlFile.named("holds_advisory_lock.sql");
    private static final Diagnostic LOCK_LEFT_BEHIND = PortErrors.of(
            SqlState.SERIALIZATION_FAILURE,
            "other sessions may have gone on to another store, where an advisory lock of this one's holds nobody up; try it again");

    private Opening() {}

    /** In a transaction of its own, so that the client's takes its snapshot later, and holds up no step meanwhile. */
    static void outwaitOrphans(Upstream server, Entry entry, Consumer<Diagnostic> failed) {
        server.run("BEGIN ISOLATION LEVEL READ COMMITTED").onFailure(failed);
        server.run(entry.outwaitOrphansSql()).onFailure(failed);
        server.run(TransactionEnd.COMMIT).onFailure(failed);
    }

    /** Fails if the store has to be entered again, and holds nothing afterwards. */
    static void tryGate(Upstream server, Entry entry, Consumer<Diagnostic> failed) {
        server.run("BEGIN").onFailure(failed);
        takeGate(server, entry, failed);
        server.run(TransactionEnd.ROLLBACK).onFailure(failed);
    }

    /** Gives the last one's answer. */
    static Answer begin(List<String> statements, Upstream server, Consumer<Diagnostic> failed) {
        return statements.stream()
                .map(sql -> server.run(sql).onFailure(failed))
                .toList()
                .getLast();
    }

    /** Says whether the request has waited for orphans. */
    static boolean send(
            Block block,
            Statement first,
            Transaction transaction,
            Consumer<Diagnostic> failed,
            Consumer<Diagnostic> failedAtOrphans) {
        Upstream server = transaction.server;
        Entry entry = transaction.entry;
        Block begun = server.takeEmptyBlock();
        if (begun == null) {
            if (entry.mode() == Entry.Mode.NEW) {
                outwaitOrphans(server, entry, failedAtOrphans);
            }
            begin(
                    transaction.isWatched() ? List.of(UnsettledReadCheck.BEGIN_WATCHED) : block.beginSql(),
                    server,
                    failed);
        } else if (!begun.modes().equals(block.modes())) {
            server.run(block.setModesSql()).onFailure(failed);
        }
        passGate(block, first, transaction, failed);
        if (entry.mode() != Entry.Mode.NEW) {
            return false;
        }
        // Its client may have heard of an unknown outcome since the BEGIN. A snapshot cannot wait, so it then starts
        // over.
        if (begun != null && first.kind().takesSnapshot() && !first.mustPrecedeSnapshot()) {
            server.run("SELECT pg_catalog.set_config('switchback.at_gate', 'on', true) FROM ("
                            + entry.requireNoOrphansSql() + ") checked")
                    .onFailure(failedAtOrphans);
            return true;
        }
        server.run("SET LOCAL switchback.at_gate = on").onFailure(failed);
        return begun == null;
    }

    private static void passGate(Block block, Statement first, Transaction transaction, Consumer<Diagnostic> failed) {
        Upstream server = transaction.server;
        Entry entry = transaction.entry;
        // A dump would hold up a handoff for hours. The old store can go on serving its snapshot, as the new one
        // cannot.
        // With no move its reads wait for nothing, so it must have that snapshot before one can start.
        boolean mayTakeSnapshot = first.kind() != Kind.SETUP && !first.mustPrecedeSnapshot();
        boolean letsGo = block.readsOneSnapshot()
                && (entry.mode() == Entry.Mode.OLD || (entry.mode() == Entry.Mode.ALONE && mayTakeSnapshot));
        if (transaction.isWatched()) {
            UnsettledReadCheck.preferIndexes(server, failed);
        }
        if (entry.neighbours().mayHaveCopy()) {
            // Only a session's own scans can be asked about. See OtherCopies.
            server.run("SET LOCAL max_parallel_workers = 0").onFailure(failed);
        }
        if (letsGo) {
            server.run("SAVEPOINT switchback").onFailure(failed);
        }
        takeGate(server, entry, failed);
        transaction.manner = letsGo ? Manner.REPORT : transaction.manner;
        if (letsGo && entry.mode() == Entry.Mode.ALONE) {
            server.run("SELECT").onFailure(failed);
        }
        if (letsGo) {
            server.run("ROLLBACK TO switchback").onFailure(failed);
            server.run("RELEASE switchback").onFailure(failed);
        }
    }

    private static void takeGate(Upstream server, Entry entry, Consumer<Diagnostic> failed) {
        server.run("LOCK " + entry.gate() + " IN ROW EXCLUSIVE MODE").onFailure(failed);
        if (entry.latch() != null) {
            // Like LOCK, this takes no snapshot.
            server.run("SET CONSTRAINTS " + entry.latch() + " IMMEDIATE").onFailure(failed);
        }
    }

    /** At a request's end. The next store would grant a report's advisory lock a second time, so one that has any takes the gate again. */
    static void guardAdvisoryLocks(Transaction transaction, Runnable then, Consumer<Diagnostic> refused) {
        if (transaction.manner != Manner.REPORT) {
            then.run();
            return;
        }
        Upstream server = transaction.server;
        Answer holds = server.run(HOLDS_ADVISORY_LOCK);
        server.whenQuiet(() -> {
            Diagnostic failure = holds.failure();
            if (failure != null && !failure.is(SqlState.IN_FAILED_SQL_TRANSACTION)) {
                refused.accept(failure);
            } else if (!holds.succeeded() || holds.isFalse()) {
                then.run();
            } else {
                takeGate(server, transaction.entry, _ -> {});
                server.whenQuiet(() -> {
                    if (server.hasFailed()) {
                        refused.accept(LOCK_LEFT_BEHIND);
                    } else {
                        then.run();
                    }
                });
            }
        });
    }
}
