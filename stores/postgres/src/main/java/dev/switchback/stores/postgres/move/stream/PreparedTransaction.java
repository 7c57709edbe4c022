package dev.switchback.stores.postgres.move.stream;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;

/**
 * One that its holder has left.
 *
 * @param role the one that prepared it, quoted. No other may finish it.
 */
public record PreparedTransaction(String name, String role) {
    /** It does not exist, or it is busy. */
    private static final Set<String> FINISHED_BY_ANOTHER = Set.of("42704", "55000");

    public static PreparedTransaction read(ResultSet row) throws SQLException {
        return new PreparedTransaction(row.getString(1), row.getString(2));
    }

    /** The session has begun a transaction, which keeps a pooler from changing the server session meanwhile. */
    public void finish(Session session, boolean commits) {
        try {
            session.endWith("SET ROLE " + role + "; " + finishing(name, commits) + "; RESET ROLE");
        } catch (StoreException e) {
            session.endWith("ROLLBACK; RESET ROLE");
            if (!FINISHED_BY_ANOTHER.contains(e.code())) {
                throw e;
            }
        }
    }

    /** Ends the open transaction first. */
    static String finishing(String name, boolean commits) {
        return "COMMIT; " + (commits ? "COMMIT" : "ROLLBACK") + " PREPARED " + Sql.literal(name);
    }
}
