package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An event trigger that forbids DROP does not close the way back. */
class ForbiddenDropTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"boxes\": [\"id\"]}");
    private static final String BOXES = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text, size integer);
            INSERT INTO boxes SELECT i, 'l' || i, i FROM generate_series(1, 5) i;""";
    private static final String SPLIT = """
            {"keep": ["boxes"], "drop_at_contract": ["boxes.label"],
             "create": "CREATE TYPE ink AS ENUM ('red'); CREATE TABLE labels (id integer PRIMARY KEY REFERENCES boxes, label text, ink ink)",
             "tables": {"labels": {"record_key": ["id"], "rows": "SELECT id, label, CASE WHEN size > 1 THEN 'red' END AS ink FROM record"}},
             "record": "SELECT id, l.label, size FROM boxes JOIN labels l USING (id)"}""";
    private static final String WRITES =
            "INSERT INTO boxes VALUES (7, 'seven', 7); DELETE FROM boxes WHERE id = 1; UPDATE boxes SET id = 8 WHERE id = 2";

    @ParameterizedTest
    @ValueSource(strings = {"sql_drop", "ddl_command_start"})
    void aSplitIsRemovedAndWhatIsLeftGoesLater(String event) throws SQLException {
        try (Rig rig = new Rig(BOXES, TABLES).adopt()) {
            List<String> before = rig.database.schema();
            Plan split = Fixtures.plan(Json.MAPPER.readTree(SPLIT));
            forbid(rig.migrate(split).database, event);

            rig.discard().database.write(WRITES);
            assertThat(rig.put("6", "{\"label\": \"six\"}").record()).contains("six");
            assertThat(rig.mirror()).isNull();
            assertThat(rig.database.tables()).containsExactly("public.boxes");
            assertThat(findings(rig.database)).contains("leftovers");

            assertThatThrownBy(() -> rig.rehearse(split)).hasMessageContaining("an event trigger forbids");

            allow(rig.database);
            rig.mirror();
            assertThat(rig.database.schema()).isEqualTo(before);
            assertThat(rig.migrate(split).contract().get("7").record()).contains("seven");
        }
    }

    @Test
    void soIsAReplacementAndTheDatasetCanBeReleased() throws SQLException {
        try (Rig rig = new Rig(BOXES, TABLES).adopt()) {
            forbid(rig.migrate(rig.draft("ALTER TABLE boxes ALTER size TYPE bigint")).database, "sql_drop");
            rig.discard().database.write(WRITES);
            rig.release().database.write("TRUNCATE boxes; " + WRITES);
            rig.database.alter("ALTER TABLE boxes ALTER size TYPE bigint");
            assertThat(rig.adopt().get("7").record()).contains("seven");
        }
    }

    @Test
    void soIsAColumnThatThePlanAdded() throws SQLException {
        try (Rig rig = new Rig(BOXES, TABLES).adopt()) {
            Plan split = Fixtures.plan(Json.MAPPER.readTree("""
                    {"create": "CREATE TABLE crates (id integer PRIMARY KEY, label text, size integer, note text)",
                     "add": "ALTER TABLE boxes ADD note text",
                     "tables": {"crates": {"record_key": ["id"]}}, "record": "SELECT id, label, size, note FROM crates"}"""));
            forbid(rig.migrate(split).database, "sql_drop");
            assertThat(rig.discard().put("6", "{\"note\": \"kept\"}").record()).contains("kept");
        }
    }

    @Test
    void aRestoredDumpRefusesACascadeOnceWeMayMendIt() throws Exception {
        try (Rig rig = new Rig(BOXES, TABLES).adopt()) {
            rig.migrate(Fixtures.plan(Json.MAPPER.readTree(SPLIT)))
                    .database
                    .dumpFor("")
                    .restore();
            forbid(rig.database, "sql_drop");
            rig.reconnect().mirror();
            assertThat(rig.database.texts("SELECT "
                            + PinnedViews.cascadeStopIsLost(rig.datasetShard().names())))
                    .containsExactly("f");

            allow(rig.database);
            rig.mirror();
            assertThatThrownBy(() -> rig.database.alter("ALTER TABLE boxes DROP size CASCADE"))
                    .hasMessageContaining("wait_until_the_migration_ends");
        }
    }

    @Test
    void soIsAnIndex() throws SQLException {
        try (Rig rig = new Rig(BOXES, TABLES).adopt()) {
            Feed feed = Indexed.feed(rig);
            forbid(rig.database, "sql_drop");
            Indexed.release(feed, 2);
            rig.database.write(WRITES + "; TRUNCATE boxes");
            assertThat(rig.database.texts("TABLE switchbackix_things.outbox")).isEmpty();

            allow(rig.database);
            rig.mirror();
            assertThat(findings(rig.database)).doesNotContain("leftovers");
        }
    }

    @Test
    void soIsAMoveFromBothStores() throws SQLException {
        try (MoveRig rig = new MoveRig(BOXES, TABLES).start().fill().cutOver()) {
            Database next = rig.next.getFirst();
            forbid(rig.old, "sql_drop");
            forbid(next, "sql_drop");
            rig.rollBack().remove().old.write(WRITES + "; TRUNCATE boxes");
            Rig.served(rig.send(Operation.Kind.PUT, "6", "{}"));
            assertThat(next.tables()).isEmpty();
            assertThat(findings(next)).contains("leftovers");

            allow(rig.old);
            allow(next);
            rig.awaitUntil(() -> !findings(rig.old).contains("leftovers"));
            assertThat(rig.start().fill().cutOver().records()).hasSize(1);
        }
    }

    private static List<String> findings(Database database) {
        return new ShardDoctor("main", database.url())
                .examine(List.of(), null).stream().map(Finding::check).toList();
    }

    private static void forbid(Database database, String event) throws SQLException {
        database.alterAsSuperuser("""
                CREATE FUNCTION no_drop() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF TG_EVENT = 'sql_drop' THEN
                    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects()) THEN RAISE 'nothing is dropped here'; END IF;
                  ELSIF TG_TAG LIKE 'DROP%%' THEN
                    RAISE insufficient_privilege USING MESSAGE = 'nothing is dropped here';
                  END IF;
                END $$;
                CREATE EVENT TRIGGER no_drop ON %s EXECUTE FUNCTION no_drop()""".formatted(event));
    }

    private static void allow(Database database) throws SQLException {
        database.alterAsSuperuser("DROP EVENT TRIGGER no_drop; DROP FUNCTION no_drop");
    }
}
