package dev.switchback.client;

import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLTransactionRollbackException;
import java.sql.SQLTransientConnectionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each outcome's standard exception and SQLSTATE. */
final class SqlFailures {
    private SqlFailures() {}

    static SQLException runAgain(String why, @Nullable Throwable cause) {
        return new SQLTransactionRollbackException(
                "the transaction had no effect; run it again: " + why, "40001", cause);
    }

    static SQLException noStore(String why, @Nullable Throwable cause) {
        return new SQLTransientConnectionException(why, "08001", cause);
    }

    static SQLException undone(String why, Throwable cause) {
        return new SQLIntegrityConstraintViolationException(
                "the other store rejected the transaction's writes, which have been undone: " + why, "23000", cause);
    }

    /** Not transient, so that no framework runs the transaction again by itself. */
    static SQLException unknown(String why, Throwable cause) {
        return new SQLNonTransientConnectionException(
                "the transaction may or may not have been applied: " + why, "08007", cause);
    }

    static SQLException aborted(SQLException cause) {
        return new java.sql.SQLNonTransientException("an earlier error has aborted the transaction", "25P02", cause);
    }

    static SQLException misuse(String message, String state) {
        return new java.sql.SQLNonTransientException(message, state);
    }

    static SQLFeatureNotSupportedException unsupported(String why) {
        return new SQLFeatureNotSupportedException(why, "0A000");
    }

    /** Whether its SQLSTATE starts with one of these. */
    static boolean is(SQLException failure, String... states) {
        return Stream.of(states).anyMatch(String.valueOf(failure.getSQLState())::startsWith);
    }
}
