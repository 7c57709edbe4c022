package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.DatasetLock;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A role with no right on a dataset holds nobody up, and no setting makes a session the port's or an agent's. The clerk is such a role. */
class StrangersTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String NOTES =
            "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, '')";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"notes\": [\"id\"]}");
    private static final String BODY = "SELECT body FROM notes";

    @ParameterizedTest
    @ValueSource(strings = {"pg_advisory_lock", "pg_advisory_lock_shared"})
    void itsAdvisoryLocksHoldUpNoWriteAndNoHandoff(String function) throws SQLException {
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill();
                Connection inOld = rig.old.connectClerk();
                Connection inNew = rig.next.getFirst().connectClerk()) {
            takeOurLocks(inOld, function);
            takeOurLocks(inNew, function);

            Rig.served(rig.wrapped("SET LOCAL lock_timeout = '5s'; UPDATE notes SET body = 'a'"));
            Rig.served(rig.verify().cutOver().wrapped("UPDATE notes SET body = body || 'b'"));
            Rig.served(rig.rollBack().wrapped("UPDATE notes SET body = body || 'c'"));

            assertThat(rig.next.getFirst().texts(BODY)).containsExactly("abc");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void norDoThoseOfANewStoresSlots() throws SQLException {
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill().cutOver();
                Connection stranger = rig.next.getFirst().connectClerk()) {
            run(
                    stranger,
                    "SELECT pg_advisory_lock(${slotLocks}, oid::integer) FROM pg_class WHERE relname ~ '^slot_[1-9]'");

            assertThatCode(() -> rig.wrapped("UPDATE notes SET body = 'a'")).doesNotThrowAnyException();
        }
    }

    /** A router of release 0.7 has nothing more to show. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aClientThatSendsAllThatThePortDoesIsStillADirectWriter() throws SQLException {
        try (MoveRig rig =
                        new MoveRig(NOTES, TABLES).refusingDirectSql().start().fill();
                PortSession imitator = new PortSession(rig.old, "main")) {
            assertThatThrownBy(() -> imitator.begin().run("UPDATE notes SET body = 'a'"))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");
        }
    }

    @Test
    void anIndexsFunctionsTakeTheGuardedLocks() throws SQLException {
        try (Rig rig = new Rig(NOTES, TABLES).adopt()) {
            Indexed.feed(rig);

            assertThat(rig.database.texts(
                            """
                            SELECT proname FROM pg_proc WHERE pronamespace::regnamespace::text ~ '^switchback(fn|ix|sql)_'
                              AND prosrc ~ 'advisory_xact_lock(_shared)?\\((%s|%s)\\)'""".formatted(DatasetLock.STRUCTURE.key(NAMES), DatasetLock.FENCE.key(NAMES))))
                    .isEmpty();
        }
    }

    @Test
    void aStepStillWaitsForAWriterBesideSuchALock() throws SQLException {
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill();
                Connection stranger = rig.old.connectClerk();
                Connection writer = rig.old.connectApplication()) {
            takeOurLocks(stranger, "pg_advisory_lock");
            Database.execute(writer, "SET lock_timeout = '5s'; BEGIN; UPDATE notes SET body = 'a'");

            assertLockTimesOut(rig.old, "${code}.lock_writers(50)");
        }
    }

    /** They know only the advisory locks. */
    @Test
    void anEarlierReleasesCallsAndOursKeepEachOtherOut() throws SQLException {
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill();
                Connection step = rig.old.connectOwner();
                Connection writer = rig.old.connectApplication()) {
            run(writer, "BEGIN; SELECT pg_advisory_xact_lock_shared(${fenceLock})");
            assertLockTimesOut(rig.old, "${code}.lock_writers(50)");
            run(writer, "ROLLBACK; BEGIN; UPDATE notes SET body = 'a'");
            assertLockTimesOut(rig.old, "pg_advisory_xact_lock(${fenceLock})");
            run(writer, "ROLLBACK");

            run(step, "BEGIN; SELECT pg_advisory_xact_lock(${fenceLock})");
            assertThatThrownBy(() -> run(writer, "SET lock_timeout = 50; UPDATE notes SET body = 'b'"))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");
        }
    }

    @Test
    void atTheGateItHoldsUpNoStepThoughAUserDoes() throws Exception {
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill().verify().cutOver();
                PortSession stranger = new PortSession(rig.next.getFirst().connectClerk(), "next", Fixtures.DATASET);
                PortSession user = new PortSession(rig.next.getFirst(), "next")) {
            stranger.begin();
            rig.rollBack().verify().cutOver();

            String guarded = user.enter().get("gate").asString();
            assertThatThrownBy(() -> stranger.run("SAVEPOINT s; LOCK " + guarded + " IN ROW EXCLUSIVE MODE"))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");
            stranger.run("ROLLBACK TO s");
            rig.next.getFirst().alterAsSuperuser("CREATE ROLE later_tenant ROLE application");
            user.run("SET ROLE later_tenant").enter();
            user.begin().run("COMMIT").run("RESET ROLE").enter();
            rig.next.getFirst().alterAsSuperuser("DROP ROLE later_tenant");
            String pid = user.begin().text("SELECT pg_backend_pid()");
            Future<?> rollback = CompletableFuture.runAsync(rig::rollBack, Thread::startVirtualThread);
            rig.awaitWaiting("pid " + pid);
            user.run("COMMIT");
            rollback.get();

            rig.remove();
            assertThat(rig.next.getFirst().texts("SELECT relname FROM pg_class WHERE relname = 'notes'"))
                    .isEmpty();
        }
    }

    @Test
    void aRoleThatReachesTheRowsThroughAnObjectIsNoStranger() throws SQLException {
        try (Rig rig = new Rig(NOTES, TABLES).adopt()) {
            String hasRights = NAMES.template().fill("SELECT ${state}.has_rights('clerk'::regrole)::text");
            assertThat(rig.database.texts(hasRights)).containsExactly("false");
            for (String way : List.of(
                    "GRANT SELECT (id) ON notes TO clerk",
                    "CREATE VIEW way AS TABLE notes; GRANT SELECT ON way TO clerk",
                    "CREATE FUNCTION way() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM notes)")) {
                rig.database.alter("BEGIN; " + way);
                assertThat(rig.database.texts(hasRights)).as(way).containsExactly("true");
                rig.database.alter("ROLLBACK");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSettingLetsADirectWriteIn(boolean ofAGroup) throws SQLException {
        try (MoveRig rig = (ofAGroup ? MoveRig.ofGroup(NOTES, "notes") : new MoveRig(NOTES, TABLES))
                .refusingDirectSql()
                .start()
                .fill()) {
            for (String claim : List.of(
                    "SET LOCAL switchback.port = on",
                    "SET LOCAL switchback.port = on; SELECT set_config(%s, '<0>', true)"
                            .formatted(NAMES.setting("told")),
                    "SET LOCAL application_name = switchback",
                    "SET LOCAL switchback.wrapper = on",
                    "SELECT set_config(${wrapped}, 'all', true)")) {
                assertThatThrownBy(() -> rig.old.write(NAMES.template().fill(claim) + "; UPDATE notes SET body = 'a'"))
                        .as(claim)
                        .hasFieldOrPropertyWithValue("SQLState", "SB421");
            }
        }
    }

    @Test
    void aSessionThatHasEnteredIsThePortsEvenAfterAReset() throws SQLException {
        try (MoveRig rig =
                        new MoveRig(NOTES, TABLES).refusingDirectSql().start().fill();
                PortSession port = new PortSession(rig.old, "main")) {
            port.enter();

            port.run("DISCARD ALL")
                    .run("SET switchback.port = on")
                    .run("DO 'BEGIN UPDATE notes SET body = 1; COMMIT; END'");

            assertThat(port.notes()).hasSize(1);
        }
    }

    @Test
    void soIsOneOfAnotherDatasetThoughTheFunctionsAreMadeAgain() throws SQLException {
        try (MoveRig rig = new MoveRig(NOTES + "; CREATE TABLE tags (id int PRIMARY KEY)", TABLES)
                        .refusingDirectSql()
                        .start()
                        .fill();
                Rig _ = new Rig(rig.old, "tags", Json.MAPPER.readTree("{\"tags\": [\"id\"]}")).adopt();
                PortSession port = new PortSession(rig.old, "main", "tags")) {
            port.enter();
            rig.old.alter("ALTER TABLE notes ADD title text");
            rig.amend();

            port.run("DO 'BEGIN UPDATE notes SET body = 1; COMMIT; END'");

            assertThat(port.notes()).hasSize(1);
        }
    }

    @Test
    void anUpgradeHasSessionsEnterAgainAndSparesTheProceduresThatAreRunning() throws SQLException {
        String asOfLastRelease =
                NAMES.template().fill("CREATE FUNCTION ${code}.is_wrapper() RETURNS boolean RETURN false;");
        try (Rig rig = new Rig(NOTES, TABLES).adopt();
                PortSession port = new PortSession(rig.database, "main")) {
            JsonNode gate = port.enter().get("gate");
            rig.database.alter(asOfLastRelease + "COMMENT ON SCHEMA " + NAMES.code() + " IS NULL");
            rig.follow();
            assertThat(port.enter().get("gate")).isNotEqualTo(gate);
        }
        try (MoveRig rig = new MoveRig(NOTES, TABLES).start().fill()) {
            rig.old.alter(asOfLastRelease + "ALTER TABLE notes ADD title text");
            assertThat(rig.amend().old.texts("SELECT isfinite(" + NAMES.code() + ".unmarked_until())::text"))
                    .containsExactly("true");
        }
    }

    private static void takeOurLocks(Connection stranger, String function) throws SQLException {
        for (DatasetLock lock : DatasetLock.values()) {
            Database.execute(stranger, "SELECT " + function + "(" + lock.key(NAMES) + ")");
        }
        run(stranger, "SELECT " + function + "(${linkLocks})");
    }

    private static void assertLockTimesOut(Database store, String call) throws SQLException {
        try (Connection step = store.connectOwner()) {
            assertThatThrownBy(() -> run(step, "SET lock_timeout = 50; SELECT " + call))
                    .hasFieldOrPropertyWithValue("SQLState", "55P03");
        }
    }

    private static void run(Connection connection, String sql) throws SQLException {
        Database.execute(connection, NAMES.template().fill(sql));
    }
}
