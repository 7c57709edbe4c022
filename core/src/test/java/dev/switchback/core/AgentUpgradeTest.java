package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.ShardOrders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers have been upgraded, and the agents have yet to be. */
class AgentUpgradeTest {
    private static final Duration LIMIT = Duration.ofSeconds(15);

    private final MoveScenario move = MoveScenario.adopted()
            .run(MoveScenario.start(MoveScenario.MOVE, MoveScenario.LEAVE, LIMIT))
            .settle();

    private void enrol(String name, int release) {
        move.rules.input(new Input.EnrolAgent(name, "http://" + name, List.of(), release));
    }

    @Test
    void theFirstUpgradedAgentGetsEveryShard() {
        List.of("a", "b", "c").forEach(name -> enrol(name, 0));
        enrol("b", AgentCall.RELEASE);

        assertThat(move.rules.orders().shards()).extracting(ShardOrders::agent).containsOnly("b");
    }

    @Test
    void aNewStoreIsNeitherSuspendedNorDetachedOnAnEarlierAgentsWord() {
        enrol("a", 0);
        move.kill(move.leave.getFirst()).hear(LIMIT).tick();
        move.restart(move.leave.getFirst()).settle();
        assertThat(move.rules.actions()).contains("readmit").doesNotContain("suspend", "detach");
        assertThat(move.status().phase()).isEqualTo(Phase.VERIFIED);

        enrol("a", AgentCall.RELEASE);
        assertThat(move.kill(move.leave.getFirst()).hear(LIMIT).tick().rules.actions())
                .contains("detach");
    }

    @Test
    void anAgentOfTheThirdReleaseGoesOnSuspending() {
        enrol("a", AgentCall.THIRD_RELEASE);

        assertThat(move.kill(move.leave.getFirst()).hear(LIMIT).tick().rules.actions())
                .contains("suspend")
                .doesNotContain("detach");
    }
}
