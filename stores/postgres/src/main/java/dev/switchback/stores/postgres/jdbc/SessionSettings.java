package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.postgresql.PGConnection;

/**
 * Gives a connection the settings of session.sql. A server session of our own gets them once. Behind a pooler each
 * transaction may run in another session, which then goes to someone else, so there they last for one transaction, and
 * no statement is prepared under a name.
 *
 * @param eachTransaction the statement that must begin every transaction, or nothing if the session is our own
 */
public record SessionSettings(String eachTransaction) {
    private static final SessionSettings OWN_SESSION = new SessionSettings("");

    /** The name of a setting that is on in a server session which no pooler hands to others. */
    public static final String OWN_SESSION_MARK = "switchback.own_session";

    public static final int RUNS_BEFORE_PREPARING = 5;
    private static final Map<PGConnection, SessionSettings> KNOWN = Collections.synchronizedMap(new WeakHashMap<>());

    private record Setting(String name, String value) {}

    public static SessionSettings of(Connection connection) throws SQLException {
        PGConnection driver = connection.unwrap(PGConnection.class);
        SessionSettings settings = KNOWN.get(driver);
        if (settings == null) {
            Session session = new Session(connection, OWN_SESSION);
            settings = session.promptly(() -> establish(session, driver));
            KNOWN.put(driver, settings);
        }
        return settings;
    }

    boolean isPooled() {
        return !eachTransaction.isEmpty();
    }

    /** Behind a pooler, each transaction also begins with this expression. */
    SessionSettings requiring(String expression) {
        return isPooled()
                ? new SessionSettings("SELECT " + expression + "," + eachTransaction.substring("SELECT".length()))
                : this;
    }

    private static SessionSettings establish(Session session, PGConnection driver) {
        // A pooler answers the login itself, with a process id that it has made up.
        boolean pooled = session.number("SELECT pg_catalog.pg_backend_pid()") != driver.getBackendPID();
        String set = "SELECT "
                + Sql.list(
                        session.query(
                                new SqlTemplate().render("jdbc/session#settings"),
                                row -> new Setting(row.getString(1), row.getString(2))),
                        each -> "pg_catalog.set_config(%s, %s, %s)"
                                .formatted(Sql.literal(each.name()), Sql.literal(each.value()), pooled));
        if (pooled) {
            return new SessionSettings(set + ";\n");
        }
        session.execute(set + "; SET " + OWN_SESSION_MARK + " = on");
        driver.setPrepareThreshold(RUNS_BEFORE_PREPARING);
        return OWN_SESSION;
    }
}
