package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An emptied old store is filled link by link and page by page, and its keys are checked meanwhile. */
class RefillTest {
    @Test
    void recordsThatReferToEachOtherAreStoredTogether() throws SQLException {
        try (MoveRig rig = new MoveRig("""
                CREATE TABLE people (id integer PRIMARY KEY, partner integer REFERENCES people);
                INSERT INTO people VALUES (1, 2), (2, 1), (3, 1), (4, NULL), (5, 4)""", Json.MAPPER.readTree("{\"people\": [\"id\"]}"))) {
            rig.start(Json.MAPPER.createObjectNode(), 2, new Placement("id", Placement.Rule.MODULO, List.of()))
                    .fill()
                    .cutOver();
            List<String> before = rig.old.rowsOf(List.of("people"));

            rig.restore(rig.backUpTablesAlone("people"));

            assertThat(rig.old.rowsOf(List.of("people"))).containsExactlyInAnyOrderElementsOf(before);
            assertThat(rig.verify().faults()).isEmpty();
        }
    }
}
