package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three shards move, and each has an agent beside it. */
class OwnersTest {
    @Test
    void oneAgentHasAllTheLinksOfAServerThatManyShardsMoveTo() {
        MoveScenario move = movingTo(1, AgentCall.RELEASE);
        assertThat(agents(move)).containsExactly("a", "a", "a");

        move.rules.input(new Input.EnrolAgent("d", "http://d", List.of("leave-0")));
        assertThat(agents(move)).containsExactly("d", "d", "d");
    }

    @Test
    void oneOtherTakesThemAllWhenItFallsSilent() {
        MoveScenario move = movingTo(1, AgentCall.RELEASE);

        move.rules.input(new Input.Observe(List.of(), Map.of("a", false)));

        assertThat(agents(move)).containsExactly("b", "b", "b");
    }

    @Test
    void itGivesUpOnlyTheLinkThatItIsCutOffFrom() {
        MoveScenario move = movingTo(1, AgentCall.RELEASE);

        move.rules.input(new Input.CutOff(Map.of("a", List.of("main-1→leave-0"))));

        assertThat(agents(move)).containsExactly("a", "b", "a");
    }

    @Test
    void theEndWithMoreLinksDecides() {
        assertThat(agents(movingTo(2, AgentCall.RELEASE))).containsExactly("a", "b", "a", "b", "a", "b");
        assertThat(agents(movingTo(6, AgentCall.RELEASE))).containsExactly("a", "a", "b", "b", "c", "c");
    }

    @Test
    void theLastReleasesAgentsAreRankedAsItsControllersRankThem() {
        assertThat(agents(movingTo(1, AgentCall.RELEASE - 1))).containsExactly("a", "b", "c");
    }

    private static MoveScenario movingTo(int shards, int release) {
        MoveScenario move = MoveScenario.verified(new StoreSpec(
                "leave",
                IntStream.range(0, shards)
                        .mapToObj(shard -> "postgresql://new" + shard + "/db")
                        .toList()));
        List<String> names = List.of("a", "b", "c");
        names.forEach(name -> move.rules.input(
                new Input.EnrolAgent(name, "http://" + name, List.of("main-" + names.indexOf(name)), release)));
        return move;
    }

    private static List<String> agents(MoveScenario move) {
        return move.rules.orders().shards().stream().map(ShardOrders::agent).toList();
    }
}
