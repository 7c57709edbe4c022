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
 * no statement is prepared under a name. How a commit waits is decided anew in each transaction either way.
 *
 * @param eachTransaction the statement that must begin every transaction
 */
public record SessionSettings(boolean isPooled, String eachTransaction) {
    /** Nothing may be left in a session that may be a pooler's. */
    private static final SessionSettings UNKNOWN = new SessionSettings(false, "SELECT;\n");

    /** The name of a setting that is on in a server session which no pooler hands to others. */
    public static final String OWN_SESSION_MARK = "switchback.own_session";

    public static final int RUNS_BEFORE_PREPARING = 5;
    private static final Map<PGConnection, SessionSettings> KNOWN = Collections.synchronizedMap(new WeakHashMap<>());

    private record Setting(String name, String value) {}

    public static SessionSettings of(Connection connection) throws SQLException {
        PGConnection driver = connection.unwrap(PGConnection.class);
        SessionSettings settings = KNOWN.get(driver);
        if (settings == null) {
            Session session = new Session(connection, UNKNOWN);
            settings = session.promptly(() -> establish(session, driver));
            KNOWN.put(driver, settings);
        }
        return settings;
    }

    /** In a session of our own the choice lasts until the next one, and so also holds for a statement that can run in no transaction. */
    private static String durability(Session session, boolean isLocal) {
        SqlTemplate template = new SqlTemplate();
        boolean isFromLogin = session.isTrue(template.render("jdbc/session#has_value_from_login"));
        return template.with("isLocal", String.valueOf(isLocal))
                .with("orIsWithdrawn", isFromLogin ? template.render("jdbc/session#or_is_withdrawn") : "")
                .render("jdbc/session#durability")
                .strip();
    }

    /** Behind a pooler, each transaction also begins with this expression. */
    SessionSettings requiring(String expression) {
        return isPooled
                ? new SessionSettings(true, "SELECT " + expression + "," + eachTransaction.substring("SELECT".length()))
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
            return new SessionSettings(true, set + ", " + durability(session, true) + ";\n");
        }
        SessionSettings own = new SessionSettings(false, "SELECT " + durability(session, false) + ";\n");
        session.execute(set + "; SET " + OWN_SESSION_MARK + " = on");
        driver.setPrepareThreshold(RUNS_BEFORE_PREPARING);
        return own;
    }
}
