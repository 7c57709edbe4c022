package dev.switchback.core.query;

import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.AgentCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which agent comes first for each shard. */
public final class AgentRanks {
    private AgentRanks() {}

    public static boolean isUpgraded(Agent agent) {
        return agent.release() >= AgentCall.RELEASE;
    }

    /**
     * Live agents first, then among those the ones that are not cut off from the shard, nor from an index, the upgraded ones, and the near ones. The rest of the order is a rotation over all agents, live or
     * not, so that one agent's silence moves only its own shards. A link ranks them as its old shard does.
     */
    public static List<Agent> ranked(State state, Dataset dataset, ShardRecord shard) {
        List<Agent> agents = new ArrayList<>(state.agents().values());
        int home = dataset.slicing().link(shard.number()).from();
        String shardName = dataset.store().shardName(home);
        String name = dataset.nameOf(shard);
        Collections.rotate(agents, -home);
        Map<Integer, List<Agent>> byRank = agents.stream()
                .collect(Collectors.groupingBy(
                        agent -> (agent.live() ? 0 : 16)
                                + (agent.cutOff().contains(name) ? 8 : 0)
                                + (lacksAnIndex(state, dataset, agent) ? 4 : 0)
                                + (isUpgraded(agent) ? 0 : 2)
                                + (agent.near().contains(shardName) ? 0 : 1),
                        TreeMap::new,
                        Collectors.toList()));
        return byRank.values().stream().flatMap(List::stream).toList();
    }

    /** Whether it cannot reach the store of one of the dataset's indexes. */
    static boolean lacksAnIndex(State state, Dataset dataset, Agent agent) {
        return !agent.cutOff().isEmpty()
                && state.search().indexesOf(dataset.name()).stream()
                        .anyMatch(index -> agent.cutOff().contains(storeOf(index)));
    }

    public static String storeOf(Index index) {
        return "the store of index " + index.name();
    }
}
