package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class EarlierMoveTest {
    @Test
    void itsLinksSaySoAndItIsNotAttachedAgain() throws SQLException {
        try (MoveRig rig =
                new MoveRig("CREATE TABLE pay (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"pay\": [\"id\"]}"))) {
            rig.designingWithout("demands").start().awaitFault(Blocker.EARLIER_RELEASE);

            assertThat(rig.faults()).hasSize(1);
            assertThatThrownBy(() -> rig.detach().inspectReattach()).hasMessageContaining("cannot be attached again");
        }
    }
}
