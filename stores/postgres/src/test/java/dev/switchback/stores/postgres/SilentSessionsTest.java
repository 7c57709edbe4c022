package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A session that waits for the rest of a request is active, so no timeout of the server's ends it. */
class SilentSessionsTest {
    @Test
    void anAgentEndsOneOfOursThatHoldsSomebodyUpAndNoOther() throws SQLException {
        try (Database database = new Database(
                        "CREATE TABLE ours (id integer); CREATE TABLE theirs (id integer); CREATE TABLE far (id integer)");
                Connection application = connect(database, "payroll");
                Connection silentAgent = connect(database, "switchback");
                Connection slowAgent = connect(database, "switchback");
                Server server = new Server(database.url())) {
            CopyIn load = halfSend(application, "theirs");
            CopyIn harmless = halfSend(slowAgent, "far");
            halfSend(silentAgent, "ours");

            try (Session step = server.background()) {
                step.execute("SET lock_timeout = '1min'; DROP TABLE ours");
            }

            assertThat(load.endCopy()).isZero();
            assertThat(harmless.endCopy()).isZero();
            assertThat(database.tables()).containsExactly("public.far", "public.theirs");
        }
    }

    private static CopyIn halfSend(Connection connection, String table) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
    }

    private static Connection connect(Database database, String application) throws SQLException {
        return DriverManager.getConnection(
                database.url().replaceFirst("^.*?//(.*?)@(.*)", "jdbc:postgresql://$2&user=$1") + "&ApplicationName="
                        + application);
    }
}
