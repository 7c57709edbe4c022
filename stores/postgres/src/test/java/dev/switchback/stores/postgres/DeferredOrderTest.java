package dev.switchback.stores.postgres;

import static dev.switchback.protocol.data.Operation.Kind.DELETE;
import static dev.switchback.protocol.data.Operation.Kind.PATCH;
import static dev.switchback.protocol.data.Operation.Kind.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.RecordResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A routed write fires deferred triggers ahead of its commit, and must do so in the order that the commit would. */
class DeferredOrderTest {
    private static final JsonNode ITEMS = Json.MAPPER.readTree("{\"items\": [\"id\"]}");

    /** A step that has begun is followed, and one that is followed is echoed. */
    private static final String SCHEMA = """
            CREATE TABLE items (id int PRIMARY KEY, code text);
            INSERT INTO items VALUES (1, 'a'), (2, 'a');
            CREATE TABLE steps (place int GENERATED ALWAYS AS IDENTITY, name text);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE step text;
            BEGIN FOREACH step IN ARRAY TG_ARGV LOOP INSERT INTO public.steps (name) VALUES (step); END LOOP; RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER second AFTER INSERT ON steps INITIALLY DEFERRED
              FOR EACH ROW WHEN (NEW.name = 'begun') EXECUTE FUNCTION note('followed', 'done');
            CREATE CONSTRAINT TRIGGER third AFTER INSERT ON steps INITIALLY DEFERRED
              FOR EACH ROW WHEN (NEW.name = 'followed') EXECUTE FUNCTION note('echoed');""";

    private static final List<String> OF_ONE_ROW = List.of("begun", "ended", "followed", "done", "echoed");

    @Test
    void eachWaitsForTheOneThatSetItOff() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + firstOn("items"), ITEMS).adopt()) {
            rig.patch("1", "{\"code\": \"b\"}");
            assertThat(takeSteps(rig.database)).isEqualTo(OF_ONE_ROW);

            rig.put("3", "{\"code\": \"b\"}");
            assertThat(takeSteps(rig.database)).isEqualTo(OF_ONE_ROW);
        }
    }

    @Test
    void aBatchFiresThemAsPlainSqlDoes() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + firstOn("items"), ITEMS).adopt()) {
            rig.database.write("UPDATE items SET code = 'b'");
            List<String> ofPlainSql = takeSteps(rig.database);

            Rig.served(rig.batch(
                    rig.operation(PATCH, List.of("1"), "{\"code\": \"c\"}"),
                    rig.operation(PUT, List.of("2"), "{\"code\": \"c\"}")));

            assertThat(takeSteps(rig.database)).hasSize(10).isEqualTo(ofPlainSql);
        }
    }

    @Test
    void soDoesADeleteThatCascadesToThem() throws SQLException {
        String tags = "CREATE TABLE tags (item int REFERENCES items ON DELETE CASCADE); INSERT INTO tags VALUES (1);";
        try (Rig rig = new Rig(SCHEMA + tags + firstOn("tags"), ITEMS).adopt()) {
            Rig.served(rig.group(rig.operation(DELETE, List.of("1"), null)).getFirst());

            assertThat(takeSteps(rig.database)).isEqualTo(OF_ONE_ROW);
        }
    }

    @Test
    void andAWriteThatIsMirroredToThem() throws SQLException {
        JsonNode to = Json.MAPPER.readTree("""
                {"create": "CREATE TABLE goods (id int PRIMARY KEY, code text)",
                 "tables": {"goods": {"record_key": ["id"], "rows": "SELECT id, code FROM record"}},
                 "record": "SELECT id, code FROM goods"}""");
        try (Rig rig = new Rig(SCHEMA, ITEMS).adopt().migrate(Fixtures.plan(to))) {
            rig.database.alter(firstOn("goods"));
            rig.amend();

            rig.patch("1", "{\"code\": \"b\"}");

            assertThat(takeSteps(rig.database)).isEqualTo(OF_ONE_ROW);
        }
    }

    @Test
    void oneThatFailsAtACommitFailsTheWrite() throws SQLException {
        String rule = """
                ; CREATE FUNCTION too_soon() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  INSERT INTO public.steps (name) SELECT 'checked' WHERE 1 / (SELECT count(*) FROM public.steps) >= 0; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER early AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION too_soon()""";
        try (Rig rig = new Rig(SCHEMA + firstOn("items") + rule, ITEMS).adopt()) {
            assertThatThrownBy(() -> rig.database.write("UPDATE items SET code = 'b' WHERE id = 1"))
                    .hasMessageContaining("division by zero");

            assertThatThrownBy(() -> rig.patch("1", "{\"code\": \"b\"}")).hasMessageContaining("division by zero");
        }
    }

    @Test
    void theReplyShowsAFirstOneThatWasMadeWhileTheWriteWaited() throws Exception {
        String schema = """
                CREATE TABLE items (id int PRIMARY KEY, code text);
                INSERT INTO items VALUES (1, 'a');
                CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN UPDATE public.items SET code = 'marked' WHERE id = NEW.id AND code <> 'marked'; RETURN NULL; END $$;
                CREATE TRIGGER idle BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""";
        try (Rig rig = new Rig(schema, ITEMS).adopt();
                Connection deploy = rig.database.connectOwner()) {
            rig.patch("1", "{\"code\": \"b\"}");
            Database.execute(
                    deploy,
                    "BEGIN; CREATE CONSTRAINT TRIGGER mark AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION mark()");
            FutureTask<RecordResult> write = new FutureTask<>(() -> rig.patch("1", "{\"code\": \"c\"}"));
            Thread.ofVirtual().start(write);
            Replica.await(
                    rig.database,
                    "SELECT count(*) FROM pg_locks WHERE relation = 'items'::regclass AND NOT granted"
                            + " AND database = (SELECT oid FROM pg_database WHERE datname = current_database())",
                    "1");
            Database.execute(deploy, "COMMIT");

            assertThat(write.get().record()).contains("marked");
        }
    }

    @Test
    void theyWaitBeforeAMovesCutoverToo() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA + firstOn("items"), ITEMS).start().fill()) {
            Rig.served(rig.send(PATCH, "1", "{\"code\": \"b\"}"));

            assertThat(takeSteps(rig.old)).isEqualTo(OF_ONE_ROW);
        }
    }

    @Test
    void andAfterItIfTheyMove() throws SQLException {
        String schema = """
                CREATE TABLE items (id int PRIMARY KEY, code text, steps text);
                INSERT INTO items VALUES (1, 'a', '');
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE step text;
                BEGIN FOREACH step IN ARRAY TG_ARGV LOOP UPDATE public.items SET steps = steps || step WHERE id = NEW.id; END LOOP; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER first AFTER UPDATE OF code ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note('1', '2');
                CREATE CONSTRAINT TRIGGER second AFTER UPDATE OF steps ON items INITIALLY DEFERRED
                  FOR EACH ROW WHEN (NEW.steps = '1') EXECUTE FUNCTION note('3')""";
        try (MoveRig rig = new MoveRig(schema, ITEMS).start().fill().cutOver()) {
            Rig.served(rig.send(PATCH, "1", "{\"code\": \"b\"}"));

            assertThat(rig.next.getFirst().texts("SELECT steps FROM items")).containsExactly("123");
            assertThat(rig.old.texts("SELECT steps FROM items")).containsExactly("123");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoThoseThatStayInTheOldStore() throws SQLException {
        try (MoveRig rig =
                new MoveRig(SCHEMA + firstOn("items"), ITEMS).start().fill().cutOver()) {
            rig.send(PATCH, "1", "{\"code\": \"b\"}");

            List<String> steps = takeSteps(rig.old);
            Rig.require(steps.size() == OF_ONE_ROW.size(), steps);
            assertThat(steps).isEqualTo(OF_ONE_ROW);
        }
    }

    private static String firstOn(String table) {
        return "CREATE CONSTRAINT TRIGGER first AFTER INSERT OR UPDATE OR DELETE ON " + table
                + " INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note('begun', 'ended')";
    }

    private static List<String> takeSteps(Database database) throws SQLException {
        return database.texts("WITH taken AS (DELETE FROM steps RETURNING *) SELECT name FROM taken ORDER BY place");
    }
}
