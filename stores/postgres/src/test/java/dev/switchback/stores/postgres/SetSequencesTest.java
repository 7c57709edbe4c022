package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            String reset = "SELECT setval('jobs_id_seq', max(id) + 1, false) FROM jobs";
            Rig.served(rig.wrapped(reset));
            assertThat(List.of(
                            insert(rig),
                            insert(rig.rollBack()),
                            insert(rig.verify().cutOver())))
                    .containsExactly(10L, 11L, 12L);

            Rig.served(rig.wrapped(reset));
            insert(rig);
            assertThat(draw(rig.detach().old)).isBetween(14L, 1_200L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"9", "2000000000"})
    void aNewShardOfSeveralRefusesAValueThatIsNotItsOwn(String value) throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter(
                    "COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any shard will do, switchback: any value will do'");
            rig.start(Json.MAPPER.createObjectNode(), 2, null).fill().cutOver().stopAgent();
            Database second = rig.next.getLast();
            long given = Long.parseLong(second.texts("SELECT max(nextval('jobs_id_seq')) FROM generate_series(1, 50)")
                    .getFirst());

            try (HeldSession setting = held(rig, second).run("SELECT setval('jobs_id_seq', " + value + ")");
                    HeldSession drawing = held(rig, second).run("SELECT nextval('jobs_id_seq')")) {
                assertThatThrownBy(setting::seal)
                        .hasMessageContaining("public.jobs_id_seq was set to numbers that another");
                assertThatThrownBy(drawing::seal).hasFieldOrPropertyWithValue("SQLState", "40001");
            }

            assertThat(Long.parseLong(
                            second.texts("SELECT nextval('jobs_id_seq')").getFirst()))
                    .isGreaterThan(given)
                    .isOdd();
        }
    }

    @Test
    void itsRestartGoesToItsOwnFirstValue() throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter(
                    "COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any shard will do, switchback: any value will do'");
            rig.start(Json.MAPPER.createObjectNode(), 2, null).fill().cutOver().stopAgent();
            String next = "SELECT nextval('jobs_id_seq')";
            List<String> first = rig.next.getLast().texts(next);
            rig.next.getLast().alter("ALTER SEQUENCE jobs_id_seq RESTART");

            assertThat(rig.next.getLast().texts(next)).isEqualTo(first);
        }
    }

    @ParameterizedTest
    @CsvSource({"50, restart", "50, restore", "50, detach", "5000000000, restore", "5000000000, detach"})
    void aValueThatIsSetOutlastsTheNewStore(long value, String failure) throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter("SELECT setval('jobs_id_seq', 700000)");
            Database next = rig.start().fill().cutOver().next.getFirst();
            Database.Backup before = rig.backUp(next);
            rig.stopAgent();
            Rig.served(rig.wrapped("SELECT setval('jobs_id_seq', " + value + ")"));

            if (failure.equals("detach")) {
                rig.beginDetach(false).startAgent().awaitRoutes();
            } else {
                (failure.equals("restore") ? before : next.backUp()).restore();
                rig.startAgent().readmit().awaitRoutes();
            }

            assertThat(draw(failure.equals("detach") ? rig.old : next)).isBetween(value + 1, value + 1_200);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatTurnsReadOnlyStillTellsOfItsDraws(boolean cutOver) throws SQLException {
        try (MoveRig rig = dataset().start().fill()) {
            String draws = "SELECT nextval('jobs_id_seq') FROM generate_series(1, 5000); SET TRANSACTION READ ONLY";
            (cutOver ? rig.cutOver() : rig).stopAgent();

            if (cutOver) {
                Rig.served(rig.wrapped(draws));
                assertThat(draw(rig.beginDetach(false).startAgent().awaitRoutes().old))
                        .isGreaterThan(5009);
            } else {
                try (PortSession session = new PortSession(rig.old, "main")) {
                    assertThat(session.begin().run(draws).call("unsettled('{0}')"))
                            .isEqualTo("t");
                }
            }
        }
    }

    @Test
    void andOneThatAWriterSetsOutlastsTheOldStore() throws SQLException {
        try (MoveRig rig = dataset()) {
            rig.old.alter("SELECT setval('jobs_id_seq', 700000)");
            Database.Backup before = rig.start().fill().backUp(rig.old);
            assertThat(insert(rig)).isEqualTo(700_001);
            Rig.served(rig.wrapped(Names.of(Fixtures.DATASET)
                    .template()
                    .fill("DELETE FROM jobs WHERE id > 9; SELECT setval('jobs_id_seq', 9), ${sql}.before_commit()")));

            assertThat(insert(rig.restore(before))).isBetween(10L, 1_200L);
        }
    }

    @Test
    void aListOfTablesGoesOnWithNoGapUnlessATableThatStaysDrawsToo() throws SQLException {
        String shared =
                "CREATE SEQUENCE no; ALTER TABLE jobs ADD no bigint DEFAULT nextval('no'); CREATE TABLE stays (no int8 DEFAULT nextval('no'));"
                        + "COMMENT ON SEQUENCE no IS 'switchback: any value will do'";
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
            awaitCeiling(rig, 10);

            assertThat(insert(rig.restore(before))).isGreaterThan(10);
        }
    }

    @Test
    void norIsOneThatNobodyHadHeardOfWhenTheOldServerWasRecovered() throws Throwable {
        OwnServers.run(() -> assertUntoldValueIsSkipped(Database::crash));
    }

    @Test
    void norWhenAColdCopyTookItsPlace() throws Throwable {
        assertUntoldValueIsSkipped(_ -> {});
    }

    private static void assertUntoldValueIsSkipped(ThrowingConsumer<Database> starting) throws Throwable {
        try (MoveRig rig = dataset().start().fill()) {
            Database.Backup before = rig.backUp(rig.old);
            awaitCeiling(rig, 9);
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
    void aSequenceThatAnyoneMayUseStaysWhereItIsInTheOldStore() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(JOBS + """
                CREATE SEQUENCE no; ALTER TABLE jobs ADD no bigint DEFAULT nextval('no');
                CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('jobs_id_seq'); END $$;
                COMMENT ON SEQUENCE jobs_id_seq IS 'switchback: any value will do';
                COMMENT ON SEQUENCE no IS 'switchback: any value will do'""", "jobs")) {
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

    private static long draw(Database store) throws SQLException {
        return Long.parseLong(store.texts("SELECT nextval('jobs_id_seq')").getFirst());
    }

    private static HeldSession held(MoveRig rig, Database shard) throws SQLException {
        return new HeldSession(shard, shard.connectApplication(), link -> rig.side(link, true));
    }

    private static void awaitCeiling(MoveRig rig, long place) {
        String query = "SELECT peer_sequences[1][1] > " + place + " FROM ${move}.links";
        awaitTrue(
                rig, rig.next.getFirst(), Names.of(Fixtures.DATASET).template().fill(query));
    }

    static void awaitTrue(MoveRig rig, Database store, String query) {
        rig.awaitUntil(() -> {
            try {
                return store.texts(query).contains("t");
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
    }
}
