package dev.switchback.core;

import static dev.switchback.core.Scenario.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TakeoversTest {
    private static final Trial SHARD = new Trial(DATASET, 0);
    private static final Duration LONG = Duration.ofMinutes(1);

    private final Scenario scenario = Scenario.adopted();

    @BeforeEach
    void theFirstAgentCannotReachItsShard() {
        List.of("a", "b", "c").forEach(name -> scenario.input(new Input.EnrolAgent(name, "http://" + name, List.of())));
        scenario.heard.put(
                0,
                new Progress.Heard(
                        scenario.orders().shapedAt(),
                        new ShardProgress(0, 0, 0, 0, 0, null, null),
                        true,
                        Progress.Reach.NONE,
                        LONG));
    }

    @Test
    void aShardThatNobodyReachesOrThatHasJustComeBackStaysWithItsAgent() {
        assertThat(Takeovers.wanted(scenario.state, scenario.progress()))
                .isEqualTo(Map.of("b", List.of(SHARD), "c", List.of(SHARD)));
        assertThat(agentOnceReachedBy(Map.of())).isEqualTo("a");
        assertThat(agentOnceReachedBy(Map.of("b", Duration.ofMillis(200)))).isEqualTo("a");
    }

    @Test
    void itGoesToTheFirstThatReachesItAndComesBack() {
        assertThat(agentOnceReachedBy(Map.of("c", LONG))).isEqualTo("c");

        scenario.heard.clear();
        assertThat(Takeovers.wanted(scenario.state, scenario.progress())).containsOnlyKeys("a", "b");
        assertThat(agentOnceReachedBy(Map.of())).isEqualTo("c");
        assertThat(agentOnceReachedBy(Map.of("a", Duration.ZERO))).isEqualTo("a");
    }

    private String agentOnceReachedBy(Map<String, Duration> reached) {
        Takeovers.due(
                        scenario.state,
                        scenario.progress(),
                        (agent, trial) ->
                                Optional.ofNullable(reached.get(agent)).filter(_ -> trial.equals(SHARD)))
                .ifPresent(scenario::input);
        return scenario.orders().shards().getFirst().agent();
    }
}
