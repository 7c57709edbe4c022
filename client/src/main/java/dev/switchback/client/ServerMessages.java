package dev.switchback.client;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** The server's messages that have no code of their own, and whose words may be translated. */
final class ServerMessages {
    private ServerMessages() {}

    /** A commit whose wait for a synchronous standby is cancelled succeeds with a warning, which this throws. */
    static void throwIfStandbysMayLack(Statement executed) throws SQLException {
        for (SQLWarning warning = executed.getWarnings(); warning != null; warning = warning.getNextWarning()) {
            if ("SyncRepWaitForLSN".equals(routineOf(warning))) {
                throw warning;
            }
        }
    }

    /** "Cached plan must not change result type". Nothing of the statement has run. */
    static boolean isOfStalePlan(SQLException failure) {
        return SqlFailures.is(failure, "0A000") && "RevalidateCachedQuery".equals(routineOf(failure));
    }

    /** The driver is the application's, so we cannot name its types. */
    private static @Nullable Object routineOf(SQLException sent) {
        try {
            Object message = sent.getClass().getMethod("getServerErrorMessage").invoke(sent);
            return message == null
                    ? null
                    : message.getClass().getMethod("getRoutine").invoke(message);
        } catch (ReflectiveOperationException notFromTheServer) {
            return null;
        }
    }
}
