package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.query.AgentRanks;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Map;

/** Which agents there are, and which of them comes first for each shard. */
public final class Agents {
    private Agents() {}

    public static void enrol(Draft draft, Input.EnrolAgent enrol) {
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

    public static void mark(Draft draft, Map<String, Boolean> liveness) {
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

    public static void markCutOff(Draft draft, Map<String, List<String>> cutOff) {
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
    public static boolean awaitUpgrade(State state) {
        List<Agent> live = state.agents().values().stream().filter(Agent::live).toList();
        return !live.isEmpty() && live.stream().noneMatch(AgentRanks::isUpgraded);
    }
}
