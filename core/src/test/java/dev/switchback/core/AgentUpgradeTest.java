package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.ShardOrders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers have been upgraded, and the agents have yet to be. */
class AgentUpgradeTest {
    /** As the agents of 0.7 send it. They cannot work on a shard that has the present formats. */
    private static final int LAST_RELEASE = 7;

    private static final Duration LIMIT = Duration.ofSeconds(15);

    private final MoveScenario move = MoveScenario.adopted()
            .run(MoveScenario.start(MoveScenario.MOVE, MoveScenario.LEAVE, LIMIT))
            .settle();

    private void enrol(String name, int release) {
        move.rules.input(new Input.EnrolAgent(name, "http://" + name, List.of(), release));
    }

    @Test
    void theFirstUpgradedAgentGetsEveryShard() {
        List.of("a", "b", "c").forEach(name -> enrol(name, LAST_RELEASE));
        enrol("b", AgentCall.RELEASE);

        assertThat(move.rules.orders().shards()).extracting(ShardOrders::agent).containsOnly("b");
    }

    @Test
    void aNewStoreIsSuspendedButNotDetachedOnTheLastReleasesWord() {
        enrol("a", LAST_RELEASE);

        assertThat(move.kill(move.leave.getFirst()).hear(LIMIT).tick().rules.actions())
                .contains("suspend")
                .doesNotContain("detach");

        move.restart(move.leave.getFirst()).settle();
        enrol("a", AgentCall.RELEASE);
        assertThat(move.kill(move.leave.getFirst()).hear(LIMIT).tick().rules.actions())
                .contains("detach");
    }
}
