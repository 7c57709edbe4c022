package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class HeartbeatTest {
    @Test
    void aTransactionOutlastsWorkThatTakesLongerThanItMayIdle() throws SQLException {
        try (Database database = new Database("CREATE TABLE t (n int)");
                Server server = new Server(database.url());
                Session session = server.background();
                Session other = server.background()) {
            session.begin("").execute("INSERT INTO t VALUES (1)");

            session.commit(Heartbeat.during(session, () -> {
                other.execute("SELECT pg_sleep(4)");
                return "INSERT INTO t VALUES (2);";
            }));

            assertThat(database.texts("TABLE t")).containsExactly("1", "2");
        }
    }
}
