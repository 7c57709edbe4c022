package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Triggers that only a move's new store has. A landing holds several transactions, so none may fire for one. */
class NewStoreTriggersTest {
    private static final String SCHEMA = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String TRIGGER = """
            CREATE TABLE seen (id int);
            CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (NEW.id); RETURN NULL; END';
            CREATE TRIGGER see AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION see();""";
    private static final String DECLARATION =
            "COMMENT ON TRIGGER see ON public.items IS 'switchback: fires from cutover on';";

    @Test
    void oneThatUsesAnotherTableIsRefusedUnlessItWaitsForCutover() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            assertThatThrownBy(() -> rig.start(creating(TRIGGER), 1, null))
                    .hasMessageContainingAll(
                            "the trigger see on public.items uses public.seen", "fires from cutover on");

            rig.start(creating(TRIGGER + DECLARATION), 1, null).fill();
            Rig.served(rig.wrapped("INSERT INTO items VALUES (2)"));
            Rig.served(rig.cutOver().send(Operation.Kind.PUT, "3", "{}"));
            rig.contract().next.getFirst().alter("INSERT INTO items VALUES (4)");

            assertThat(rig.next.getFirst().texts("SELECT id FROM seen ORDER BY 1"))
                    .containsExactly("3", "4");
        }
    }

    @Test
    void amendTakesInNoneThatWasAddedThere() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES).start().fill()) {
            rig.next.getFirst().alter(TRIGGER);
            rig.awaitFault("schema_changed");

            assertThatThrownBy(rig::amend).hasMessageContaining("see");
        }
    }

    private static JsonNode creating(String statements) {
        return Json.MAPPER.createObjectNode().put("create", statements);
    }
}
