package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** What each of PostgreSQL's errors means for the call that got it. */
public final class Errors {
    /** The classes of error that a record's values can cause, as a PL/pgSQL handler names them. */
    public static final String DATA_ERRORS = "cardinality_violation OR data_exception OR integrity_constraint_violation"
            + " OR program_limit_exceeded OR plpgsql_error";

    /** The code of a call that one of its operations refused: the message is the outcome, the detail its number and any mark. */
    public static final String OPERATION_REFUSED = "SB412";

    /** The code of a call that waited for a lock while the functions were replaced. */
    public static final String CODE_REPLACED = "code_replaced";

    /** The constraint that a guard of rewrites.sql names. */
    public static final String REWRITTEN = "switchback_rewritten";

    /** The classes in which the server or our own SQL is at fault. A user's trigger may raise any other. */
    public static final Set<String> SYSTEM_CLASSES = Set.of(
            "0A", "0B", "0L", "0P", "24", "25", "26", "28", "2B", "2D", "34", "3B", "3D", "3F", "40", "42", "53", "55",
            "57", "58", "72", "F0", "HV", "SB", "XX");

    /** The classes in which a function says that it will not or cannot run, however often it is asked. */
    private static final Pattern LASTING = Pattern.compile("(0A|28|3F|42)...|55000");

    /** Some types report a bad value as if the query were at fault: tsvector as a syntax error, an extension's as an internal one. */
    private static final List<String> OF_ODD_VALUES = List.of("42601", "42602", "42622", "0A000", "XX000");

    /** The server's own errors with those codes, which come of a change to the catalog, and pass. */
    private static final Pattern OF_CATALOG_CHANGES =
            Pattern.compile("^(cache lookup failed|could not open|tuple concurrently|cached plan)");

    /** The server's routines that give a code which could be a record's, for what is wrong with the server. No language changes their names. */
    private static final String OF_CACHED_PLANS = "RevalidateCachedQuery";

    private static final String OF_RECOVERY = "get_relation_info";
    private static final Set<String> OF_WRAPAROUND = Set.of("GetNewTransactionId", "GetNewMultiXactId");

    private static final String UNDEFINED_FUNCTION = "42883";
    private static final Pattern READS_KEYS = Pattern.compile("\\.(keys|one_key)_of\\(");

    private Errors() {}

    /** Adds what a PL/pgSQL handler needs to tell whose an error is, and to give its reason with no value in it. */
    public static SqlTemplate addTo(SqlTemplate template) {
        String isOfOddValue = template.with("codes", Sql.textArray(OF_ODD_VALUES))
                .with("ofCatalogChanges", Sql.literal(OF_CATALOG_CHANGES.pattern()))
                .render("codegen/record/layout#is_of_odd_value");
        SqlTemplate whose = template.with("isOfOddValue", isOfOddValue)
                .with("inUsersFunction", template.render("codegen/record/layout#in_users_function"));
        SqlTemplate raised = whose.with("raisedByUser", whose.render("codegen/record/layout#raised_by_user"));
        return raised.with("reasonOfError", raised.render("codegen/record/layout#reason_of_error"));
    }

    /** For a call that reads or writes records, and has been tried twice. What one of their values has caused is no outage. */
    public static StoreException ofRecords(StoreException failure) {
        ServerErrorMessage server =
                failure.getCause() instanceof PSQLException cause ? cause.getServerErrorMessage() : null;
        if (server == null
                || failure.kind() != Kind.FAILED
                || !OF_ODD_VALUES.contains(failure.code())
                || OF_CACHED_PLANS.equals(server.getRoutine())
                || OF_CATALOG_CHANGES
                        .matcher(String.valueOf(server.getMessage()))
                        .find()) {
            return failure;
        }
        return rejection(failure.code(), server);
    }

    /**
     * A write that lacks a privilege, or that one of the user's functions fails, is refused for good. The same codes from our own
     * statements pass, once the agent has followed a change of the tables.
     */
    public static StoreException ofWrite(StoreException failure) {
        if (failure.kind() != Kind.FAILED
                || !LASTING.matcher(failure.code()).matches()
                || !(failure.getCause() instanceof PSQLException cause)
                || cause.getServerErrorMessage() == null) {
            return failure;
        }
        boolean lasting =
                failure.code().equals("42501") || Redaction.aroseInUsersFunction(cause.getServerErrorMessage());
        return lasting
                ? new StoreException(Kind.REJECTED, "refused_by_store", failure.getMessage(), cause)
                        .tellingTheWriter(failure.writersMessage())
                : failure;
    }

    /** An earlier release's functions lack what the fuller call names. */
    public static <T> T unlessUndefined(boolean wanted, Supplier<T> fuller, Supplier<T> plain) {
        try {
            return (wanted ? fuller : plain).get();
        } catch (StoreException e) {
            if (wanted && e.code().equals(UNDEFINED_FUNCTION)) {
                return plain.get();
            }
            throw e;
        }
    }

    static StoreException translate(SQLException error) {
        ServerErrorMessage server = error instanceof PSQLException psql ? psql.getServerErrorMessage() : null;
        if (server == null || !Redaction.isUsersOwn(server)) {
            return translate(error, server);
        }
        PSQLException redacted = Redaction.withoutUsersWords(server);
        return translate(redacted, redacted.getServerErrorMessage())
                .tellingTheWriter(String.valueOf(server.getMessage()));
    }

    private static StoreException translate(SQLException error, @Nullable ServerErrorMessage server) {
        String state = Objects.requireNonNullElse(error.getSQLState(), "08000");
        // A fatal error ends the session at any point, perhaps after the commit.
        if (server == null || state.startsWith("57P") || state.equals("25P03") || brokeTheConnection(error)) {
            return new StoreException(
                    Kind.LOST, "outcome_unknown", "the connection to the shard broke: " + error.getMessage(), error);
        }
        String message = String.valueOf(server.getMessage());
        if (isOfStandby(error)) {
            return new StoreException(
                    Kind.UNREACHABLE, "store_unreachable", "the server is a standby: " + message, error);
        }
        if (OF_WRAPAROUND.contains(String.valueOf(server.getRoutine()))) {
            return new StoreException(Kind.FAILED, StoreException.REFUSES_WRITES, message, error);
        }
        if (!SYSTEM_CLASSES.contains(state.substring(0, 2))) {
            return rejection(state, server);
        }
        // The call was prepared while our functions were replaced. Its session is dropped, and the next one works.
        if (state.equals("XX000") && message.startsWith("cache lookup failed")) {
            return new StoreException(Kind.NOT_READY, CODE_REPLACED, message, error);
        }
        return switch (state) {
            case "55P03", "40001", "40P01" -> new StoreException(Kind.CONTENDED, "contended", message, error);
            case SqlTicket.WRONG_SHARD ->
                new StoreException(
                        Kind.UNREACHABLE,
                        StoreException.WRONG_SHARD,
                        "a shard's URL leads to the wrong place: " + message
                                + "; put it right with switchback readdress",
                        error);
            case "SB410" -> new StoreException(Kind.NOT_READY, CODE_REPLACED, message, error);
            case "SB503" -> new StoreException(Kind.NOT_READY, "shard_not_ready", message, error);
            case Unconfirmed.CODE -> new StoreException(Kind.NOT_READY, state, message, error);
            case "SB425" -> new StoreException(Kind.NOT_READY, StoreException.OTHER_LINKS, message, error);
            case OPERATION_REFUSED ->
                new StoreException(Kind.REJECTED, state, message + " " + server.getDetail(), error);
            case "25006", "53100" -> new StoreException(Kind.FAILED, StoreException.REFUSES_WRITES, message, error);
            case "2BP01" -> new StoreException(Kind.FAILED, state, message + ": " + server.getDetail(), error);
            default -> new StoreException(Kind.FAILED, state, message, error);
        };
    }

    /** Each of our calls reads an unlogged table, which a server in recovery refuses to plan. */
    static boolean isOfStandby(SQLException error) {
        ServerErrorMessage server = error instanceof PSQLException psql ? psql.getServerErrorMessage() : null;
        return server != null && "0A000".equals(server.getSQLState()) && OF_RECOVERY.equals(server.getRoutine());
    }

    /** The server names an error's severity in its own language. But after a fatal one, the driver meets the connection's end. */
    private static boolean brokeTheConnection(@Nullable SQLException error) {
        return error != null
                && (String.valueOf(error.getSQLState()).startsWith("08")
                        || brokeTheConnection(error.getNextException()));
    }

    /** It has no cause, because a logged stack trace would show the server's own words. */
    private static StoreException rejection(String state, ServerErrorMessage server) {
        if (ReplyLimit.isExceededIn(server)) {
            return ReplyLimit.exceeded();
        }
        return new StoreException(Kind.REJECTED, codeOfRejection(state, server), Redaction.of(server), null);
    }

    private static String codeOfRejection(String state, ServerErrorMessage server) {
        if ("switchback_misfit".equals(server.getConstraint())) {
            return "misfit";
        }
        if (READS_KEYS.matcher(String.valueOf(server.getWhere())).find()) {
            return "bad_key";
        }
        return switch (state) {
            case "23503", "23001" -> "foreign_key_violation";
            case "23505", "23P01" -> "unique_violation";
            default -> "invalid_record";
        };
    }

    /** The statement that makes a failed call safe to repeat, if a guard of rewrites.sql is what failed it. */
    static Optional<String> lockAfter(SQLException failure) {
        ServerErrorMessage server = failure instanceof PSQLException psql ? psql.getServerErrorMessage() : null;
        return server == null || !REWRITTEN.equals(server.getConstraint())
                ? Optional.empty()
                : Optional.of("SELECT " + Names.of(server.getSchema()).code() + ".lock_tables()");
    }
}
