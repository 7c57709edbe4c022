package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** No move is cut over with a trigger that could tell our action of a foreign key from the server's. */
class TriggerDepthTest {
    private static final String SCHEMA = """
            CREATE TABLE nodes (id integer PRIMARY KEY, parent integer REFERENCES nodes ON DELETE CASCADE);
            CREATE FUNCTION gone() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER gone AFTER DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION gone()""";
    private static final String BY_DEPTH =
            "CREATE OR REPLACE FUNCTION gone() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT pg_trigger_depth() = 1; RETURN NULL; END'";

    @Test
    void notOneThatAnEarlierReleaseBegan() throws SQLException {
        try (MoveRig rig = nodes().designingAsAnEarlierRelease().start().fill()) {
            assertThat(rig.faults()).isEmpty();

            rig.next.getFirst().alter(BY_DEPTH);

            assertThat(rig.awaitFault("unsupported_table").faults().toString()).contains("pg_trigger_depth");
        }
    }

    @Test
    void norOneThatAnAmendmentGaveIt() throws SQLException {
        try (MoveRig rig = nodes().start().fill()) {
            rig.old.alter(BY_DEPTH);
            assertThat(rig.amend().faults().toString()).contains("pg_trigger_depth");

            rig.old.alter("ALTER TABLE nodes DROP CONSTRAINT nodes_parent_fkey");
            assertThat(rig.amend().faults()).isEmpty();
        }
    }

    @Test
    void oneThatIsCutOverAlreadyRefusesTheWritesThatItWouldMisjudge() throws SQLException {
        try (MoveRig rig = nodes().designingAsAnEarlierRelease().start().fill().cutOver()) {
            Rig.served(rig.wrapped("INSERT INTO nodes VALUES (1, NULL), (2, 1), (3, NULL)"));
            rig.old.alter(BY_DEPTH.replace("ASSERT", "PERFORM"));

            assertThat(rig.amend().faults()).isEmpty();

            assertThatThrownBy(() -> rig.wrapped("DELETE FROM nodes WHERE id = 1"))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000")
                    .hasMessageContaining("pg_trigger_depth");
            Rig.served(rig.wrapped("DELETE FROM nodes WHERE id = 3"));
            rig.contract().next.getFirst().write("DELETE FROM nodes WHERE id = 1");
            assertThat(rig.next.getFirst().texts("SELECT id FROM nodes")).isEmpty();
        }
    }

    @Test
    void aFunctionThatNoSuchTriggerCallsDoesNotCount() throws SQLException {
        try (MoveRig rig = nodes().designingAsAnEarlierRelease().start()) {
            rig.next.getFirst().alter(BY_DEPTH.replace("gone", "other"));

            assertThat(rig.fill().faults()).isEmpty();
        }
    }

    private static MoveRig nodes() throws SQLException {
        return new MoveRig(SCHEMA, Json.MAPPER.readTree("{\"nodes\": [\"id\"]}"));
    }
}
