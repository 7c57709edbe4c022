package dev.switchback.core.status;

import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.migration.IndexSuspensions;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.search.IndexReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The routers, agents, shards and indexes that are unwell, whether or not a migration is waiting for them. */
public final class Troubles {
    private static final Set<String> OUTAGES =
            Set.of("store_unreachable", "store_refuses_writes", "old_store_refuses", Blocker.MIRROR_UNAVAILABLE);

    private Troubles() {}

    public static List<Blocker> of(State state, Progress progress, Predicate<String> routerIsSilent) {
        List<Blocker> troubles = new ArrayList<>();
        List<String> routers =
                state.routers().keySet().stream().filter(routerIsSilent).toList();
        if (!routers.isEmpty()) {
            troubles.add(Blocker.of(
                    "router_silent",
                    ShardBlockers.names(routers)
                            + ": stopped calling the controllers; after the next cutover it blocks contract",
                    "restart it, or run: switchback routers retire " + routers.getFirst()));
        }
        troubles.addAll(agents(state));
        state.datasets().values().forEach(dataset -> troubles.addAll(shards(state, progress, dataset)));
        return troubles.stream().distinct().toList();
    }

    /** An index is written before each acknowledgement, so one that is out of reach stops its dataset's writes until it is suspended. One that is behind stops only searches. */
    private static List<Blocker> index(Progress progress, Dataset dataset, Index index) {
        return ShardBlockers.of(
                dataset,
                _ -> true,
                shard -> progress
                        .ofIndex(index.name(), dataset.feederOf(shard))
                        .filter(Progress.Heard::recent)
                        .map(heard -> heard.figures().waiting())
                        .filter(blocker -> Set.of(Blocker.MIRROR_UNAVAILABLE, IndexReport.BEHIND)
                                .contains(blocker.code()))
                        .map(blocker -> blocker.code().equals(IndexReport.BEHIND)
                                ? blocker
                                : Blocker.of(
                                        blocker.code(),
                                        "its writes of " + dataset.name() + " wait for the index " + index.name()
                                                + " in the store " + index.store() + ": " + blocker.message(),
                                        blocker.next()))
                        .stream()
                        .toList());
    }

    private static Blocker suspension(Progress progress, Dataset dataset, ShardRecord link) {
        Blocker suspended = Links.whySuspended(dataset, link);
        return progress.of(dataset.name(), link.number())
                .filter(Progress.Heard::recent)
                .map(heard -> heard.figures().waiting())
                .filter(cause -> cause.code().equals(Blocker.MIRROR_UNAVAILABLE))
                .map(cause ->
                        Blocker.of(suspended.code(), suspended.message() + "; " + cause.message(), suspended.next()))
                .orElse(suspended);
    }

    private static List<Blocker> agents(State state) {
        List<Blocker> troubles = new ArrayList<>();
        List<String> silent = state.agents().values().stream()
                .filter(agent -> !agent.live())
                .map(Agent::name)
                .toList();
        if (!silent.isEmpty()) {
            troubles.add(Blocker.of(
                    "agent_silent",
                    ShardBlockers.names(silent) + ": stopped reporting; "
                            + (silent.size() == state.agents().size()
                                    ? "with no agent left, every step and all routed traffic wait"
                                    : "other agents have its shards"),
                    "restart it"));
        }
        state.agents().values().stream()
                .filter(agent -> agent.live() && !agent.cutOff().isEmpty())
                .forEach(agent -> troubles.add(Blocker.of(
                        "agent_cut_off",
                        agent.name() + " cannot reach " + ShardBlockers.names(agent.cutOff())
                                + "; an agent that can has taken over",
                        "check its network and its password file")));
        return troubles;
    }

    private static List<Blocker> shards(State state, Progress progress, Dataset dataset) {
        List<Blocker> troubles = new ArrayList<>(RecoveryGate.blockers(state, dataset));
        troubles.addAll(ShardBlockers.of(dataset, _ -> true, shard -> {
            ShardFacts facts = shard.seen().facts();
            Stream<Blocker> outage = progress
                    .of(dataset.name(), shard.number())
                    .filter(heard -> heard.recent() && !dataset.shapedAt().isAfter(heard.ordersEpoch()))
                    .map(heard -> heard.figures().waiting())
                    .filter(blocker -> OUTAGES.contains(blocker.code()))
                    .filter(blocker ->
                            !Links.isSuspended(shard) || !blocker.code().equals(Blocker.MIRROR_UNAVAILABLE))
                    .map(blocker -> Blocker.of(
                            blocker.code(),
                            "its routed writes and its steps wait: " + blocker.message(),
                            blocker.next()))
                    .stream();
            Stream<Blocker> restart = Stream.of(Blocker.of(
                            "readmitting",
                            "its routed traffic of " + dataset.name() + " waits for a new epoch",
                            "wait; that needs no command"))
                    .filter(_ -> facts != null && !facts.admitted() && !dataset.lostSchema(shard) && !dataset.moving());
            return Stream.concat(outage, restart).limit(1).toList();
        }));
        troubles.addAll(
                ShardBlockers.of(dataset, Links::isSuspended, link -> List.of(suspension(progress, dataset, link))));
        state.search().indexesOf(dataset.name()).forEach(index -> {
            troubles.addAll(IndexSuspensions.blockers(index));
            troubles.addAll(index(progress, dataset, index));
        });
        return troubles;
    }
}
