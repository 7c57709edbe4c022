package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.data.SqlTicket;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A move with the plan's defaults waits for those who bypass the SQL port, and for sessions that could not follow. */
class PortGatesIT extends PortScenario {
    private static final String COUNT = "UPDATE tally SET n = n + 1";

    @Test
    void aPausedRoutersTransactionHoldsUpNoCutover() {
        adoptTally();
        startMove();
        closedAtTheEnd(new SqlSession(port(), 0)).run("BEGIN; " + COUNT);
        cluster.freeze("router-0");

        run("cutover");

        assertThat(textsIn(Side.NEW, "SELECT n FROM tally")).containsExactly("0");
        cluster.thaw("router-0");
    }

    @Test
    void startWaitsForDirectWritersAndCutoverForSessions() throws SQLException {
        adoptTally();
        SqlSession nightly = session(Side.OLD);
        nightly.run("SET application_name = nightly; " + COUNT);
        String plan = MoveScenario.byDefaults(migration, DATASET);
        assertThat(blockersOf(3, "start", cluster.file("plan.yaml", plan)).codes())
                .containsExactly("unwrapped_writers");

        String writer = nightly.text("SELECT session_user || ' (nightly)'");
        operator.run("start", cluster.file("plan.yaml", plan + "direct_writers_gone: ['" + writer + "']"), "--wait");
        assertThatThrownBy(() -> nightly.run(COUNT)).hasMessageStartingWith(SqlTicket.NOT_AUTHORITY);

        SqlSession listener = closedAtTheEnd(new SqlSession(port(), 0));
        listener.run("LISTEN jobs");
        awaitStatus("it names the listener", status -> status.notes().toString().contains("a handoff ends 1 session"));
        assertThat(refused("cutover", "--percent", "50").codes()).containsExactly("port_not_ready");

        String clerk = "clerk_" + System.nanoTime();
        cluster.asSuperuser(Side.OLD.store).execute("CREATE ROLE " + clerk + " LOGIN PASSWORD 'secret'");
        SqlSession ofClerk = closedAtTheEnd(new SqlSession(DriverManager.getConnection(
                "jdbc:postgresql://" + cluster.fleet().sql().getLast() + "/" + DATASET, clerk, "secret")));
        assertThat(refused("cutover").get("port_not_ready").message()).contains(clerk, "cannot log in");

        cluster.asSuperuser(Side.NEW.store).execute("CREATE ROLE " + clerk + " LOGIN PASSWORD 'secret'");
        run("cutover");
        assertThat(ofClerk.text("SELECT current_user")).isEqualTo(clerk);
        // Or a later scenario that notifies would be asked for the right to end its sessions.
        cluster.asSuperuser(Side.NEW.store).execute("DROP ROLE " + clerk);
    }

    @Test
    void thePortsCallsGoOnAChannelBeforeAndAfterCutover() {
        adoptTally();
        startMove();
        SqlSession client = closedAtTheEnd(new SqlSession(port(), 0));
        for (int stage = 0; stage < 2; stage++) {
            long before = callsOnChannels();
            await("a commit has used a channel", () -> {
                client.run(COUNT);
                return callsOnChannels() > before;
            });
            expectStoresAgreeOn("tally");
            handOver();
        }
    }

    private long callsOnChannels() {
        return cluster.metric(cluster.fleet().routers(), "switchback_router_channel_calls_total");
    }

    private void adoptTally() {
        adopt(
                "CREATE TABLE tally (id integer PRIMARY KEY, n integer); INSERT INTO tally VALUES (1, 0)",
                "{tally: {record_key: [id]}}");
    }
}
