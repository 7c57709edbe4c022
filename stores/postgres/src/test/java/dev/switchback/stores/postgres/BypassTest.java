package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The layout that was written past our triggers has the only copy of those writes, so the advised repair starts from it. */
class BypassTest {
    private Rig rig;

    @BeforeEach
    void cutOver() throws SQLException {
        rig = new Rig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        rig.adopt().migrate(Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE tasks (id integer PRIMARY KEY, tries integer)",
                 "tables": {"tasks": {"record_key": ["id"]}}, "record": "TABLE tasks"}""")));
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void eachSideIsNamedUntilAVerdictFindsNoDifference() throws SQLException {
        writePastOurTriggers("jobs", 1);
        assertThat(advice(rig.verify().verify())).containsExactly(Remedies.REPAIR_FROM_OLD);
        assertThat(advice(rig.repair(RepairSource.OLD))).isEmpty();

        writePastOurTriggers("tasks", 2);
        assertThat(advice(rig.rollBack().verify())).containsExactly(Remedies.REPAIR_FROM_NEW);
    }

    @Test
    void neitherIsTakenForRightIfBothWereWritten() throws SQLException {
        writePastOurTriggers("jobs", 1);
        writePastOurTriggers("tasks", 2);

        assertThat(advice(rig.verify())).containsExactly(Remedies.REPAIR_FROM_EITHER);
    }

    private void writePastOurTriggers(String table, int id) throws SQLException {
        rig.database.alter(
                "ALTER TABLE %s DISABLE TRIGGER USER; UPDATE %1$s SET tries = 7 WHERE id = %d; ALTER TABLE %1$s ENABLE TRIGGER USER"
                        .formatted(table, id));
    }

    private static List<String> advice(Rig rig) {
        return rig.mirror().faults().stream().map(Blocker::next).toList();
    }
}
