package dev.switchback.core;

import static dev.switchback.core.Scenario.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.cluster.Takeovers;
import dev.switchback.core.decision.Input;
import dev.switchback.core.query.Progress;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.Arrays;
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
                .isEqualTo(Map.of("a", List.of(SHARD), "b", List.of(SHARD), "c", List.of(SHARD)));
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

    @Test
    void nobodyElseTriesALinkThatOnlyAwaitsItsInstall() {
        Blocker away = Blocker.of(Blocker.MIRROR_UNAVAILABLE, "no answer", "");
        for (Blocker waiting : Arrays.asList(null, away)) {
            ShardProgress figures = new ShardProgress(0, 0, 0, 0, 0, null, waiting);
            scenario.heard.put(
                    0, new Progress.Heard(scenario.orders().shapedAt(), figures, true, Progress.Reach.OLD_ONLY, LONG));

            assertThat(Takeovers.wanted(scenario.state, scenario.progress())).hasSize(waiting == null ? 0 : 3);
        }
    }

    /** A link gives no look until it is installed, however well its agent reaches it. */
    @Test
    void anAgentThatReachesItsShardKeepsItThoughItHasNoLook() {
        assertThat(agentOnceReachedBy(Map.of("a", Duration.ZERO, "b", LONG))).isEqualTo("a");
    }

    @Test
    void anAgentThatAloneCannotReachAnIndexGivesUpTheDatasetsShardsUntilItCan() {
        IndexScenario world = IndexScenario.serving();
        Scenario rules = world.rules;
        List.of("a", "b").forEach(name -> rules.input(new Input.EnrolAgent(name, "http://" + name, List.of())));
        Trial store = new Trial(DATASET, 0, IndexScenario.INDEX);
        assertThat(Takeovers.wanted(rules.state, rules.progress())).isEmpty();

        world.clusterDown = true;
        world.outageLasts = true;
        world.settle();
        assertThat(Takeovers.wanted(rules.state, rules.progress()))
                .isEqualTo(Map.of("a", List.of(store), "b", List.of(store)));
        assertThat(agentsOnceReachedBy(rules, store, Map.of())).contains("a", "b");
        assertThat(agentsOnceReachedBy(rules, store, Map.of("a", LONG, "b", LONG)))
                .contains("a", "b");
        assertThat(agentsOnceReachedBy(rules, store, Map.of("b", LONG))).containsOnly("b");

        world.clusterDown = false;
        world.settle();
        assertThat(agentsOnceReachedBy(rules, store, Map.of())).containsOnly("b");
        assertThat(agentsOnceReachedBy(rules, store, Map.of("a", Duration.ZERO)))
                .contains("a", "b");
    }

    private String agentOnceReachedBy(Map<String, Duration> reached) {
        return agentsOnceReachedBy(scenario, SHARD, reached).getFirst();
    }

    private static List<String> agentsOnceReachedBy(Scenario scenario, Trial tried, Map<String, Duration> reached) {
        Takeovers.due(
                        scenario.state,
                        scenario.progress(),
                        (agent, trial) ->
                                Optional.ofNullable(reached.get(agent)).filter(_ -> trial.equals(tried)))
                .ifPresent(scenario::input);
        return scenario.orders().shards().stream().map(ShardOrders::agent).toList();
    }
}
