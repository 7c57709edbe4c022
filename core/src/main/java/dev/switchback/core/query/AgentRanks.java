package dev.switchback.core.query;

import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.StoreSpec;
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
     * not, so that one agent's silence moves only its own shards. A link ranks them as its {@link #home} does.
     */
    public static List<Agent> ranked(State state, Dataset dataset, ShardRecord shard) {
        List<Agent> agents = new ArrayList<>(state.agents().values());
        Home home = home(agents, dataset, shard);
        String name = dataset.nameOf(shard);
        Collections.rotate(agents, -home.shard());
        Map<Integer, List<Agent>> byRank = agents.stream()
                .collect(Collectors.groupingBy(
                        agent -> (agent.live() ? 0 : 16)
                                + (agent.cutOff().contains(name) ? 8 : 0)
                                + (lacksAnIndex(state, dataset, agent) ? 4 : 0)
                                + (isUpgraded(agent) ? 0 : 2)
                                + (agent.near().contains(home.name()) ? 0 : 1),
                        TreeMap::new,
                        Collectors.toList()));
        return byRank.values().stream().flatMap(List::stream).toList();
    }

    private record Home(int shard, String name) {}

    /**
     * The end of a link that has more links, so that one agent has all of that server's. The controllers are upgraded before any
     * agent, and until then must rank as those of the last release do: an agent takes a revision's orders from whichever is first.
     */
    private static Home home(List<Agent> agents, Dataset dataset, ShardRecord shard) {
        Link link = dataset.slicing().link(shard.number());
        StoreSpec target = dataset.moving() ? dataset.running().move().store() : dataset.store();
        return target.shards().size() < dataset.store().shards().size()
                        && agents.stream().anyMatch(AgentRanks::isUpgraded)
                ? new Home(link.to(), target.shardName(link.to()))
                : new Home(link.from(), dataset.store().shardName(link.from()));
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
