package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.spec.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** No DROP takes along rows that a read of its tables does not show. */
class TakenAlongTest {
    private static final String SCHEMA = """
            CREATE TABLE events (id integer PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (20);
            INSERT INTO events VALUES (1), (2), (11);""";
    private static final String FINALIZE = "DETACH PARTITION events_0 FINALIZE";
    private static final JsonNode EVENTS = Json.MAPPER.readTree("{\"events\": [\"id\"]}");
    private static final Plan TO_FACTS = Fixtures.plan(Json.MAPPER.readTree("""
            {"create": "CREATE TABLE facts (id bigint PRIMARY KEY)", "tables": {"facts": {"record_key": ["id"]}}, "record": "TABLE facts"}"""));

    @Test
    void noMigrationIsPlannedUntilTheDetachIsFinished() throws SQLException {
        try (MoveRig move = MoveRig.ofGroup(SCHEMA);
                Rig change = new Rig(SCHEMA, EVENTS).adopt()) {
            detachHalf(move.old);
            detachHalf(change.database);

            assertThatThrownBy(move::start).hasMessageContaining("events_0 is half detached");
            assertThatThrownBy(() -> change.rehearse(TO_FACTS)).hasMessageContaining("events_0 is half detached");
        }
    }

    @Test
    void aTableChangeDoesNotContractUntilThen() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, EVENTS).adopt().expand(TO_FACTS).copy()) {
            detachHalf(rig.database);
            rig.mirror();
            rig.repair(RepairSource.AUTHORITY).cutOver();

            assertThat(rig.mirror().contractBlockers().toString()).contains(FINALIZE);
            assertThatThrownBy(rig::contract).hasMessageContaining("events_0 is half detached");

            rig.database.alter("ALTER TABLE events " + FINALIZE);
            rig.mirror();
            assertThat(rig.verify().contract().database.texts("TABLE events_0")).containsExactly("1", "2");
        }
    }

    @Test
    void norDoesAMove() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA).start().fill().cutOver()) {
            detachHalf(rig.old);

            rig.awaitFault("half_detached").beginContract().awaitWaiting("events_0 is half detached");

            assertThat(rig.old.tables()).contains("public.events_0");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalKeepsItsRows(boolean ofAGroup) throws SQLException {
        try (MoveRig rig = ofAGroup ? MoveRig.ofGroup(SCHEMA) : new MoveRig(SCHEMA, EVENTS)) {
            Database next = rig.start().fill().cutOver().detach().next.getFirst();
            detachHalf(next);

            rig.remove();

            assertThat(OnlyCopyTest.kept(next, "fields ->> 'id'")).contains("public.events_0 1", "public.events_0 2");
        }
    }

    @Test
    void oneInTheOldStoreDoesNotHoldUpTheWayBack() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, EVENTS).start().fill()) {
            detachHalf(rig.old);

            rig.remove().old.write("INSERT INTO events VALUES (12); INSERT INTO events_0 VALUES (3)");
            rig.old.alter("ALTER TABLE events ADD note text");
            SetSequencesTest.awaitTrue(rig, rig.old, "SELECT true FROM pg_namespace WHERE nspname ~ '^switchbackgone'");
            // FINALIZE waits for older snapshots under its lock, and so can deadlock with any reader.
            rig.stopAgent();
            rig.old.alter("ALTER TABLE events " + FINALIZE);
            SetSequencesTest.awaitTrue(
                    rig.startAgent(),
                    rig.old,
                    "SELECT count(*) = 0 FROM pg_namespace WHERE nspname ~ '^switchbackgone'");

            assertThat(rig.old.texts("SELECT id FROM events UNION ALL SELECT id FROM events_0 ORDER BY 1"))
                    .containsExactly("1", "2", "3", "11", "12");
        }
    }

    @Test
    void aWholeDatabasesDropDoesNotCascadeToAColumnThatHasNotMoved() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(SCHEMA).start().fill().cutOver()) {
            rig.old.alterAsSuperuser("""
                    CREATE TABLE archive (event events); INSERT INTO archive VALUES (ROW(7));
                    ALTER EXTENSION plpgsql ADD TABLE archive; GRANT SELECT ON archive TO PUBLIC""");

            rig.commitContract().awaitWaiting("column event of table archive, which has not moved");

            assertThat(rig.old.texts("SELECT event FROM archive")).containsExactly("(7)");
        }
    }

    /** The detach waits for the report, and gives up. */
    private static void detachHalf(Database store) throws SQLException {
        try (Connection report = store.connectOwner();
                Connection job = store.connectOwner()) {
            report.setAutoCommit(false);
            Database.execute(report, "LOCK events IN ACCESS SHARE MODE");
            Database.execute(job, "SET lock_timeout = '2s'");
            assertThatThrownBy(() -> Database.execute(job, "ALTER TABLE events DETACH PARTITION events_0 CONCURRENTLY"))
                    .hasMessageContaining("lock timeout");
        }
        assertThat(store.texts("SELECT count(*) FROM pg_inherits WHERE inhdetachpending"))
                .containsExactly("1");
    }
}
