package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** An application's statements, which must do in a migration what they do outside one. */
class AsWithNoMigrationTest {

    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String SCHEMA = """
            CREATE TYPE size AS ENUM ('s', 'l');
            CREATE TABLE items (id serial PRIMARY KEY, code varchar(10), size size, price numeric(6, 2));
            GRANT USAGE ON items_id_seq TO PUBLIC;
            INSERT INTO items (code, size, price) VALUES ('a', 's', 1)""";

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aVarcharCanBeLengthened() throws SQLException {
        try (Rig rig = split()) {
            assertThatCode(() -> rig.database.alter("ALTER TABLE items ALTER code TYPE varchar(20)"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aColumnWithAComputedDefaultCanBeAdded() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill()) {
            rig.old.alter("ALTER TABLE items ADD added timestamptz DEFAULT now()");

            assertThatCode(rig::inspectAmendment).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aWriteFollowsATypesRenameAtOnce() throws SQLException {
        try (Rig rig = split()) {
            rig.database.alter("ALTER TYPE size RENAME TO fit");

            assertThatCode(() -> rig.patch("1", "{\"size\": \"l\"}")).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aFinerTypeTakesAFinerValueFromCutoverOn() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.migrate(rig.draft("ALTER TABLE items ALTER price TYPE numeric(10, 4)"));

            assertThatCode(() -> rig.database.write("UPDATE items SET price = 1.2345"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aSequenceCanBeSetFarAhead() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill()) {
            assertThatCode(() -> rig.old.alter("SELECT setval('items_id_seq', 1500000000)"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aPreparedStatementOutlastsASwap() throws SQLException {
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.database.write("PREPARE prices AS SELECT price FROM items; EXECUTE prices");
            rig.migrate(rig.draft("ALTER TABLE items ALTER price TYPE numeric(10, 2)"));

            assertThatCode(() -> rig.database.write("EXECUTE prices")).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesOneThatTakesTheTablesRow() throws SQLException {
        String execute = "EXECUTE code_of('(1,a,s,1)'::items)";
        try (Rig rig = new Rig(SCHEMA, TABLES).adopt()) {
            rig.database.write("PREPARE code_of(items) AS SELECT ($1).code;" + execute);
            rig.migrate(rig.draft("ALTER TABLE items ALTER price TYPE numeric(10, 2)"));

            assertThatCode(() -> rig.database.write(execute)).doesNotThrowAnyException();
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aSnapshotFromBeforeAMovesStartCanWrite() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            rig.old.write("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            rig.start();

            assertThatCode(() -> rig.old.write("UPDATE items SET code = 'b'; COMMIT"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aDeferredTriggerWaitsForTheOneThatSetItOff() throws SQLException {
        try (Rig rig = new Rig(SCHEMA + """
                ; CREATE TABLE steps (place int GENERATED ALWAYS AS IDENTITY, name text);
                CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE step text;
                BEGIN FOREACH step IN ARRAY TG_ARGV LOOP INSERT INTO steps (name) VALUES (step); END LOOP; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER first AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note('begun', 'ended');
                CREATE CONSTRAINT TRIGGER second AFTER INSERT ON steps INITIALLY DEFERRED
                  FOR EACH ROW WHEN (NEW.name = 'begun') EXECUTE FUNCTION note('followed')""", TABLES).adopt()) {
            rig.group(rig.operation(Operation.Kind.PATCH, List.of("1"), "{\"code\": \"b\"}"));

            assertThat(rig.database.texts("SELECT name FROM steps ORDER BY place"))
                    .containsExactly("begun", "ended", "followed");
        }
    }

    @Test
    void aMovesIdsGoOnWhereTheyWere() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill().cutOver()) {
            assertThat(rig.next.getFirst().texts("SELECT nextval('items_id_seq')"))
                    .containsExactly("2");
        }
    }

    private static Rig split() throws SQLException {
        Plan plan = Fixtures.plan(Json.MAPPER.readTree("""
                {"create": "CREATE TABLE goods (id int PRIMARY KEY, code varchar(10), size size, price numeric(6, 2))",
                 "tables": {"goods": {"record_key": ["id"], "rows": "SELECT id, code, size, price FROM record"}},
                 "record": "SELECT id, code, size, price FROM goods"}"""));
        return new Rig(SCHEMA, TABLES).adopt().expand(plan).copy().verify();
    }
}
