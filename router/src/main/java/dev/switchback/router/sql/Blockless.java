package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import java.util.regex.Pattern;

/** A statement that runs in no block commits before the port can seal it. After cutover only upkeep may do that. */
final class Blockless {
    static final Diagnostic REFUSAL = PortErrors.of(
            SqlState.FEATURE_NOT_SUPPORTED,
            "from cutover until contract a statement that commits by itself cannot run, since a rollback would lose"
                    + " what it does; run it after switchback rollback or contract");

    /** The server names the command in every language, and puts nothing of the client's in this message. */
    private static final Pattern UPKEEP = Pattern.compile("VACUUM|REINDEX|CLUSTER|DISCARD");

    private Blockless() {}

    /** By the error that the statement got inside a block. */
    static boolean mayChangeTheStore(Diagnostic error) {
        return error.is(SqlState.INVALID_TRANSACTION_TERMINATION)
                || (error.routine().equals("PreventInTransactionBlock")
                        && !UPKEEP.matcher(error.message()).find());
    }
}
