package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The roles that own a dataset's tables, by name. Fills in owners.sql. */
public record Owners(List<String> roles) {
    public static Owners of(Session session, List<String> tables) {
        return new Owners(session.texts(
                new SqlTemplate().render("catalog/owners#of_tables"), (Object) tables.toArray(String[]::new)));
    }

    /** What each would gain by having its code run as the session's role, other than on these tables. */
    public List<Blocker> gains(Session session, List<String> tables) {
        return session.query(
                new SqlTemplate().render("catalog/owners#gains"),
                row -> Blocker.of("owner_would_gain", row.getString(1), row.getString(2)),
                roles.toArray(String[]::new),
                tables.toArray(String[]::new));
    }

    public void requireNoGain(Session session, List<String> tables) {
        Refusals.throwIfAny(gains(session, tables));
    }
}
