package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the application sets a sequence, it stays, whichever store serves. */
class SetSequencesTest {
    private static final String JOBS = """
            CREATE TABLE jobs (id bigserial PRIMARY KEY); GRANT ALL ON jobs_id_seq TO PUBLIC;
            INSERT INTO jobs SELECT FROM generate_series(1, 9);""";

    @Test
    void aWholeDatabasesValuesGoWithEachHandoffAndOutlastARestore() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + "CREATE SEQUENCE ticket; SELECT setval('ticket', 50)")
                .start()
                .fill()) {
            Database next = rig.next.getFirst();
            Database.Backup before = rig.backUp(rig.old);
            rig.cutOver();
            next.alter("SELECT setval('jobs_id_seq', 5000000000); ALTER SEQUENCE ticket RESTART");
            String both = "SELECT nextval('jobs_id_seq') || ' ' || nextval('ticket')";

            assertThat(rig.rollBack().old.texts(both)).containsExactly("5000000001 1");
            rig.verify().cutOver();
            assertThat(next.texts(both)).containsExactly("5000000002 2");
            assertThat(insert(rig.rollBack())).isEqualTo(5_000_000_003L);
            assertThat(insert(rig.restore(before))).isBetween(5_000_000_004L, 5_000_002_000L);

            rig.remove().release();
            assertThat(rig.old.texts("SELECT DISTINCT max_value FROM pg_sequences"))
                    .containsExactly("" + Long.MAX_VALUE);
        }
    }

    @Test
    void aDatasetsIdsDoNotRepeatAfterAResetToTheHighest() throws SQLException {
        try (MoveRig rig = dataset().start().fill().cutOver()) {
            String reset = "SELECT setval('jobs_id_seq', max(id) + 1, false) FROM jobs WHERE id < 100";
            rig.next.getFirst().alter(reset);
            assertThat(List.of(insert(rig), insert(rig.rollBack()))).containsExactly(10L, 11L);
            assertThat(insert(rig.verify().cutOver())).isGreaterThan(1_000_000_000);

            rig.next.getFirst().alter(reset);
            insert(rig);
            assertThat(rig.detach().old.texts("SELECT nextval('jobs_id_seq')")).containsExactly("13");
        }
    }

    @Test
    void aNewShardOfSeveralGoesBackToItsOwnValues() throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter("COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any shard will do'");
            rig.start(Json.MAPPER.createObjectNode(), 2, null).fill().cutOver();
            rig.next.getFirst().alter("SELECT setval('jobs_id_seq', 9)");
            rig.next.getLast().alter("SELECT setval('jobs_id_seq', 2000000000)");

            awaitTrue(rig, rig.next.getFirst(), "SELECT last_value > 1e9 AND last_value % 2 = 0 FROM jobs_id_seq");
            awaitTrue(rig, rig.next.getLast(), "SELECT last_value > 2e9 AND last_value % 2 = 1 FROM jobs_id_seq");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aNewShardOfSeveralRestartsAtALowId() throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter("COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any shard will do'");
            rig.start(Json.MAPPER.createObjectNode(), 2, null).fill().cutOver().stopAgent();
            rig.next.getFirst().alter("ALTER SEQUENCE jobs_id_seq RESTART");

            assertThat(rig.next.getFirst().texts("SELECT nextval('jobs_id_seq') <= 2"))
                    .containsExactly("t");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aValueThatIsSetOutlastsARestartOfTheNewStore() throws SQLException {
        try (MoveRig rig = dataset().start().fill().cutOver()) {
            insert(rig);
            Database next = rig.next.getFirst();
            next.alter("SELECT setval('jobs_id_seq', 50)");

            assertThat(rig.restore(rig.backUp(next)).next.getFirst().texts("SELECT nextval('jobs_id_seq')"))
                    .containsExactly("51");
        }
    }

    @Test
    void aListOfTablesGoesOnWithNoGapUnlessATableThatStaysDrawsToo() throws SQLException {
        String shared =
                "CREATE SEQUENCE no; ALTER TABLE jobs ADD no bigint DEFAULT nextval('no'); CREATE TABLE stays (no int8 DEFAULT nextval('no'))";
        try (MoveRig rig = MoveRig.ofGroup(JOBS + shared, "jobs").start().fill().cutOver()) {
            assertThat(rig.next.getFirst().texts("SELECT nextval('jobs_id_seq') || ' ' || (nextval('no') > 1e9)"))
                    .containsExactly("10 true");
            assertThat(rig.old.texts("SELECT nextval('no')")).containsExactly("10");

            rig.next.getFirst().alter("SELECT setval('no', 10)");
            awaitTrue(rig, rig.next.getFirst(), "SELECT last_value > 1e9 FROM no");
        }
    }

    @Test
    void aValueThatNoRowHoldsIsNotGivenAgainAfterARestore() throws SQLException {
        try (MoveRig rig = dataset().start().fill()) {
            Database.Backup before = rig.backUp(rig.old);
            rig.old.alter("SELECT nextval('jobs_id_seq')");
            awaitTrue(
                    rig,
                    rig.next.getFirst(),
                    Names.of(Fixtures.DATASET).template().fill("SELECT peer_sequences = '{10}' FROM ${move}.links"));

            assertThat(insert(rig.restore(before))).isGreaterThan(10);
        }
    }

    @Test
    void norIsOneThatNobodyHadHeardOfWhenTheOldServerWasRecovered() throws Throwable {
        OwnServers.run(() -> assertUntoldValueIsSkipped(Database::crash));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void norWhenAColdCopyTookItsPlace() throws Throwable {
        assertUntoldValueIsSkipped(_ -> {});
    }

    private static void assertUntoldValueIsSkipped(ThrowingConsumer<Database> starting) throws Throwable {
        try (MoveRig rig = dataset().start().fill()) {
            Database.Backup before = rig.backUp(rig.old);
            awaitTrue(
                    rig,
                    rig.next.getFirst(),
                    Names.of(Fixtures.DATASET).template().fill("SELECT peer_sequences = '{9}' FROM ${move}.links"));
            rig.stopAgent();
            assertThat(rig.old.texts("SELECT nextval('jobs_id_seq')")).containsExactly("10");
            before.restore();
            starting.accept(rig.old);

            assertThat(insert(rig.startAgent().readmit().awaitRoutes())).isBetween(11L, 1_100L);
        }
    }

    @Test
    void aTransactionThatRestartsASequenceHoldsUpNoOtherTablesWriter() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + "CREATE TABLE log (id serial PRIMARY KEY)")
                        .start()
                        .fill();
                Connection open = rig.old.connectOwner()) {
            Database.execute(open, "BEGIN; ALTER SEQUENCE log_id_seq RESTART");

            assertThat(insert(rig)).isEqualTo(10);
        }
    }

    @Test
    void aSequenceBelowZeroStopsNoWriteAndNoReadmit() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + """
                CREATE SEQUENCE low MINVALUE -9 START -9; SELECT nextval('low');
                CREATE SEQUENCE small AS smallint; GRANT ALL ON small TO PUBLIC""").start().fill()) {
            Rig.served(rig.cutOver().wrapped("INSERT INTO jobs SELECT FROM nextval('small') a, nextval('small') b"));

            assertThat(insert(rig.restore(rig.backUp(rig.next.getFirst())).rollBack()))
                    .isGreaterThan(10);
        }
    }

    @Test
    void aSequenceThatAnyoneMayUseIsNotLent() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + """
                CREATE SEQUENCE no; ALTER TABLE jobs ADD no bigint DEFAULT nextval('no');
                CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('jobs_id_seq'); END $$;
                COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any value will do'""", "jobs")) {
            assertThat(rig.start().fill().cutOver().old.texts("SELECT nextval('no') || ' ' || draw()"))
                    .containsExactly("10 10");
        }
    }

    private static MoveRig dataset() throws SQLException {
        return new MoveRig(JOBS, Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
    }

    private static long insert(MoveRig rig) throws SQLException {
        Rig.served(rig.wrapped("INSERT INTO jobs DEFAULT VALUES"));
        return Long.parseLong(rig.old.texts("SELECT max(id) FROM jobs").getFirst());
    }

    private static void awaitTrue(MoveRig rig, Database store, String query) {
        rig.awaitUntil(() -> {
            try {
                return store.texts(query).contains("t");
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
    }
}
