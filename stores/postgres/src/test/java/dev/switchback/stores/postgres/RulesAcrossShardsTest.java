package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** What no one shard can check by its own rows. */
class RulesAcrossShardsTest {

    private static final JsonNode PEOPLE = Json.MAPPER.readTree("{\"people\": [\"id\"]}");
    private static final Placement BY_ID = new Placement("id", Placement.Rule.MODULO, List.of());

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aForeignKeyOutlastsContract() throws SQLException {
        assertStillRefused("int REFERENCES people", "UPDATE people SET other = 99");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soDoesAUniqueRule() throws SQLException {
        assertStillRefused("int UNIQUE", "UPDATE people SET other = 3 - other");
    }

    private static void assertStillRefused(String column, String write) throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE people (id int PRIMARY KEY, other %s); INSERT INTO people VALUES (1, 1), (2, 2)"
                        .formatted(column),
                PEOPLE)) {
            rig.start(Json.MAPPER.createObjectNode(), 2, BY_ID).fill().cutOver().contract();

            assertThatThrownBy(() -> rig.next.getFirst().write(write)).isInstanceOf(SQLException.class);
        }
    }
}
