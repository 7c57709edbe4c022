package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Where the stores still answer otherwise than they would with no migration. */
class OpenWrongAnswersTest {
    private static final String JOBS = """
            CREATE TABLE jobs (id serial PRIMARY KEY, tries integer); GRANT ALL ON jobs_id_seq TO PUBLIC;
            INSERT INTO jobs VALUES (2, 0); SELECT setval('jobs_id_seq', 2);""";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"jobs\": [\"id\"]}");

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRightThatIsRevokedAfterCutoverStaysSoOrStandsAgainstARollback() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS).start().fill().cutOver()) {
            rig.next.getFirst().alter("REVOKE SELECT ON jobs FROM application");

            boolean isRefused = !rig.awaitFault("schema_changed")
                    .verify()
                    .report()
                    .facts()
                    .move()
                    .leftBehind()
                    .isEmpty();
            Database serving = isRefused ? rig.next.getFirst() : rig.rollBack().old;

            assertThat(serving.texts("SELECT has_table_privilege('application', 'jobs', 'SELECT')"))
                    .containsExactly("f");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void noLoadPutsARowOnTheWrongShard() throws SQLException {
        try (Rig rig = new Rig(JOBS, TABLES).adoptAsFirstOfTwoShards()) {
            var _ = catchThrowable(() -> rig.database.alter(WayBackTest.load("jobs", "id = 1")));

            assertThat(rig.database.texts("SELECT id FROM jobs")).containsExactly("2");
        }
    }

    /** The session that keeps the lock outlasts its agent by some seconds. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anAdvisoryLockIsNotGrantedTwiceWhenTheAgentEnds() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, TABLES).start().fill();
                Connection holder = rig.old.connectApplication()) {
            Database.execute(holder, "SELECT pg_advisory_lock(7)");
            Database next = rig.cutOver().next.getFirst();
            Rig.require(next.texts("SELECT pg_try_advisory_lock(7)").contains("f"), "the lock was not kept");

            rig.stopAgent();
            rig.driver.close();

            assertThatThrownBy(() -> next.write("SET lock_timeout = '90s'; SELECT pg_advisory_lock(7)"))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aNewUserOfAMovedSequenceInTheOldStoreGoesOnFromItsIds() throws SQLException {
        try (MoveRig rig = new MoveRig(JOBS, TABLES).start().fill().cutOver()) {
            rig.old.alter("CREATE TABLE runs AS SELECT nextval('jobs_id_seq') AS id");

            assertThat(Long.parseLong(rig.old.texts("TABLE runs").getFirst())).isLessThan(1_000_000);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aDirectSetvalThatWouldBePutBackIsRefused() throws SQLException {
        String declared =
                "COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any shard will do, switchback: any value will do'";
        try (MoveRig rig = new MoveRig(JOBS + declared, TABLES)) {
            rig.start(Json.MAPPER.createObjectNode(), 2, null).fill().cutOver();

            assertThatThrownBy(() -> rig.next.getLast().write("SELECT setval('jobs_id_seq', 9)"))
                    .isInstanceOf(SQLException.class);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSerialThatASplitsNewTableGainsLeavesLastvalAlone() throws SQLException {
        try (Rig rig = new Rig(JOBS, TABLES).adopt()) {
            rig.migrate(rig.draft("ALTER TABLE jobs SPLIT (tries) INTO attempts"));
            rig.database.alter(
                    "ALTER TABLE attempts ADD place serial; GRANT USAGE ON attempts_place_seq TO PUBLIC; SELECT setval('attempts_place_seq', 50)");

            rig.database.write("INSERT INTO jobs (tries) VALUES (1); UPDATE jobs SET tries = lastval() WHERE id = 3");

            assertThat(rig.database.texts("SELECT tries FROM jobs WHERE id = 3"))
                    .containsExactly("3");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSwapLeavesNoStaleNumberInAnOidColumnThatWeCannotRead() throws SQLException {
        try (Rig rig = new Rig(JOBS, TABLES).adopt()) {
            rig.database.alterAsSuperuser(
                    "CREATE TABLE audited AS SELECT 'jobs'::regclass::oid AS id; GRANT SELECT ON audited TO application");

            rig.migrate(rig.draft("ALTER TABLE jobs ALTER id TYPE bigint"));

            try (PortSession reader = new PortSession(rig.database, "main")) {
                assertThat(reader.text("SELECT id::regclass FROM audited")).isEqualTo("jobs");
            }
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aHistoryOfScriptsThatWeCannotReadStandsAgainstCutover() throws SQLException {
        String history = "CREATE TABLE flyway_schema_history (script text)";
        try (MoveRig rig = new MoveRig(JOBS, TABLES)) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alterAsSuperuser(history);
            rig.old.alterAsSuperuser(history);
            rig.start().fill().old.alterAsSuperuser("INSERT INTO flyway_schema_history VALUES ('V2__bonus.sql')");

            rig.verify().verify();

            assertThat(rig.report().facts().mirror().cutoverBlockers().toString())
                    .contains("flyway_schema_history");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRepairBringsAnotherRefreshOfAMaterializedView() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + "CREATE MATERIALIZED VIEW total AS SELECT sum(tries) FROM jobs")
                .start()
                .fill()) {
            Database next = rig.next.getFirst();
            next.alter(WayBackTest.load("jobs", "tries = 7"));
            rig.old.alter("REFRESH MATERIALIZED VIEW total");
            rig.awaitUntil(() -> ages(rig, true).equals(ages(rig, false)));

            rig.repair(RepairSource.OLD).verify().cutOver();

            assertThat(next.texts("TABLE total")).containsExactly("0");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aColumnThatOnlyTheNewStoreHadHasItsValuesAfterADetach() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS).start().fill().cutOver()) {
            rig.next.getFirst().alter("ALTER TABLE jobs ADD note text");
            Rig.served(rig.wrapped("UPDATE jobs SET note = 'urgent'"));

            rig.detach().old.alter("ALTER TABLE jobs ADD note text");

            assertThat(rig.old.texts("SELECT note FROM jobs")).containsExactly("urgent");
        }
    }

    private static Set<?> ages(MoveRig rig, boolean inOld) {
        return Set.copyOf(rig.side(inOld).materializedViews().orElseThrow().ages());
    }
}
