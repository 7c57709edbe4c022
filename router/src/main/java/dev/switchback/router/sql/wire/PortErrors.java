package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.SqlRefusal;
import java.util.concurrent.CompletionException;

/** What the port itself tells a client. Where it stands in for a server, it uses the server's words. */
public final class PortErrors {
    /** The SQLSTATE of a store that is not the authority. */
    public static final String NOT_AUTHORITY = "SB421";

    public static final Diagnostic IN_FAILED_BLOCK = Diagnostic.error(
            SqlState.IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block");
    public static final Diagnostic ALREADY_IN_BLOCK =
            Diagnostic.warning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    public static final Diagnostic IN_NO_BLOCK =
            Diagnostic.warning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    public static final Diagnostic CANCELED =
            Diagnostic.error(SqlState.QUERY_CANCELED, "canceling statement due to user request");

    /** Drivers know it by its routine, and then prepare the statement anew. */
    public static final Diagnostic RESULT_CHANGED = Diagnostic.error(
                    SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .withRoutine("RevalidateCachedQuery");

    public static final Diagnostic UNSUPPORTED_ENDING =
            of(SqlState.FEATURE_NOT_SUPPORTED, "the port takes no two-phase commit");

    /** Not 08006, which drivers also make up for a commit whose reply was lost. */
    public static final Diagnostic STORE_LOST =
            of(SqlState.ADMIN_SHUTDOWN, "the connection to the store was lost; the transaction had no effect");

    public static final Diagnostic NOT_VOUCHED = of(
            SqlState.SERIALIZATION_FAILURE,
            "the store has lost the authority; the transaction had no effect, so try it again");
    public static final Diagnostic ONE_COPY = of(
            SqlState.SERIALIZATION_FAILURE,
            "the new store is down, and this may show a write that only the old one has;"
                    + " read by key outside a block, or try again once that store is back or detached");
    public static final Diagnostic FAILED_UNSEEN = of(
            SqlState.SERIALIZATION_FAILURE,
            "a statement of the port's own has failed the transaction, so try it again");
    public static final Diagnostic UNCONFIRMED = of(
            SqlState.SERIALIZATION_FAILURE,
            "this may show a commit that a failover would lose, and no synchronous standby has confirmed it; bring the standby back"
                    + " or clear synchronous_standby_names");
    public static final Diagnostic STOPPING =
            of(SqlState.ADMIN_SHUTDOWN, "this router is stopping; connect to another");

    private PortErrors() {}

    public static Diagnostic of(String sqlState, String message) {
        return Diagnostic.error(sqlState, "switchback: " + message);
    }

    /** A failed call of the rest of the router. */
    public static Diagnostic of(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return of(
                cause instanceof SqlRefusal refusal ? refusal.sqlState() : SqlState.CANNOT_CONNECT_NOW,
                String.valueOf(cause.getMessage()).replaceFirst("^switchback: ", ""));
    }

    public static Diagnostic onlyInBlocks(String command) {
        return Diagnostic.error(
                SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }

    public static final Diagnostic MISSED_NOTIFICATIONS = of(
            SqlState.ADMIN_SHUTDOWN,
            "the session listens, and may have missed notifications, since a commit was broken off or the other store has served; connect again");

    public static Diagnostic unknownOutcome(String why) {
        return of(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the transaction may or may not have been applied: " + why.replaceFirst("^switchback: ", ""));
    }

    /** In place of a refusal that says "no effect". */
    public static Diagnostic notUndone(Diagnostic refusal) {
        return of(
                SqlState.ADMIN_SHUTDOWN,
                "the session ends, since a result cannot be shown, and its statement may have moved a cursor, changed an advisory"
                        + " lock or acted outside the database; connect again. The cause: "
                        + refusal.message().replaceFirst("^switchback: ", ""));
    }

    public static Diagnostic cannotFollow(String anchor) {
        return of(
                SqlState.ADMIN_SHUTDOWN,
                "the session had to change server, and held " + anchor + ", which cannot follow; connect again");
    }

    public static WireException ending(String sqlState, String message) {
        return new WireException(of(sqlState, message));
    }
}
