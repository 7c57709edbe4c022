package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Deploys;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The old store is restored from before the cutover and a deploy, with writes in its outbox. */
class MissedDeployTest {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();
    private static final String JOBS = "SELECT jobs::text FROM jobs WHERE id < 10 ORDER BY id";

    private MoveRig rig;

    @BeforeEach
    void start() throws SQLException {
        rig = MoveRig.ofGroup("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer);
                INSERT INTO jobs SELECT generate_series(1, 4), 0""").start().fill();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void itRepeatsTheDeployIfTheNewStoreHasHadThemAll() throws SQLException {
        Database.Backup backup = backUpWithInFlight("""
                UPDATE jobs SET tries = 1 WHERE id <= 3; DELETE FROM jobs WHERE id = 4;
                INSERT INTO jobs SELECT generate_series(10, 6000), 0""");
        rig.startAgent().cutOver();
        GroupTest.served(rig, "UPDATE jobs SET tries = 2 WHERE id = 2; DELETE FROM jobs WHERE id = 3");
        rig.sweep();
        assertThat(rig.next.getFirst().texts(NAMES.fill("SELECT k2 FROM ${state}.versions")))
                .contains("[1]", "[2]")
                .doesNotContain("[3]", "[4]");
        deploy("ALTER TABLE jobs ADD note text");
        GroupTest.served(rig, "INSERT INTO jobs VALUES (5, 0, 'late')");

        rig.restore(backup);

        assertThat(rig.old.texts(JOBS)).containsExactly("(1,1,)", "(2,2,)", "(5,0,late)");
        GroupTest.assertEqual(rig);
    }

    @Test
    void itKeepsOneThatTheNewStoreLacksAndStaysClosed() throws SQLException {
        Database.Backup without = backUpWithInFlight("UPDATE jobs SET tries = 1 WHERE id = 1");
        rig.startAgent().awaitEntries(0);
        Database.Backup with = backUpWithInFlight("UPDATE jobs SET tries = 1 WHERE id = 2");
        without.restore();
        rig.startAgent().readmit().awaitRoutes().verify().cutOver();
        String record = deploy("ALTER TABLE jobs ADD note text");
        rig.stopAgent();

        with.restore();

        try (PostgresDriver afresh = new PostgresDriver()) {
            Deploys old = afresh.openDeploys(rig.orders(), true).orElseThrow();
            assertThatThrownBy(() -> old.takeIn(record, rig.orders())).hasMessageContaining("without that deploy");
        }
        assertThat(rig.old.texts(JOBS)).containsExactly("(1,1)", "(2,1)", "(3,0)", "(4,0)");
        assertThat(rig.old.texts(NAMES.fill("SELECT k2 FROM ${move}.outbox"))).containsExactly("[2]");
    }

    /** Leaves the agent stopped. */
    private Database.Backup backUpWithInFlight(String sql) throws SQLException {
        rig.stopAgent();
        rig.old.write(sql);
        return rig.old.backUp();
    }

    /** Takes the steps of the port and its agent, and gives the deploy's record. */
    private String deploy(String statement) throws SQLException {
        Deploys old = rig.driver.openDeploys(rig.orders(), true).orElseThrow();
        Deploys next = rig.driver.openDeploys(rig.orders(), false).orElseThrow();
        String record;
        rig.stopAgent();
        try (HeldSession holder = rig.begin(rig.next.getFirst().connectOwner(), "")) {
            String script = holder.sealAsDeployOf(statement);
            String id = Json.MAPPER.readTree(script).get("id").asString();
            assertThat(next.offer(script)).isTrue();
            old.land(script, rig.orders());
            record = old.decide(id).orElseThrow();
            assertThat(next.note(id, record)).isTrue();
            holder.run("COMMIT");
        }
        next.takeIn(record, rig.orders());
        rig.startAgent();
        return record;
    }
}
