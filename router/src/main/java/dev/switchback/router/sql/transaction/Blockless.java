package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.PortErrors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Leave for the next statement to run in no block, where it commits before the port can check or seal it. After cutover only upkeep may.
 *
 * @param entry it holds for this one alone, whose gate has just been passed
 * @param before of a procedure: what {@link Entry.AroundProcedure#before} gave, if the store has that
 */
record Blockless(Entry entry, boolean isProcedure, @Nullable Answer before) {
    static final Diagnostic REFUSAL = PortErrors.of(
            SqlState.FEATURE_NOT_SUPPORTED,
            "from cutover until contract a statement that commits by itself cannot run, since a rollback would lose"
                    + " what it does; run it after switchback rollback or contract");

    private static final Diagnostic DETACH_REFUSAL = PortErrors.of(
            SqlState.FEATURE_NOT_SUPPORTED,
            "during a move a partition cannot be detached concurrently, since that commits by itself and would have one"
                    + " copy; leave CONCURRENTLY out if its table does not move, or run it directly on the store");

    /** The server names the command in every language, and puts nothing of the client's in this message. */
    private static final Pattern UPKEEP = Pattern.compile("VACUUM|REINDEX|CLUSTER|DISCARD");

    /** The server has refused the client's own statement for being in a block, which it does before any of that has run. */
    static boolean isAskedFor(Diagnostic error) {
        return error.routine().equals("PreventInTransactionBlock")
                && error.context().isEmpty();
    }

    /**
     * Why the statement that has asked gets no leave, or null. Before cutover only a detach changes a table's rows. The server asks
     * before it has looked the table up, so whether that one moves is not known.
     */
    static @Nullable Diagnostic refusalOf(Diagnostic asking, Entry entry) {
        if (entry.mode() == Entry.Mode.NEW) {
            return UPKEEP.matcher(asking.message()).find() ? null : REFUSAL;
        }
        boolean isBeforeCutover = entry.mode() == Entry.Mode.OLD && entry.aroundProcedure() != null;
        return isBeforeCutover && asking.message().contains("DETACH CONCURRENTLY") ? DETACH_REFUSAL : null;
    }
}
