package dev.switchback.client;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** The one warning of the server's that changes the outcome of a commit. */
final class Warnings {
    private Warnings() {}

    /** A commit whose wait for a synchronous standby is cancelled succeeds with a warning, which this throws. */
    static void throwIfStandbysMayLack(Statement executed) throws SQLException {
        for (SQLWarning warning = executed.getWarnings(); warning != null; warning = warning.getNextWarning()) {
            if ("SyncRepWaitForLSN".equals(routineOf(warning))) {
                throw warning;
            }
        }
    }

    /** The warning has no code of its own, and its words may be translated. The driver is the application's, so we cannot name its types. */
    private static @Nullable Object routineOf(SQLWarning warning) {
        try {
            Object message =
                    warning.getClass().getMethod("getServerErrorMessage").invoke(warning);
            return message.getClass().getMethod("getRoutine").invoke(message);
        } catch (ReflectiveOperationException notFromTheServer) {
            return null;
        }
    }
}
