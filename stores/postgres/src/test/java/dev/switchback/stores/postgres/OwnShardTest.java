package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** From adopt on, no write puts a row on another shard than its placement names. These run on the shard of the even ids. */
class OwnShardTest {
    private static final JsonNode JOBS = Json.MAPPER.readTree("{\"jobs\": [\"id\", \"part\"]}");

    /** A numeric part gives the key several spellings, and the table other triggers. */
    @ParameterizedTest
    @ValueSource(strings = {"integer", "numeric"})
    void withOneLayout(String typeOfPart) throws SQLException {
        try (Rig rig = new Rig(jobs(typeOfPart), JOBS).adoptAsFirstOfTwoShards()) {
            assertHeldToEvenIds(rig.database, "jobs");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"integer", "numeric"})
    void inEitherLayoutOfASplit(String typeOfPart) throws SQLException {
        try (Rig rig = new Rig(jobs(typeOfPart), JOBS).adoptAsFirstOfTwoShards().migrate(toTasks(typeOfPart))) {
            assertHeldToEvenIds(rig.database, "jobs");
            assertHeldToEvenIds(rig.database, "tasks");
        }
    }

    @Test
    void aRowThatIsMisplacedAlreadyCanBeChangedMovedAndDeleted() throws SQLException {
        try (Rig rig = new Rig(jobs("integer"), JOBS).adoptAsFirstOfTwoShards()) {
            rig.database.alter("""
                    ALTER TABLE jobs DISABLE TRIGGER USER; INSERT INTO jobs VALUES (1, 0), (3, 0); ALTER TABLE jobs ENABLE TRIGGER USER""");

            rig.database.write(
                    "UPDATE jobs SET tries = 1; UPDATE jobs SET id = 0 WHERE id = 1; DELETE FROM jobs WHERE id = 3");

            assertThat(rig.database.texts("SELECT id FROM jobs WHERE id % 2 = 1"))
                    .isEmpty();
        }
    }

    @Test
    void aRoutedWriteWhoseTriggerMisplacesARowIsRefusedAndIsNoOutage() throws SQLException {
        String followUp = """
                CREATE FUNCTION follow_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.jobs VALUES (NEW.id + 1, 0); RETURN NULL; END';
                CREATE TRIGGER follow_up AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION follow_up()""";
        try (Rig rig = new Rig(jobs("integer") + followUp, JOBS).adoptAsFirstOfTwoShards()) {
            assertThatThrownBy(
                            () -> rig.batch(rig.operation(Operation.Kind.PATCH, List.of("2", "0"), "{\"tries\": 1}")))
                    .hasMessageContaining("wrong shard")
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            refusal -> assertThat(refusal.kind()).isEqualTo(StoreException.Kind.REJECTED));
        }
    }

    /** The rig's own check knows of one shard, so the row is as one that was written behind that check. */
    @Test
    void aRowThatComesBetweenAdoptsCheckAndItsTriggersHaltsItUntilItIsGone() throws SQLException {
        try (Rig rig = new Rig(jobs("integer") + "INSERT INTO jobs VALUES (7, 0)", JOBS)) {
            assertThatThrownBy(rig::adoptAsFirstOfTwoShards).hasMessageContaining("other shards");
            assertThatThrownBy(rig::goOnAdopting).hasMessageContaining("other shards");
            assertThat(rig.look().facts().epoch()).isEqualTo(Epoch.NONE);
            assertHeldToEvenIds(rig.database, "jobs");

            rig.database.write("DELETE FROM jobs WHERE id = 7");
            rig.goOnAdopting();

            assertThat(rig.look().facts().epoch().isAfter(Epoch.NONE)).isTrue();
        }
    }

    @Test
    void anAdoptionThatIsHaltedSoCanBeReleased() throws SQLException {
        try (Rig rig = new Rig(jobs("integer") + "INSERT INTO jobs VALUES (7, 0)", JOBS)) {
            assertThatThrownBy(rig::adoptAsFirstOfTwoShards).hasMessageContaining("other shards");

            rig.release();

            assertThat(rig.database.texts("SELECT tgname FROM pg_trigger WHERE tgrelid = 'jobs'::regclass"))
                    .isEmpty();
        }
    }

    @Test
    void adoptRefusesAPlacementWithSeveralSpellings() {
        String schema = "CREATE TABLE jobs (id numeric, part integer, PRIMARY KEY (id, part))";

        assertThatThrownBy(() ->
                        new MoveRig(List.of(schema, schema), JOBS, new Placement("id", Placement.Rule.HASH, List.of())))
                .hasMessageContaining("cannot place");
    }

    private static void assertHeldToEvenIds(Database shard, String table) throws SQLException {
        for (String write : List.of(
                "INSERT INTO %s VALUES (1, 0)",
                "INSERT INTO %s VALUES (1000, 0), (1001, 0)",
                "INSERT INTO %s SELECT 1000 + 2 * n + n / 300, 0 FROM generate_series(1, 300) n",
                "UPDATE %s SET id = 1 WHERE id = 2",
                "UPDATE %s SET id = id + id / 4 WHERE id < 6",
                "UPDATE %s SET id = id + id / 600")) {
            assertThatThrownBy(() -> shard.write(write.formatted(table)))
                    .as(write)
                    .hasMessageContaining("this is the database of main-0, not of main-1");
        }
        shard.write("""
                INSERT INTO %s VALUES (1000, 0); UPDATE %1$s SET id = 1002 WHERE id = 1000; UPDATE %1$s SET tries = 1;
                DELETE FROM %1$s WHERE id = 1002""".formatted(table));
    }

    private static String jobs(String typeOfPart) {
        return """
                CREATE TABLE jobs (id integer, part %s, tries integer, PRIMARY KEY (id, part));
                INSERT INTO jobs SELECT 2 * n, 0 FROM generate_series(1, 300) n;""".formatted(typeOfPart);
    }

    private static Plan toTasks(String typeOfPart) {
        var to = Json.MAPPER
                .createObjectNode()
                .put(
                        "create",
                        "CREATE TABLE tasks (id integer, part " + typeOfPart
                                + ", tries integer, PRIMARY KEY (id, part))")
                .put("record", "SELECT id, part, tries FROM tasks");
        to.putObject("tables")
                .putObject("tasks")
                .putArray("record_key")
                .add("id")
                .add("part");
        return Fixtures.plan(to);
    }
}
