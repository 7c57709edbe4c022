package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.postgres.move.PostgresSide;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers name a new run of the old server in a suspension. */
class SuspendedRestartTest {

    @Test
    void withSequencesNoLinkOpensWhileAnotherIsInDoubtAndNoTwoWaitForEachOther() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE jobs (id serial PRIMARY KEY)", Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"))) {
            Declaring.thatSequencesMayJump(rig.old);
            rig.start(Json.MAPPER.createObjectNode(), 2, null).stopAgent();
            PostgresSide old = (PostgresSide) rig.side(true);
            Fences first = old.fences();
            Fences second = rig.side(1, true).fences();
            Epoch epoch = first.read().orElseThrow().highestEpoch().next();
            rig.forgetTheOldRun();

            assertThatThrownBy(() -> first.suspend(epoch, "again", List.of(0), Rig.PATIENT))
                    .hasMessageContaining("sequences");
            assertThatThrownBy(() -> rig.old.write("INSERT INTO jobs VALUES (2)"))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");

            assertThat(second.suspend(epoch, "again", List.of(1), Rig.PATIENT).suspended())
                    .isTrue();
            assertThat(first.suspend(epoch, "again", List.of(0), Rig.PATIENT).suspended())
                    .isTrue();
            rig.old.write("INSERT INTO jobs VALUES (1), (2)");
        }
    }
}
