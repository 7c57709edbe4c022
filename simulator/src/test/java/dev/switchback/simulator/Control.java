package dev.switchback.simulator;

import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Statuses;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.simulator.stores.Items;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The controllers, as one log that loses nothing and one leader at a time. The rules are production's. */
final class Control {
    private static final Duration TICK = Duration.ofMillis(100);

    private final Run run;
    private final Runnable afterEachDecision;
    private final List<Event> sinceSnapshot = new ArrayList<>();
    private final Set<LayoutId> detached = new HashSet<>();
    private State snapshot = State.EMPTY;
    private State state = State.EMPTY;
    private Leader leader = newLeader();
    private long leaderlessUntilNanos;
    private boolean news;

    Control(Run run, Runnable afterEachDecision) {
        this.afterEachDecision = afterEachDecision;
        this.run = run;
        run.start("controller", () -> {
            while (true) {
                run.scheduler.await(() -> news && hasLeader(), TICK);
                if (hasLeader()) {
                    observe();
                }
            }
        });
    }

    State state() {
        return state;
    }

    /** Null until it is adopted. */
    Dataset dataset() {
        return state.datasets().get(Items.DATASET);
    }

    Statuses statuses() {
        return new Statuses(state, leader.progress(), run.now());
    }

    boolean hasLeader() {
        return run.isPast(leaderlessUntilNanos);
    }

    void awaitLeader() {
        while (!hasLeader()) {
            run.scheduler.sleep(TICK);
        }
    }

    /** The next leader has heard nothing, and takes its state from a stored snapshot and the stored log after it. */
    void loseLeaderUntil(long nanos) {
        leaderlessUntilNanos = nanos;
        leader = newLeader();
        State replayed = snapshot.apply(sinceSnapshot.stream()
                .map(event -> Json.read(Json.bytes(event), Event.class))
                .toList());
        Violation.unless(replayed.equals(state), "P5", "the stored log does not replay to the state");
        state = replayed;
        snapshot = Json.read(Json.bytes(state), State.class);
        sinceSnapshot.clear();
    }

    List<Trial> hear(AgentReport report) {
        for (ShardReport shard : report.shards()) {
            if (shard.facts() != null && shard.facts().mirror() != null) {
                for (Blocker fault : shard.facts().mirror().faults()) {
                    run.reached.add("fault " + fault.code());
                    Violation.unless(
                            !fault.code().equals("differences")
                                    || wasDetached(shard.facts().mirror().layout()),
                            "P1",
                            "verification found " + fault);
                }
            }
        }
        if (!hasLeader()) {
            return List.of();
        }
        Leader hearing = leader;
        news |= hearing.take(report);
        return hearing.reply(report, state);
    }

    /** What a leader does before it decides a command. */
    Input lookAfresh(Input input) throws InterruptedException {
        Input looked = state.migrating(Items.MIGRATION).isPresent() ? leader.afterLooks(dataset(), input) : input;
        awaitLeader();
        observe();
        return looked;
    }

    Outcome decide(Input input) {
        State before = state;
        Decision decision = Rules.decide(state, input, run.now());
        state = state.apply(decision.events());
        sinceSnapshot.addAll(decision.events());
        if (dataset() != null && dataset().isIn(MigrationOrders.Stage.DETACHED)) {
            detached.add(dataset().running().layoutId());
        }
        if (dataset() != null) {
            afterEachDecision.run();
        }
        if (!state.audit().equals(before.audit())) {
            List<History.Entry> earlier = before.audit().history(null).entries();
            for (History.Entry entry : state.audit().history(null).entries()) {
                if (!earlier.contains(entry)) {
                    run.reached.add("log " + entry.action());
                    run.timeline.note(
                            "LOG", entry.action(), entry.subject(), "at", entry.epoch() + ":", entry.detail());
                }
            }
        }
        Violation.unless(
                dataset() == null || !dataset().logIsBehind(),
                "P5",
                "a store holds an epoch that the log never gave it");
        return decision.outcome();
    }

    /** A round that a detach overtakes does find differences, in a layout that is never read again. */
    private boolean wasDetached(LayoutId layout) {
        return detached.contains(layout);
    }

    private void observe() {
        news = false;
        leader.observations(state).forEach(this::decide);
    }

    private static Leader newLeader() {
        return Run.PRODUCT.create(Leader.class, "dev.switchback.controller.SimulatedLeader");
    }
}
