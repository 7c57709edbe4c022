package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/**
 * The moving datasets that a session's last write has reached by a foreign key or a trigger. Their triggers say so with a warning. That
 * write is in both of their stores only once their own couriers have carried it.
 */
public final class OtherMoves {
    public static final String CODE = "SB202";

    /** A setting that lasts until the commit: the schemas of the other moving datasets that the transaction has written. */
    public static final String SETTING = "switchback.reached";

    private final Set<Reached> reached = new LinkedHashSet<>();

    private record Reached(String codeSchema, long transaction) {}

    void note(Statement executed) throws SQLException {
        for (SQLWarning warning = executed.getWarnings(); warning != null; warning = warning.getNextWarning()) {
            if (CODE.equals(warning.getSQLState()) && warning instanceof PSQLWarning sent) {
                ServerErrorMessage told = sent.getServerErrorMessage();
                reached.add(new Reached(
                        String.valueOf(told.getSchema()), Long.parseLong(String.valueOf(told.getDetail()))));
            }
        }
    }

    /** The write has committed, so any failure here leaves its outcome unknown. */
    void await(Session session) {
        for (Reached each : List.copyOf(reached)) {
            try {
                session.texts("SELECT " + Sql.identifier(each.codeSchema()) + ".await_carried(?)", each.transaction());
            } catch (StoreException e) {
                throw new StoreException(
                        StoreException.Kind.LOST,
                        "outcome_unknown",
                        "a foreign key or trigger wrote a dataset that is moving: " + e.getMessage(),
                        e);
            }
        }
        reached.clear();
    }
}
