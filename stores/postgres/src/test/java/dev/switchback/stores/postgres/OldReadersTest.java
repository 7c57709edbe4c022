package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dump of a move's old tables, between contract and their drop. It copies them whole, which is no query. */
class OldReadersTest {
    private static final String TABLES = "{\"boxes\": [\"id\"], \"parts\": [\"box\"]}";
    private static final String SCHEMA = """
            CREATE TABLE boxes (id integer PRIMARY KEY, note text);
            CREATE TABLE parts (box integer REFERENCES boxes, n integer, PRIMARY KEY (box, n)) PARTITION BY LIST (n);
            CREATE TABLE first_parts PARTITION OF parts FOR VALUES IN (1);
            INSERT INTO boxes SELECT generate_series(1, 8); INSERT INTO parts SELECT id, 1 FROM boxes;
            """;

    @Test
    void failsForASuperuser() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree(TABLES))) {
            rig.start()
                    .fill()
                    .cutOver()
                    .beginContract()
                    .awaitFacts(facts -> facts.move().alone());

            assertNoDump(rig);

            rig.contract();
            assertThat(rig.old.texts("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace"))
                    .isEmpty();
        }
    }

    @Test
    void failsAgainOnceARestoredNewStoreHasBeenFilledFromThem() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, Json.MAPPER.readTree(TABLES))) {
            Database.Backup earlier =
                    rig.backUp(rig.start().fill().cutOver().next.getFirst());
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (9)"));
            rig.beginContract().awaitFacts(facts -> facts.move().alone());

            rig.restore(earlier).awaitFacts(facts -> facts.move().alone());

            assertNoDump(rig);
            assertThat(rig.contract().records()).hasSize(9);
        }
    }

    private static void assertNoDump(MoveRig rig) {
        for (String table : List.of("boxes", "boxes (id)", "first_parts")) {
            assertThatThrownBy(() -> rig.old.alterAsSuperuser("COPY " + table + " TO '/dev/null'"))
                    .hasMessageContaining("cannot copy from view");
        }
        assertThatThrownBy(() -> rig.old.alterAsSuperuser("TABLE boxes"))
                .hasMessageContaining("moved to another store");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "ALTER TABLE boxes ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON boxes USING (id = 1)"})
    void failsForTheOwnerAndForARoleThatReadsAllData(String security) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + security, Json.MAPPER.readTree(TABLES))) {
            rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                    .fill()
                    .cutOver()
                    .beginContract()
                    .awaitFacts(facts -> facts.move().alone());

            for (String table : List.of("boxes", "first_parts")) {
                String dump = " COPY " + table + " TO STDOUT";
                assertThatThrownBy(() -> rig.old.alter(dump)).hasMessageContaining("moved to another store");
                assertThatThrownBy(() -> rig.old.alterAsSuperuser("SET ROLE pg_read_all_data;" + dump))
                        .hasMessageContaining("moved to another store");
            }
            rig.old.alter("SET switchback.stale_reads = on");
            assertThat(rig.old.texts("SELECT id FROM boxes")).hasSize(8);

            rig.contract();
            assertThat(rig.old.tables()).isEmpty();
            assertThat(rig.records()).hasSize(8);
        }
    }
}
