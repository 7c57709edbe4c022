package dev.switchback.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PilotTest {
    @Test
    void aMoveWithALinkThatWaitsForAStatementIsNotVerified() {
        assertThat(Pilot.isVerified(canary("old_store_restarted", "cutover_declined", "not_built")))
                .isFalse();
    }

    @Test
    void aDeclinedCutoverDoesNotCountAgainstALaterVerdict() {
        assertThat(Pilot.isVerified(canary("cutover_declined"))).isTrue();
    }

    private static MigrationStatus canary(String... codes) {
        List<Blocker> blockers =
                Stream.of(codes).map(code -> Blocker.of(code, "", "")).toList();
        return Json.read(Json.text(Map.of("phase", "canary", "blockers", blockers)), MigrationStatus.class);
    }
}
