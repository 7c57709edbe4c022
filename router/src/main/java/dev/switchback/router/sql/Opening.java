package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.Statement.Kind;
import java.util.function.Consumer;

/**
 * The statements that go ahead of a transaction's first, in the same packet. A handoff waits for the lock that they take and
 * then renames the gate, so that they fail and the server skips what follows. None takes a snapshot unless it says so.
 */
final class Opening {
    private Opening() {}

    /** In a transaction of its own, so that the client's takes its snapshot later, and holds up no step meanwhile. */
    static void outwaitOrphans(Upstream server, Entry entry, Consumer<Diagnostic> failed) {
        server.run("BEGIN ISOLATION LEVEL READ COMMITTED").onFailure(failed);
        server.run(entry.outwaitOrphansSql()).onFailure(failed);
        server.run(TransactionEnd.COMMIT).onFailure(failed);
    }

    static void send(Block block, Kind first, Transaction transaction, Consumer<Diagnostic> failed) {
        Upstream server = transaction.server;
        Entry entry = transaction.entry;
        // A dump would hold up a handoff for hours. The old store can go on serving its snapshot, as the new one
        // cannot.
        // With no move its reads wait for nothing, so it must have that snapshot before one can start.
        boolean letsGo = block.readsOneSnapshot()
                && (entry.mode() == Entry.Mode.OLD || (entry.mode() == Entry.Mode.ALONE && first != Kind.SETUP));
        server.run(transaction.isWatched ? Alibi.BEGIN_WATCHED : block.beginSql())
                .onFailure(failed);
        if (transaction.isWatched) {
            Alibi.preferIndexes(server, failed);
        }
        if (letsGo) {
            server.run("SAVEPOINT switchback").onFailure(failed);
        }
        server.run("LOCK " + entry.gate() + " IN ROW EXCLUSIVE MODE").onFailure(failed);
        if (entry.latch() != null) {
            // Like LOCK, this takes no snapshot.
            server.run("SET CONSTRAINTS " + entry.latch() + " IMMEDIATE").onFailure(failed);
        }
        if (entry.mode() == Entry.Mode.NEW) {
            server.run("SET LOCAL switchback.at_gate = on").onFailure(failed);
        }
        if (letsGo && entry.mode() == Entry.Mode.ALONE) {
            server.run("SELECT").onFailure(failed);
        }
        if (letsGo) {
            server.run("ROLLBACK TO switchback").onFailure(failed);
            server.run("RELEASE switchback").onFailure(failed);
        }
    }
}
