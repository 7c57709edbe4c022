package dev.switchback.core.cluster;

import dev.switchback.core.decision.Input;
import dev.switchback.core.query.AgentRanks;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Moves a shard from an agent that cannot reach it, or one of its indexes. Only another agent's success tells that from a
 * store that is down, which would gain nothing from being passed around.
 */
public final class Takeovers {
    private static final int DEPUTIES = 3;
    /** When a server comes back, a deputy may see it first. */
    private static final Duration HEAD_START = Duration.ofSeconds(2);

    private Takeovers() {}

    /** What agents have said of their trials. */
    public interface Trials {
        /** For how long the agent has reached it without a break, if it does now. */
        Optional<Duration> reached(String agent, Trial trial);
    }

    /**
     * Something that a shard's agent must reach.
     *
     * @param name as {@link Agent#cutOff} has it
     * @param candidates the shard's own agent and the live ones next in rank, while the first seems not to reach it
     */
    private record Need(Trial trial, String name, List<Agent> candidates) {}

    /** What each agent should try: all that it was cut off from, and all that it is a candidate for. */
    public static Map<String, List<Trial>> wanted(State state, Progress progress) {
        Map<String, Set<Trial>> trials = new TreeMap<>();
        List<Agent> marked = marked(state);
        for (Need need : needs(state, progress)) {
            Stream.concat(
                            marked.stream().filter(agent -> agent.cutOff().contains(need.name())),
                            need.candidates().stream())
                    .forEach(agent -> trials.computeIfAbsent(agent.name(), _ -> new LinkedHashSet<>())
                            .add(need.trial()));
        }
        Map<String, List<Trial>> lists = new TreeMap<>();
        trials.forEach((agent, own) -> lists.put(agent, List.copyOf(own)));
        return lists;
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
        for (Need need : needs(state, progress)) {
            List<Agent> suspects = new ArrayList<>(marked);
            suspects.removeIf(agent -> !agent.cutOff().contains(need.name()));
            need.candidates().stream()
                    .filter(candidate -> trials.reached(candidate.name(), need.trial())
                            .filter(lasted -> lasted.compareTo(HEAD_START) >= 0)
                            .isPresent())
                    .findFirst()
                    .ifPresent(able -> suspects.addAll(
                            need.candidates().subList(0, need.candidates().indexOf(able))));
            suspects.stream()
                    .filter(agent -> trials.reached(agent.name(), need.trial()).isEmpty())
                    .forEach(agent -> cutOff.computeIfAbsent(agent.name(), _ -> new TreeSet<>())
                            .add(need.name()));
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

    private static List<Need> needs(State state, Progress progress) {
        List<Need> needs = new ArrayList<>();
        for (Dataset dataset : state.datasets().values()) {
            for (ShardRecord shard : dataset.shards()) {
                needs.add(new Need(
                        new Trial(dataset.name(), shard.number()),
                        dataset.nameOf(shard),
                        isOutOfReach(progress, dataset, shard) ? candidates(state, dataset, shard) : List.of()));
            }
        }
        for (Index index : state.search().indexes().values()) {
            Dataset dataset = state.dataset(index.dataset());
            for (ShardRecord shard : dataset.shards()) {
                needs.add(new Need(
                        new Trial(dataset.name(), 0, index.name()),
                        AgentRanks.storeOf(index),
                        isFailing(progress, index, dataset.feederOf(shard))
                                ? candidates(state, dataset, shard)
                                : List.of()));
            }
        }
        return needs;
    }

    private static boolean isOutOfReach(Progress progress, Dataset dataset, ShardRecord shard) {
        return progress.of(dataset.name(), shard.number())
                .filter(heard -> heard.recent()
                        && missesAServer(heard)
                        && !dataset.shapedAt().isAfter(heard.ordersEpoch()))
                .isPresent();
    }

    /** A link that awaits its install has no facts either, though both of its servers answer. */
    private static boolean missesAServer(Progress.Heard heard) {
        return switch (heard.reach()) {
            case ALL -> false;
            case OLD_ONLY -> heard.figures().waitsFor(Blocker.MIRROR_UNAVAILABLE);
            case NONE -> true;
        };
    }

    /** The index is suspended for it, holds its writes up, or cannot be made. */
    private static boolean isFailing(Progress progress, Index index, int shard) {
        return progress.ofIndex(index.name(), shard)
                .filter(heard -> heard.recent()
                        && (heard.figures().waitsFor(Blocker.MIRROR_UNAVAILABLE)
                                || heard.figures().waitsFor("store_unreachable")
                                || index.suspensions().stream().anyMatch(each -> index.isSuspended(each.layout()))))
                .isPresent();
    }

    private static List<Agent> candidates(State state, Dataset dataset, ShardRecord shard) {
        return AgentRanks.ranked(state, dataset, shard).stream()
                .limit(1 + DEPUTIES)
                .filter(Agent::live)
                .toList();
    }
}
