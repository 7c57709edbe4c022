package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An extension reports a value that it cannot handle as an internal error, as PostGIS does an arc. That is one record's failure. */
class OddValuesTest {
    private static final String PLOTS = """
            CREATE TYPE shape AS RANGE (subtype = integer);
            CREATE FUNCTION as_json(shape) RETURNS json LANGUAGE plpgsql IMMUTABLE STRICT AS $$
              BEGIN IF isempty($1) THEN RAISE internal_error; END IF; RETURN to_json($1::text); END $$;
            CREATE CAST (shape AS json) WITH FUNCTION as_json;
            CREATE TABLE plots (id integer PRIMARY KEY, name text, edge shape, words tsvector);
            INSERT INTO plots VALUES (1, '1', '[1,2]'), (2, '2', 'empty'), (3, '3', '[1,2]');""";
    private static final JsonNode OF_PLOTS = Json.MAPPER.readTree("{\"plots\": [\"id\"]}");

    /** The server's own code raises an internal error for a kind of object that it does not know. */
    private static final String FAILS_FOR_X =
            "CASE WHEN name = 'x' THEN acldefault(name::\"char\", id::oid)::text ELSE name END";

    @Test
    void theRecordApiBlamesThatRecordAlone() throws SQLException {
        try (MoveRig rig = new MoveRig(PLOTS, OF_PLOTS)) {
            assertThat(rig.page(0, null))
                    .extracting(entry -> entry.key().getFirst() + " " + entry.outcome())
                    .containsExactly("1 FOUND", "2 UNREADABLE", "3 FOUND");
            assertRefused(rig.send(Kind.GET, "2", null));
            assertRefused(rig.send(Kind.PATCH, "2", "{\"name\": \"other\"}"));
            assertRefused(rig.batch(List.of(
                    rig.operation(Kind.PATCH, List.of("1"), "{\"name\": \"other\"}"),
                    rig.operation(Kind.PATCH, List.of("2"), "{\"name\": \"other\"}"))));
            assertRefused(rig.send(Kind.PATCH, "1", "{\"words\": \"a:\"}"));
            assertThat(rig.old.texts("SELECT name FROM plots")).containsExactlyInAnyOrder("1", "2", "3");

            Rig.served(rig.send(Kind.PUT, "2", "{\"edge\": \"[1,2]\"}"));
            Rig.served(rig.send(Kind.GET, "2", null));
        }
    }

    @Test
    void inASplitSuchARecordIsCopiedAndMayBeAMisfit() throws SQLException {
        try (Rig rig = new Rig(PLOTS, OF_PLOTS).adopt()) {
            rig.expand(Fixtures.plan(toFields())).copy().verify();
            assertThat(rig.mirror().faults()).isEmpty();

            rig.database.write("UPDATE plots SET name = 'x' WHERE id = 1; UPDATE plots SET name = 'long' WHERE id = 2");

            assertThat(rig.verify().faultyKeys("misfits")).containsExactly("1", "2");
        }
    }

    @Test
    void soItIsInAMove() throws SQLException {
        try (MoveRig rig = new MoveRig(PLOTS, OF_PLOTS)) {
            assertThat(rig.start(toFields(), 1, null).fill().faults()).isEmpty();

            rig.old.write("UPDATE plots SET name = 'x' WHERE id = 1; UPDATE plots SET name = 'long' WHERE id = 2");

            assertThat(rig.verify().faultyKeys("misfits")).containsExactly("1", "2");
        }
    }

    private static JsonNode toFields() {
        var to = Json.MAPPER
                .createObjectNode()
                .put(
                        "create",
                        "CREATE TABLE fields (id integer PRIMARY KEY, name varchar(1), edge shape, words tsvector)")
                .put("record", "SELECT id, name::text, edge, words FROM fields");
        to.putObject("tables")
                .putObject("fields")
                .put("rows", "SELECT id, " + FAILS_FOR_X + " AS name, edge, words FROM record")
                .putArray("record_key")
                .add("id");
        return to;
    }

    private static void assertRefused(DataReply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        DataReply.Failed.class,
                        failed -> assertThat(failed.problem().status()).isEqualTo(422));
    }
}
