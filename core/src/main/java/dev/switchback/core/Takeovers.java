package dev.switchback.core;

import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Shard;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Moves a shard from an agent that cannot reach it. Only another agent's success tells that from a shard that is down,
 * which would gain nothing from being passed around.
 */
public final class Takeovers {
    private static final int DEPUTIES = 3;
    /** When a server comes back, a deputy may see it first. */
    private static final Duration HEAD_START = Duration.ofSeconds(2);

    private Takeovers() {}

    /** What agents have said of their trials. */
    public interface Trials {
        /** For how long the agent has reached the shard without a break, if it does now. */
        Optional<Duration> reached(String agent, Trial trial);
    }

    /** The shards that each agent should try: those it was cut off from, and those that their own agent cannot reach. */
    public static Map<String, List<Trial>> wanted(State state, Progress progress) {
        Map<String, List<Trial>> trials = new TreeMap<>();
        List<Agent> marked = marked(state);
        for (Dataset dataset : state.datasets().values()) {
            for (Shard shard : dataset.shards()) {
                Stream.concat(
                                marked.stream().filter(agent -> agent.cutOff().contains(dataset.nameOf(shard))),
                                deputies(state, progress, dataset, shard).stream())
                        .forEach(agent -> trials.computeIfAbsent(agent.name(), _ -> new ArrayList<>())
                                .add(new Trial(dataset.name(), shard.number())));
            }
        }
        return trials;
    }

    private static List<Agent> marked(State state) {
        return state.agents().values().stream()
                .filter(agent -> !agent.cutOff().isEmpty())
                .toList();
    }

    /** What has changed about who is cut off, if anything has. */
    public static Optional<Input> due(State state, Progress progress, Trials trials) {
        Map<String, Set<String>> cutOff = new TreeMap<>();
        List<Agent> marked = marked(state);
        marked.forEach(agent -> cutOff.put(agent.name(), new TreeSet<>()));
        for (Dataset dataset : state.datasets().values()) {
            for (Shard shard : dataset.shards()) {
                Trial trial = new Trial(dataset.name(), shard.number());
                List<Agent> blind = new ArrayList<>(marked);
                blind.removeIf(agent -> !agent.cutOff().contains(dataset.nameOf(shard))
                        || trials.reached(agent.name(), trial).isPresent());
                deputies(state, progress, dataset, shard).stream()
                        .filter(deputy -> trials.reached(deputy.name(), trial)
                                .filter(lasted -> lasted.compareTo(HEAD_START) >= 0)
                                .isPresent())
                        .findFirst()
                        .ifPresent(able -> Agents.ranked(state, dataset, shard).stream()
                                .takeWhile(agent -> !agent.equals(able))
                                .filter(agent ->
                                        trials.reached(agent.name(), trial).isEmpty())
                                .forEach(blind::add));
                blind.forEach(agent -> cutOff.computeIfAbsent(agent.name(), _ -> new TreeSet<>())
                        .add(dataset.nameOf(shard)));
            }
        }
        Map<String, List<String>> changed = new TreeMap<>();
        for (Agent agent : state.agents().values()) {
            List<String> shards = List.copyOf(cutOff.getOrDefault(agent.name(), Set.of()));
            if (!shards.equals(agent.cutOff())) {
                changed.put(agent.name(), shards);
            }
        }
        return changed.isEmpty() ? Optional.empty() : Optional.of(new Input.CutOff(changed));
    }

    /** The live agents next in rank, while the shard's own reports that it is out of reach. */
    private static List<Agent> deputies(State state, Progress progress, Dataset dataset, Shard shard) {
        boolean outOfReach = progress.of(dataset.name(), shard.number())
                .filter(heard -> heard.recent()
                        && heard.reach() != Progress.Reach.ALL
                        && !dataset.shapedAt().isAfter(heard.ordersEpoch()))
                .isPresent();
        return outOfReach
                ? Agents.ranked(state, dataset, shard).stream()
                        .skip(1)
                        .limit(DEPUTIES)
                        .filter(Agent::live)
                        .toList()
                : List.of();
    }
}
