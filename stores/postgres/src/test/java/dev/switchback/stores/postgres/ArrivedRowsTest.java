package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A partition that is attached during a migration brings rows that no trigger has seen. */
class ArrivedRowsTest {
    private static final String METERS = """
            CREATE TABLE meters (id integer PRIMARY KEY);
            CREATE TABLE readings (meter integer REFERENCES meters, month integer, value integer, PRIMARY KEY (meter, month)) PARTITION BY LIST (month);
            CREATE TABLE readings_1 PARTITION OF readings FOR VALUES IN (1);
            INSERT INTO meters SELECT generate_series(1, 450);
            INSERT INTO readings SELECT id, 1, 10 FROM meters""";
    private static final JsonNode DATASET = Json.MAPPER.readTree("{\"meters\": [\"id\"], \"readings\": [\"meter\"]}");
    private static final Plan TO_SAMPLES = Fixtures.plan(Json.MAPPER.readTree("""
            {"keep": ["meters"],
             "create": "CREATE TABLE samples (meter integer, month integer, value integer, PRIMARY KEY (meter, month)) PARTITION BY LIST (month); CREATE TABLE samples_1 PARTITION OF samples FOR VALUES IN (1)",
             "tables": {"samples": {"record_key": ["meter"], "rows": "SELECT r.id AS meter, x.* FROM record r, jsonb_to_recordset(r.readings) x(month integer, value integer)"}},
             "record": "SELECT id, (SELECT coalesce(jsonb_agg(jsonb_build_object('month', month, 'value', value) ORDER BY month), '[]') FROM samples WHERE meter = id) AS readings FROM meters"}"""));

    @Test
    void rowsOfAnOldTablesPartitionAreShownGuardedAndCarried() throws SQLException {
        try (Rig rig = new Rig(METERS, DATASET).adopt().migrate(TO_SAMPLES)) {
            rig.database.alter(emptyPartition("samples") + loadedPartition("readings"));

            assertThatThrownBy(() -> rig.database.write("UPDATE samples SET value = 11 WHERE meter = 1"))
                    .hasMessageContaining("came with the partition readings_2");
            assertThat(rig.get("1").record()).contains("20");
            rig.mirror();
            assertThat(rig.get("1").record()).contains("20");
            rig.refit().database.write("UPDATE samples SET value = 11 WHERE meter = 1 AND month = 1");

            assertThat(rig.database.texts(sumOf("samples")))
                    .isEqualTo(rig.database.texts(sumOf("readings")))
                    .containsExactly("13501");
            assertThat(rig.verify().mirror().faults()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE TABLE readings_9 PARTITION OF readings FOR VALUES IN (9);"})
    void aPartitionWhoseTriggersAreTurnedOnAgainHasNotArrived(String also) throws SQLException {
        try (Rig rig = new Rig(METERS, DATASET).adopt().migrate(TO_SAMPLES)) {
            rig.database.alter(also + """
                    ALTER TABLE samples DISABLE TRIGGER USER; ALTER TABLE readings_1 DISABLE TRIGGER USER;
                    UPDATE samples SET value = 11 WHERE meter = 1;
                    ALTER TABLE samples ENABLE TRIGGER USER; ALTER TABLE readings_1 ENABLE TRIGGER USER""");

            rig.mirror();
            rig.refit().verify().refit();

            assertThat(rig.database.texts(sumOf("samples"))).containsExactly("4501");
            assertThat(rig.faultyKeys("differences")).containsExactly("1");
        }
    }

    @Test
    void rowsOfANewTablesPartitionAreGuardedAndCarried() throws SQLException {
        try (Rig rig = new Rig(METERS, DATASET).adopt().migrate(TO_SAMPLES)) {
            rig.database.alter(emptyPartition("readings") + loadedPartition("samples"));

            assertThatThrownBy(() -> rig.database.write("INSERT INTO readings VALUES (1, 2, 0)"))
                    .hasMessageContaining("came with the partition samples_2");
            rig.mirror();

            assertThat(rig.refit().discard().database.texts(sumOf("readings"))).containsExactly("13500");
        }
    }

    @Test
    void rowsThatTheOtherLayoutCannotHoldAreDifferencesAndOutlastTheRemoval() throws SQLException {
        try (Rig rig = new Rig(METERS, DATASET).adopt().migrate(TO_SAMPLES)) {
            rig.database.alter(loadedPartition("samples"));
            rig.mirror();

            assertThat(rig.refit().faultyKeys("differences")).contains("1");
            assertThat(OnlyCopyTest.kept(rig.discard().database, "fields ->> 'value'"))
                    .filteredOn(row -> row.endsWith("20"))
                    .hasSize(450);
        }
    }

    @Test
    void amendCarriesTheRowsOfANewStoresPartition() throws SQLException {
        try (MoveRig rig = new MoveRig(METERS, DATASET).start().fill().cutOver()) {
            rig.next.getFirst().alter(loadedPartition("readings"));
            assertThat(rig.awaitFault("schema_changed").faults())
                    .extracting(Blocker::next)
                    .containsExactly(Remedies.AMENDED_UNASKED);
            assertThatThrownBy(() -> rig.side(false).fences().close(Collections.nCopies(16, Epoch.NONE), Rig.PATIENT))
                    .hasMessageContaining("readings_2 wait for amend");

            rig.amend();

            assertThat(rig.faults()).isEmpty();
            assertThat(rig.old.texts(sumOf("readings"))).containsExactly("13500");
        }
    }

    @Test
    void removingAMoveKeepsTheRowsOfAPartitionThatItHasNotCarried() throws SQLException {
        try (MoveRig rig = new MoveRig(METERS, DATASET).start().fill().cutOver()) {
            rig.next.getFirst().alter(loadedPartition("readings"));
            rig.awaitFault("schema_changed").remove();

            assertThat(OnlyCopyTest.kept(rig.next.getFirst(), "fields ->> 'value'"))
                    .hasSize(450)
                    .containsOnly("public.readings_2 20");
        }
    }

    private static String emptyPartition(String table) {
        return "CREATE TABLE %s_2 PARTITION OF %1$s FOR VALUES IN (2);".formatted(table);
    }

    private static String loadedPartition(String table) {
        return """
                CREATE TABLE %s_2 (LIKE %1$s);
                INSERT INTO %1$s_2 SELECT id, 2, 20 FROM meters;
                ALTER TABLE %1$s ATTACH PARTITION %1$s_2 FOR VALUES IN (2)""".formatted(table);
    }

    private static String sumOf(String table) {
        return "SELECT sum(value) FROM " + table;
    }
}
