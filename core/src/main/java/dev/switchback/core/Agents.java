package dev.switchback.core;

import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which agents there are, and which of them comes first for each shard. */
final class Agents {
    private Agents() {}

    static void enrol(Draft draft, Input.EnrolAgent enrol) {
        Checks.name("an agent", enrol.name());
        Checks.text("an agent's URL", enrol.url());
        Agent known = draft.state().agents().get(enrol.name());
        Agent agent = new Agent(
                enrol.name(),
                enrol.url(),
                enrol.near(),
                known == null || known.live(),
                known == null ? List.of() : known.cutOff(),
                enrol.release());
        if (!agent.equals(known)) {
            draft.emit(new Event.AgentSet(agent));
            draft.auditRoutine(agent.name(), "agent_enrolled", agent.name(), Epoch.NONE, agent.url());
        }
    }

    static void mark(Draft draft, Map<String, Boolean> liveness) {
        for (Agent agent : draft.state().agents().values()) {
            boolean live = liveness.getOrDefault(agent.name(), agent.live());
            if (live != agent.live()) {
                draft.emit(new Event.AgentSet(
                        new Agent(agent.name(), agent.url(), agent.near(), live, agent.cutOff(), agent.release())));
                draft.auditRoutine(
                        Draft.CONTROLLER,
                        live ? "agent_live" : "agent_silent",
                        agent.name(),
                        Epoch.NONE,
                        live ? "it reports again" : "it has stopped reporting");
            }
        }
    }

    static void markCutOff(Draft draft, Map<String, List<String>> cutOff) {
        for (Agent agent : draft.state().agents().values()) {
            List<String> shards = cutOff.getOrDefault(agent.name(), agent.cutOff());
            if (!shards.equals(agent.cutOff())) {
                draft.emit(new Event.AgentSet(
                        new Agent(agent.name(), agent.url(), agent.near(), agent.live(), shards, agent.release())));
                draft.auditRoutine(
                        Draft.CONTROLLER,
                        shards.isEmpty() ? "agent_in_reach" : "agent_cut_off",
                        agent.name(),
                        Epoch.NONE,
                        shards.isEmpty() ? "it reaches its shards again" : "from " + ShardBlockers.names(shards));
            }
        }
    }

    /** Whether all the work is with agents that take a store which a later one has upgraded for one that is down. */
    static boolean awaitUpgrade(State state) {
        List<Agent> live = state.agents().values().stream().filter(Agent::live).toList();
        return !live.isEmpty() && live.stream().noneMatch(Agents::isUpgraded);
    }

    static boolean isUpgraded(Agent agent) {
        return agent.release() >= AgentCall.RELEASE;
    }

    /**
     * Live agents first, then among those the ones that are not cut off from the shard, nor from an index, the upgraded ones, and the near ones. The rest of the order is a rotation over all agents, live or
     * not, so that one agent's silence moves only its own shards. A link ranks them as its old shard does.
     */
    static List<Agent> ranked(State state, Dataset dataset, ShardRecord shard) {
        List<Agent> agents = new ArrayList<>(state.agents().values());
        int home = dataset.slicing().link(shard.number()).from();
        String shardName = dataset.store().shardName(home);
        String name = dataset.nameOf(shard);
        Collections.rotate(agents, -home);
        Map<Integer, List<Agent>> byRank = agents.stream()
                .collect(Collectors.groupingBy(
                        agent -> (agent.live() ? 0 : 16)
                                + (agent.cutOff().contains(name) ? 8 : 0)
                                + (Takeovers.lacksAnIndex(state, dataset, agent) ? 4 : 0)
                                + (isUpgraded(agent) ? 0 : 2)
                                + (agent.near().contains(shardName) ? 0 : 1),
                        TreeMap::new,
                        Collectors.toList()));
        return byRank.values().stream().flatMap(List::stream).toList();
    }
}
