package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import dev.switchback.protocol.spec.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The layout that was written past our triggers has the only copy of those writes, so the advised repair starts from it. */
class BypassTest {
    private static final Plan TO_TASKS = Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE tasks (id integer PRIMARY KEY, tries integer)",
                 "tables": {"tasks": {"record_key": ["id"]}}, "record": "TABLE tasks"}"""));

    private Rig rig;

    @BeforeEach
    void cutOver() throws SQLException {
        rig = new Rig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        rig.adopt().migrate(TO_TASKS);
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
        assertThat(advice(rig.verify())).containsExactly(Remedies.REPAIR_FROM_NEW);
        assertThat(advice(rig.rollBack().verify())).isEmpty();
        assertThat(rig.database.texts("SELECT tries FROM jobs")).containsExactly("7", "7");

        rig.database.write("UPDATE jobs SET tries = 0");
        writePastOurTriggers("tasks", 2);
        assertThat(advice(rig.verify())).containsExactly(Remedies.REPAIR_FROM_NEW);
    }

    @Test
    void neitherIsTakenForRightIfBothWereWritten() throws SQLException {
        writePastOurTriggers("jobs", 1);
        writePastOurTriggers("tasks", 2);

        assertThat(advice(rig.verify())).containsExactly(Remedies.REPAIR_FROM_EITHER);
    }

    @ParameterizedTest
    @CsvSource({"jobs, tasks, OLD", "tasks, jobs, NEW"})
    void aLoadedRecordTakesNoWriteThroughTheOtherLayoutUntilItIsRepaired(
            String loaded, String other, RepairSource source) throws SQLException {
        rig.database.write("UPDATE " + other + " SET tries = tries + 1");
        rig.patch("2", "{\"tries\": 2}");
        writePastOurTriggers(loaded, 1);

        List<ThrowingCallable> writes = List.of(
                () -> rig.database.write("UPDATE " + other + " SET tries = tries + 1"),
                () -> rig.database.write("DELETE FROM " + other + " WHERE id = 1"),
                () -> rig.put("1", "{\"tries\": 2}"),
                () -> rig.batch(rig.operation(Operation.Kind.DELETE, List.of("1"), null)));
        writes.forEach(write -> assertThatThrownBy(write).hasMessageContaining("repair"));
        rig.database.write(
                "UPDATE " + other + " SET tries = tries + 1 WHERE id = 2; INSERT INTO " + other + " VALUES (3, 0)");
        rig.patch("3", "{\"tries\": 1}");

        rig.repair(source).database.write("UPDATE " + other + " SET tries = tries + 1 WHERE id = 1");
        assertThat(rig.database.texts("SELECT tries FROM " + loaded + " ORDER BY id"))
                .containsExactly("8", "3", "1");
    }

    @ParameterizedTest
    @CsvSource({"jobs, tasks, OLD", "tasks, jobs, NEW"})
    void norDoesItTakeOneThatATriggerMakes(String loaded, String other, RepairSource source) throws SQLException {
        rig.database.alter("""
                CREATE TABLE runs (job integer);
                CREATE FUNCTION count_try() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  UPDATE %1$s SET tries = tries + 1 WHERE id = TG_ARGV[0]::integer; RETURN NULL; END $$;
                CREATE TRIGGER counted AFTER INSERT ON runs FOR EACH ROW EXECUTE FUNCTION count_try(1);
                CREATE TRIGGER blames AFTER UPDATE ON %1$s FOR EACH ROW WHEN (NEW.tries = 100) EXECUTE FUNCTION count_try(1);
                CREATE TRIGGER rounds AFTER UPDATE ON %1$s FOR EACH ROW WHEN (NEW.tries = 50) EXECUTE FUNCTION count_try(2);
                GRANT ALL ON runs TO PUBLIC""".formatted(other));
        writePastOurTriggers(loaded, 1);

        List<ThrowingCallable> writes = List.of(
                () -> rig.database.write("INSERT INTO runs VALUES (1)"),
                () -> rig.database.write("UPDATE " + other + " SET tries = 100 WHERE id = 2"),
                () -> rig.database.write("UPDATE " + loaded + " SET tries = 100 WHERE id = 2"),
                () -> rig.patch("2", "{\"tries\": 100}"),
                () -> rig.batch(
                        rig.operation(Operation.Kind.PUT, List.of("2"), "{\"tries\": 100}"),
                        rig.operation(Operation.Kind.PUT, List.of("3"), "{\"tries\": 1}")));
        assertThat(writes).allSatisfy(write -> assertThatThrownBy(write).hasMessageContaining("record 1 was written"));
        // In the middle of its own statement a record differs too, and that is no load.
        rig.database.write("UPDATE " + other + " SET tries = 50 WHERE id = 2");
        rig.patch("2", "{\"tries\": 49}");
        rig.database.write("UPDATE " + other + " SET tries = tries + 1 WHERE id = 2");

        rig.repair(source).database.write("INSERT INTO runs VALUES (1)");
        assertThat(rig.database.texts("SELECT tries FROM " + loaded + " ORDER BY id"))
                .containsExactly("8", "51");
    }

    @Test
    void triggersThatWereOffOnAPartitionAloneCountToo() throws SQLException {
        try (Rig parted = new Rig("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer) PARTITION BY RANGE (id);
                CREATE TABLE early PARTITION OF jobs FOR VALUES FROM (0) TO (10); INSERT INTO jobs VALUES (1, 0)""", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            parted.adopt().migrate(TO_TASKS).database.alter("CREATE TABLE late PARTITION OF jobs DEFAULT");
            parted.verify().database.write("INSERT INTO tasks VALUES (11, 0)");
            assertThat(parted.database.texts("TABLE switchbackfn_things.bypassed"))
                    .isEmpty();

            for (String partition : List.of("early", "late")) {
                String write = "UPDATE tasks SET tries = tries + 1";
                parted.database.write(write);
                parted.patch("1", "{}");
                parted.patch("11", "{}");
                parted.database.alter(
                        "ALTER TABLE %s DISABLE TRIGGER USER; UPDATE %1$s SET tries = 70; ALTER TABLE %1$s ENABLE TRIGGER USER"
                                .formatted(partition));

                assertThatThrownBy(() -> parted.database.write(write)).hasMessageContaining("repair");
                assertThatThrownBy(() -> parted.put(partition.equals("early") ? "1" : "11", "{}"))
                        .hasMessageContaining("repair");
                assertThat(advice(parted.verify().verify())).containsExactly(Remedies.REPAIR_FROM_OLD);
                assertThat(advice(parted.repair(RepairSource.OLD))).isEmpty();
                assertThat(parted.database.texts("TABLE switchbackfn_things.bypassed"))
                        .isEmpty();
            }
            assertThat(parted.database.texts("SELECT tries FROM tasks ORDER BY id"))
                    .containsExactly("71", "70");
        }
    }

    @Test
    void aWriteThatHasWaitedForTheLoadDoesNotReplaceIt() throws Exception {
        try (Connection application = rig.database.connectApplication();
                ExecutorService writer = Executors.newSingleThreadExecutor()) {
            rig.database.alter("BEGIN; ALTER TABLE jobs DISABLE TRIGGER USER; UPDATE jobs SET tries = 7");
            Future<?> write = writer.submit(() -> {
                Database.execute(application, "UPDATE tasks SET tries = tries + 1");
                return null;
            });
            while (!write.isDone()
                    && rig.database
                            .texts(
                                    "SELECT pid FROM pg_locks WHERE relation = 'jobs'::regclass AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")
                            .isEmpty()) {
                Thread.onSpinWait();
            }
            rig.database.alter("ALTER TABLE jobs ENABLE TRIGGER USER; COMMIT");

            assertThatThrownBy(write::get).hasMessageContaining("switchback");
            assertThat(rig.database.texts("SELECT tries FROM jobs")).containsOnly("7");
        }
    }

    @ParameterizedTest
    @CsvSource({"jobs, tasks", "tasks, jobs"})
    void whileALoadMayBeRunningTheOtherLayoutTakesNoWrite(String loaded, String other) throws SQLException {
        String write = "UPDATE " + other + " SET tries = tries + 1 WHERE id = 2";
        rig.database.alter("ALTER TABLE " + loaded + " DISABLE TRIGGER USER");

        assertThatThrownBy(() -> rig.database.write(write)).hasMessageContaining("could undo a load");
        assertThatThrownBy(() -> rig.patch("2", "{\"tries\": 5}")).hasMessageContaining("could undo a load");

        rig.database.alter("ALTER TABLE " + loaded + " ENABLE TRIGGER USER");
        rig.database.write(write);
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
