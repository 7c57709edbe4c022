package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The controllers are restored from before an amendment, so their layouts lack its column. */
class LostAmendmentTest {
    private static final String SCHEMA =
            "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0)";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"jobs\": [\"id\"]}");
    private static final String ADD = "ALTER TABLE jobs ADD owner text";

    private static Rig retyping() throws SQLException {
        Rig rig = new Rig(SCHEMA, TABLES).adopt();
        return rig.expand(rig.draft("ALTER TABLE jobs ALTER tries TYPE bigint"))
                .copy()
                .verify();
    }

    @Test
    void aShardReportsItAndDropsNothing() throws SQLException {
        try (Rig rig = retyping()) {
            rig.database.alter(ADD);
            rig.amend().verify().cutOver().forgetAmendment();

            assertThat(rig.mirror().faults()).extracting(Blocker::code).containsExactly("log_behind");
            assertThatThrownBy(rig::contract).hasMessageContaining("know nothing of");
        }
    }

    @Test
    void aShardThatHasSinceContractedGivesThemNoFactsToFinishBy() throws SQLException {
        try (Rig rig = retyping()) {
            DatasetOrders backup = rig.orders();
            rig.database.alter(ADD);
            rig.amend().verify().cutOver().contract();

            assertThatThrownBy(() -> rig.lookUnder(backup)).hasMessageContaining("know nothing of");
        }
    }

    @Test
    void aLinkReportsIt() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            rig.start().fill();
            rig.old.alter(ADD);

            assertThat(rig.amend().forgetAmendment().awaitFault("log_behind").faults())
                    .hasSize(1);
        }
    }
}
