package dev.switchback.controller.decide;

import dev.switchback.core.cluster.Takeovers;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Asks agents to try the shards that another cannot reach, and keeps their answers. */
public final class TrialDesk implements Takeovers.Trials {
    private final Inbox inbox;
    private final Map<String, Map<Trial, Long>> reachedSinceNanos = new HashMap<>();
    private Map<String, List<Trial>> wanted = Map.of();
    private long wantedNanos;

    TrialDesk(Inbox inbox) {
        this.inbox = inbox;
        this.wantedNanos = inbox.nanos();
    }

    public synchronized List<Trial> take(AgentReport report, State state) {
        long now = inbox.nanos();
        Map<Trial, Long> before = reachedSinceNanos.getOrDefault(report.agent(), Map.of());
        Map<Trial, Long> reached = new HashMap<>();
        report.reached().forEach(trial -> reached.put(trial, before.getOrDefault(trial, now)));
        reachedSinceNanos.put(report.agent(), reached);
        // Once for all agents, or the work would grow as agents times shards.
        if (now - wantedNanos > AgentReport.INTERVAL.toNanos()) {
            wanted = Takeovers.wanted(state, inbox);
            wantedNanos = now;
        }
        return wanted.getOrDefault(report.agent(), List.of());
    }

    synchronized boolean anyReached() {
        return reachedSinceNanos.values().stream().anyMatch(trials -> !trials.isEmpty());
    }

    @Override
    public synchronized Optional<Duration> reached(String agent, Trial trial) {
        return Optional.ofNullable(
                        reachedSinceNanos.getOrDefault(agent, Map.of()).get(trial))
                .filter(_ -> inbox.heardWithin(agent, Inbox.RECENT))
                .map(since -> Duration.ofNanos(inbox.nanos() - since));
    }
}
