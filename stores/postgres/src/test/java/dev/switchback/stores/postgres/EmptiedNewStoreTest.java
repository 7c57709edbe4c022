package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.model.MoveSchema;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class EmptiedNewStoreTest {
    private static final String IN_BOTH = """
            CREATE SCHEMA rules;
            CREATE TYPE rules.mood AS ENUM ('low', 'high');
            CREATE FUNCTION rules.is_fine(rules.mood) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN true;
            REVOKE ALL ON FUNCTION rules.is_fine FROM PUBLIC;
            """;

    @Test
    void theDesignAlsoMakesWhatTheStoreHadWhenItWasPlanned() throws SQLException {
        ObjectNode spec = Json.MAPPER
                .createObjectNode()
                .put("schema", IN_BOTH)
                .put("setup", "CREATE TABLE things (id int PRIMARY KEY, mood rules.mood CHECK (rules.is_fine(mood)));")
                .put("in_new", IN_BOTH);
        spec.putObject("dataset").putArray("things").add("id");
        spec.putObject("to").putArray("keep").add("things");
        try (PlanningRig rig = new PlanningRig(spec)) {
            MoveSchema design = MoveSchema.of(rig.plan().design().structures());
            Database emptied = rig.next.getFirst();
            emptied.alter("DROP SCHEMA rules CASCADE");

            emptied.alter(design.create());

            assertThat(emptied.texts("INSERT INTO things VALUES (1, 'low') RETURNING mood"))
                    .containsExactly("low");
            assertThat(emptied.texts("SELECT has_function_privilege('public', 'rules.is_fine(rules.mood)', 'execute')"))
                    .containsExactly("f");
        }
    }
}
