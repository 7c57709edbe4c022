package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class RefusalTest {
    private static final JsonNode FILE = Fixtures.yaml("refusals.yaml");

    static Stream<JsonNode> refusals() {
        return FILE.get("refusals").valueStream();
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void aRefusalSaysWhyAndChangesNothing(JsonNode refusal) throws SQLException {
        String schema = FILE.get("schema").asString() + refusal.path("setup").asString("");
        try (Rig rig = new Rig(schema, (refusal.has("dataset") ? refusal : FILE).get("dataset"))) {
            Runnable refused = rig::adopt;
            if (refusal.has("to")) {
                rig.adopt();
                Plan plan = Fixtures.plan(FILE.get("to").asObject().deepCopy().setAll((ObjectNode) refusal.get("to")));
                refused = () -> rig.rehearse(plan);
            }
            if (refusal.has("as_superuser")) {
                rig.database.alterAsSuperuser(refusal.get("as_superuser").asString());
            }
            List<String> before = everything(rig.database);
            assertThatThrownBy(refused::run, "%s", refusal)
                    .isInstanceOf(ProblemException.class)
                    .hasMessageContaining(refusal.get("says").asString());
            assertThat(everything(rig.database)).isEqualTo(before);
        }
    }

    @Test
    void thePlanThatTheOthersVaryIsAccepted() throws SQLException {
        try (Rig rig = new Rig(FILE.get("schema").asString(), FILE.get("dataset"))) {
            assertThat(rig.adopt().rehearse(Fixtures.plan(FILE.get("to"))).warnings())
                    .isEmpty();
            assertThatThrownBy(rig::adopt).hasMessageContaining("another cluster has this dataset");
        }
    }

    private static List<String> everything(Database database) throws SQLException {
        return Stream.concat(database.schema().stream(), database.rowsOf(database.tables()).stream())
                .toList();
    }
}
