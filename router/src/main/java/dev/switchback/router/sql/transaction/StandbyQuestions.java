package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks in every request whether the server names synchronous standbys, since no session is told when it begins to. The question goes in
 * the request's own packet, and takes no snapshot. One goes ahead, for an error or a large result, after which nothing can be asked in time.
 * Another goes behind, for a statement that was under way when the first standby was named.
 */
public final class StandbyQuestions {
    private static final Set<String> WAITING_FOR_NONE = Set.of("off", "local");

    private final Upstream server;
    private final String namesSql;
    private boolean hasAskedAhead;
    private boolean mayHaveRows;

    StandbyQuestions(Upstream server, String namesSql) {
        this.server = server;
        this.namesSql = namesSql;
    }

    /** Before each statement that may read, in a block. A failure has the server skip that statement. */
    public void askAhead(boolean mayGiveRows, Consumer<Diagnostic> failed) {
        mayHaveRows |= mayGiveRows;
        if (hasAskedAhead || server.hasFailed()) {
            return;
        }
        hasAskedAhead = true;
        askForNames().onFailure(failed);
        if (server.hasOwnSettings) {
            Answer own = server.run("SHOW synchronous_commit").onFailure(failed);
            server.ifAllAccepted(() -> server.insistsOnStandbys = !WAITING_FOR_NONE.contains(own.text()));
        }
    }

    /** At the end of a request in a block. */
    void askBehind(Consumer<Diagnostic> failed) {
        if (mayHaveRows && !server.hasFailed()) {
            askForNames().onFailure(failed);
        }
        mayHaveRows = false;
        noteShown();
    }

    /** The client gets the replies so far, and may take its time before the next statement. */
    void noteShown() {
        hasAskedAhead = false;
    }

    /** Once the transaction has been rolled back, when its error can be asked about too. */
    void askAfterwards() {
        if (hasAskedAhead) {
            askForNames();
        }
    }

    private Answer askForNames() {
        Answer names = server.run(namesSql);
        server.ifAllAccepted(() -> server.namesStandbys = !names.text().isEmpty());
        return names;
    }
}
