package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Partitions that come and go under a migration. The ladders cover those that are there from the start. */
class PartitionTest {
    private static final String SCHEMA = """
            CREATE TABLE events (id integer PRIMARY KEY, what text) PARTITION BY RANGE (id);
            CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10);
            INSERT INTO events VALUES (1, 'a'), (2, 'b');""";
    private static final String NEXT_PARTITION =
            "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (10) TO (20)";
    private static final JsonNode DATASET = Json.MAPPER.readTree("{\"events\": [\"id\"]}");
    private static final Plan PLAN = Fixtures.plan(Json.MAPPER.readTree("""
            {"create": "CREATE TABLE facts (id bigint PRIMARY KEY, what text) PARTITION BY RANGE (id); CREATE TABLE facts_0 PARTITION OF facts FOR VALUES FROM (0) TO (20)",
             "tables": {"facts": {"record_key": ["id"]}}, "record": "TABLE facts"}"""));
    private static final String NEW_ROWS = "SELECT id || what FROM facts ORDER BY id";

    @Test
    void aLaterPartitionIsMirroredBeforeAndAfterAnAgentHasSeenIt() throws SQLException {
        try (Rig rig = verified()) {
            rig.database.alter(
                    NEXT_PARTITION + " PARTITION BY LIST (id); CREATE TABLE events_1a PARTITION OF events_1 DEFAULT");
            rig.database.write(
                    "INSERT INTO events_1a VALUES (10, 'c'), (11, 'd'), (12, 'e'); UPDATE events_1 SET id = 13 WHERE id = 10");
            rig.database.write("DELETE FROM events_1a WHERE id = 11; UPDATE events SET id = 14 WHERE id = 1");
            assertThat(rig.database.texts(NEW_ROWS)).containsExactly("2b", "12e", "13c", "14a");

            assertThat(codes(rig)).containsExactly("verdict_void");
            long version = rig.get("12").version().counter();
            rig.database.write("UPDATE events_1a SET what = 'f' WHERE id = 12");
            assertThat(rig.get("12").version().counter()).isEqualTo(version + 1);
            assertThatThrownBy(() -> rig.database.write("TRUNCATE events_1a"))
                    .hasMessageContaining("cannot be truncated");

            rig.database.alter("CREATE TABLE events_1b PARTITION OF events_1 FOR VALUES IN (15)");
            rig.database.write("INSERT INTO events_1b VALUES (15, 'g')");
            assertThat(rig.database.texts(NEW_ROWS)).containsExactly("2b", "12f", "13c", "14a", "15g");
            rig.mirror();
            rig.verify().cutOver().contract();
        }
    }

    @Test
    void aBusyPartitionHoldsUpNoLookAndItsTruncationIsNoticed() throws SQLException {
        try (Rig rig = verified();
                Connection writer = rig.database.connectApplication()) {
            rig.database.alter(NEXT_PARTITION);
            rig.database.write("INSERT INTO events_1 VALUES (10, 'c')");
            writer.setAutoCommit(false);
            Database.execute(writer, "LOCK events_1 IN ROW EXCLUSIVE MODE");
            assertThat(codes(rig.verify())).isEmpty();

            Database.execute(writer, "TRUNCATE events_1");
            writer.commit();
            Database.execute(writer, "LOCK events_1 IN ROW EXCLUSIVE MODE");
            assertThat(codes(rig)).containsExactly("verdict_void");
        }
    }

    @Test
    void rowsThatComeOrGoWithAPartitionVoidTheVerdictAndAreRepaired() throws SQLException {
        try (Rig rig = verified()) {
            rig.database.alter("""
                    CREATE TABLE loaded (LIKE events); INSERT INTO loaded VALUES (11, 'c');
                    ALTER TABLE events ATTACH PARTITION loaded FOR VALUES FROM (10) TO (20)""");
            assertThat(codes(rig)).containsExactly("verdict_void");
            assertThat(rig.verify().faultyKeys("differences")).containsExactly("11");
            assertThat(codes(rig.repair(RepairSource.AUTHORITY))).isEmpty();

            rig.database.alter("ALTER TABLE events DETACH PARTITION events_0 CONCURRENTLY");
            assertThat(codes(rig)).containsExactly("verdict_void");
            assertThat(rig.database.texts("SELECT tgname FROM pg_trigger WHERE tgrelid = 'events_0'::regclass"))
                    .isEmpty();
            assertThat(codes(rig.repair(RepairSource.AUTHORITY))).isEmpty();
            assertThat(rig.database.texts(NEW_ROWS)).containsExactly("11c");

            rig.cutOver().contract();
            assertThat(rig.database.texts("SELECT id FROM events_0")).hasSize(2);
        }
    }

    @Test
    void aLaterPartitionOfANewTableIsClosedUntilCutoverAndMirroredBackAfterIt() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, DATASET).adopt().expand(PLAN)) {
            rig.database.alter("CREATE TABLE events_rest PARTITION OF events DEFAULT");
            rig.database.write("INSERT INTO events VALUES (25, 'c')");
            rig.database.alter("CREATE TABLE facts_2 PARTITION OF facts FOR VALUES FROM (20) TO (30)");
            assertThatThrownBy(() -> rig.database.write("INSERT INTO facts_2 VALUES (21, 'x')"))
                    .hasMessageContaining("closed");
            assertThat(rig.copy().faultyKeys("misfits")).containsExactly("25");

            rig.database.alter("CREATE TABLE facts_3 PARTITION OF facts FOR VALUES FROM (30) TO (40)");
            assertThatThrownBy(() -> rig.database.write("INSERT INTO facts_3 VALUES (31, 'x')"))
                    .hasMessageContaining("closed");
            rig.mirror();
            rig.repair(RepairSource.AUTHORITY).cutOver();
            rig.database.alter("CREATE TABLE facts_4 PARTITION OF facts FOR VALUES FROM (40) TO (50)");
            rig.database.write("INSERT INTO facts_4 VALUES (41, 'd')");
            assertThat(rig.database.texts("SELECT id || what FROM events ORDER BY id"))
                    .containsExactly("1a", "2b", "25c", "41d");
        }
    }

    @Test
    void aViewOfOnePartitionStopsContract() throws SQLException {
        try (Rig rig = verified()) {
            rig.database.alter("CREATE VIEW early AS TABLE events_0");
            assertThatThrownBy(rig.cutOver()::contract).hasMessageContaining("view early");
        }
    }

    @Test
    void aTableThatGainsAnHeirOrAPolicyThatHidesRowsHasChanged() throws SQLException {
        try (Rig rig = new Rig("CREATE TABLE events (id integer PRIMARY KEY, what text)", DATASET)) {
            rig.adopt().expand(PLAN).copy().verify().database.alter("CREATE TABLE heirs () INHERITS (events)");
            assertThat(codes(rig)).contains("schema_changed");
            rig.database.alter("DROP TABLE heirs");
            assertThat(codes(rig.verify())).isEmpty();
            rig.database.alter("ALTER TABLE events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
            assertThat(codes(rig)).contains("schema_changed");
        }
    }

    @Test
    void aMoveCarriesWritesToALaterPartitionOnceTheNewStoreHasItToo() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, DATASET).start().fill()) {
            rig.old.alter(NEXT_PARTITION + "; INSERT INTO events_1 VALUES (10, 'c')");
            assertThat(rig.awaitFault("misfits").faultyKeys("misfits")).containsExactly("10");

            rig.next.getFirst().alter(NEXT_PARTITION);
            for (boolean isOld : List.of(true, false)) {
                DatasetShard datasetShard = ((PostgresSide) rig.side(isOld)).datasetShard();
                try (Session session = datasetShard.server().background()) {
                    Partitions.follow(session, datasetShard.names());
                }
            }
            rig.amend().cutOver();
            Rig.served(rig.wrapped("INSERT INTO events_1 VALUES (11, 'd')"));
            assertThat(rig.old.texts("SELECT id || what FROM events_1 ORDER BY id"))
                    .containsExactly("10c", "11d");
            assertThatThrownBy(() -> rig.old.write("DELETE FROM events_1"))
                    .hasMessageContaining("not open as the authority");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void amendGivesALaterPartitionToTheOtherStoreOfAMove(boolean inOld) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, DATASET).start().fill()) {
            Database next = rig.next.getFirst();
            if (!inOld) {
                rig.cutOver();
            }
            (inOld ? rig.old : next).alter(NEXT_PARTITION);
            rig.awaitFault("schema_changed");

            rig.amend();
            Rig.served(rig.wrapped("INSERT INTO events_1 VALUES (10, 'c')"));
            for (Database store : List.of(rig.old, next)) {
                assertThat(store.texts("SELECT id || what FROM events_1")).containsExactly("10c");
            }
            if (inOld) {
                rig.cutOver();
            }
            Rig.served(rig.wrapped("INSERT INTO events_1 VALUES (11, 'd')"));
            for (Database store : List.of(rig.old, next)) {
                assertThat(store.texts("SELECT id FROM events_1 ORDER BY id")).containsExactly("10", "11");
            }
        }
    }

    private static Rig verified() throws SQLException {
        return new Rig(SCHEMA, DATASET).adopt().expand(PLAN).copy().verify();
    }

    /** Takes a look, as an agent does. */
    private static List<String> codes(Rig rig) {
        return rig.mirror().faults().stream().map(Blocker::code).toList();
    }
}
