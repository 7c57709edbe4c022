package dev.switchback.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Refuses SQL that is unsafe under a setting that only the server knows. The server raises the error, so that it aborts the transaction. */
enum Guard {
    /** The begin statement has taken the snapshot, which would miss what the lock waited for. */
    LOCK_BEFORE_SNAPSHOT(
            "pg_catalog.current_setting('transaction_isolation') IN ('repeatable read', 'serializable')",
            "above READ COMMITTED a transaction cannot begin with LOCK, because it already has its snapshot; take the lock at READ COMMITTED"),
    CONTROL_BEHIND_A_BACKSLASH(
            "pg_catalog.current_setting('standard_conforming_strings') = 'off'",
            "the transaction cannot be ended by SQL; use setAutoCommit, commit and rollback");

    private final String sql;

    Guard(String condition, String message) {
        sql = "DO $$ BEGIN IF %s THEN RAISE feature_not_supported USING MESSAGE = '%s'; END IF; END $$"
                .formatted(condition, message);
    }

    void check(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
