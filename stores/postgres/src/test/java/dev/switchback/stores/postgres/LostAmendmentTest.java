package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Remedies;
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

            rig.database.alter("ALTER TABLE jobs ADD note text");
            rig.follow();
            assertThatThrownBy(() -> rig.lookUnder(backup)).hasMessageContaining("know nothing of");
        }
    }

    @Test
    void oneThatBroughtOnlyAPartitionIsTakenBackFromTheStores() throws SQLException {
        String partition = "CREATE TABLE jobs_%1$d PARTITION OF jobs FOR VALUES FROM (%1$d0) TO (%1$d9)";
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY) PARTITION BY RANGE (id);" + partition.formatted(0),
                TABLES)) {
            rig.start().fill().old.alter(partition.formatted(1));
            rig.amend()
                    .forgetAmendment()
                    .awaitFacts(facts -> !facts.mirror().faults().isEmpty());
            assertThat(rig.faults()).extracting(Blocker::next).containsOnly(Remedies.AMENDED_UNASKED);

            rig.old.alter(partition.formatted(2));
            assertThat(rig.amend().faults()).isEmpty();
            rig.old.write("INSERT INTO jobs VALUES (11), (21)");
            assertThat(rig.detach().attachAgain().fill().next.getFirst().texts("SELECT id FROM jobs ORDER BY id"))
                    .containsExactly("11", "21");
        }
    }

    @Test
    void aLinkReportsItAndIsNotAttachedAgain() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, TABLES)) {
            rig.start().fill();
            rig.old.alter(ADD);

            assertThat(rig.amend().forgetAmendment().awaitFault("log_behind").faults())
                    .hasSize(1);
            assertThatThrownBy(rig.detach()::inspectReattach).hasMessageContaining("know nothing of");
        }
    }
}
