package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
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

    private static final String KEYLESS = "CREATE TABLE marks (n integer); INSERT INTO marks VALUES (1)";

    private static MoveRig cutOver(boolean asAGroup, int shards) throws SQLException {
        MoveRig rig = asAGroup ? MoveRig.ofGroup(SCHEMA + KEYLESS) : new MoveRig(SCHEMA, Json.MAPPER.readTree(TABLES));
        Placement placement = shards == 1 ? null : new Placement("id", Placement.Rule.MODULO, List.of());
        return rig.start(Json.MAPPER.createObjectNode(), shards, placement)
                .fill()
                .cutOver();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void failsForASuperuser(int shards) throws SQLException {
        try (MoveRig rig = cutOver(false, shards)) {
            rig.beginContract().awaitFacts(facts -> facts.move().alone());

            assertNoDump(rig);

            rig.contract();
            assertThat(rig.old.texts("SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace"))
                    .isEmpty();
        }
    }

    @Test
    void givesEveryWriteForAsLongAsOneLinkOfAReshardIsHeldUp() throws SQLException {
        try (MoveRig rig = cutOver(false, 2)) {
            try (Connection writer = rig.next.getLast().connectApplication()) {
                Database.execute(
                        writer,
                        Names.of(Fixtures.DATASET)
                                .template()
                                .fill(
                                        "SET application_name = slow; BEGIN; SELECT pg_advisory_xact_lock_shared(${fenceLock})"));
                rig.beginContract().awaitWaitingOf(0, "slow");

                Rig.served(rig.wrapped("UPDATE boxes SET note = 'paid' WHERE id = 2"));
                rig.old.alter("SET switchback.stale_reads = on");
                assertThat(rig.old.texts("SELECT note FROM boxes WHERE id = 2")).containsExactly("paid");
            }
            rig.awaitFacts(facts -> facts.move().alone());
            rig.old.alter("RESET switchback.stale_reads");
            assertNoDump(rig);
        }
    }

    /** A backup holds the old tables meanwhile, so the readmit cannot have given them their names back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsWhileARestoredNewStoreIsFilledFromThem(boolean asAGroup) throws SQLException {
        try (MoveRig rig = cutOver(asAGroup, 1)) {
            Database next = rig.next.getFirst();
            Database.Backup earlier = rig.backUp(next);
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (9); INSERT INTO parts VALUES (9, 1);"
                    + (asAGroup ? "INSERT INTO marks VALUES (1), (2)" : "")));
            List<String> rows = next.rowsOf(next.tables());
            rig.beginContract().awaitFacts(facts -> facts.move().alone());

            try (Connection backup = rig.old.connectOwner()) {
                Database.execute(backup, "BEGIN; LOCK boxes, parts IN ACCESS SHARE MODE");
                rig.restore(earlier).awaitFacts(facts -> facts.move().alone());
            }

            assertNoDump(rig);
            assertThat(next.rowsOf(next.tables())).isEqualTo(rows);
            rig.contract();
            assertThat(next.rowsOf(next.tables())).isEqualTo(rows);
        }
    }

    @Test
    void contractWaitsForTheRightToRenameThem() throws SQLException {
        try (MoveRig rig = cutOver(false, 1)) {
            rig.old.alterAsSuperuser("ALTER SCHEMA public OWNER TO postgres");

            rig.beginContract().awaitWaiting("GRANT CREATE ON SCHEMA public");
            Rig.served(rig.wrapped("INSERT INTO boxes VALUES (9)"));
            rig.old.alter("SET switchback.stale_reads = on");
            assertThat(rig.old.texts("TABLE boxes")).hasSize(9);

            rig.old.alterAsSuperuser("GRANT CREATE ON SCHEMA public TO PUBLIC");
            rig.awaitFacts(facts -> facts.move().alone());
            assertNoDump(rig);
        }
    }

    @Test
    void failsForAPublishedTable() throws SQLException {
        try (MoveRig rig = cutOver(false, 1)) {
            rig.old.alter("CREATE PUBLICATION unused FOR TABLE boxes");

            assertNoDump(rig.beginContract().awaitFacts(facts -> facts.move().alone()));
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
    void failsUnderTheirNewNamesForTheOwnerAndForARoleThatReadsAllData(String security) throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + security, Json.MAPPER.readTree(TABLES))) {
            rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                    .fill()
                    .cutOver()
                    .beginContract()
                    .awaitFacts(facts -> facts.move().alone());

            List<String> renamed = rig.old.texts(
                    "SELECT relname FROM pg_class WHERE relkind = 'r' AND starts_with(relname, 'switchback_moved')");
            assertThat(renamed).hasSize(2);
            for (String table : renamed) {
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
