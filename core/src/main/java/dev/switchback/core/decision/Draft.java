package dev.switchback.core.decision;

import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.History;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** A decision in the making: the events so far, and the state that they lead to. */
public final class Draft {
    /** The actor of the audit entries that no operator caused. */
    public static final String CONTROLLER = "controller";

    private static final int DETAIL_CHARS = 1000;

    private final State before;
    private final Instant now;
    private final List<Event> events = new ArrayList<>();
    private State state;

    public Draft(State state, Instant now) {
        this.before = state;
        this.state = state;
        this.now = now.isAfter(state.at()) ? now : state.at();
    }

    public State state() {
        return state;
    }

    public Instant now() {
        return now;
    }

    public void emit(Event event) {
        if (events.isEmpty() && !(event instanceof Event.Began)) {
            emit(new Event.Began(now));
        }
        events.add(event);
        state = state.apply(event);
    }

    /** Gives out the dataset's next epoch, and sets the intents of these shards under it. */
    public Epoch raise(String name, Predicate<ShardRecord> shards, BiFunction<ShardRecord, Epoch, Intent> intent) {
        Dataset dataset = state.dataset(name);
        RecoveryGate.refuseIfInDoubt(state, dataset);
        Epoch epoch = dataset.epoch().next();
        Map<Integer, Intent> intents = new TreeMap<>();
        dataset.shards().stream()
                .filter(shards)
                .forEach(shard -> intents.put(shard.number(), intent.apply(shard, epoch)));
        emit(new Event.IntentsSet(name, epoch, intents));
        return epoch;
    }

    /** Raises every slice of the dataset, and leaves each with its authority. */
    public Epoch raiseAll(String name) {
        return raise(name, _ -> true, (shard, epoch) -> shard.intent().raised(epoch));
    }

    /** Gives out the dataset's next epoch for a change to an index or a service. No shard has to report it. */
    public Epoch nextEpoch(String name) {
        Epoch epoch = raise(name, _ -> false, (shard, _) -> shard.intent());
        if (state.dataset(name).everyShardReported()) {
            emit(new Event.EpochReported(name, epoch));
        }
        return epoch;
    }

    public void audit(String actor, String action, String subject, Epoch epoch, String detail) {
        emit(new Event.Audited(entry(now, actor, action, subject, epoch, detail), false));
    }

    /** For what the controllers learn was so at an earlier time. */
    public void auditAsOf(Instant at, String action, String subject, String detail) {
        emit(new Event.Audited(entry(at, CONTROLLER, action, subject, Epoch.NONE, detail), false));
    }

    public void auditRoutine(String actor, String action, String subject, Epoch epoch, String detail) {
        emit(new Event.Audited(entry(now, actor, action, subject, epoch, detail), true));
    }

    public Decision finish(Outcome outcome) {
        if (!state.datasets().equals(before.datasets())
                || !state.agents().equals(before.agents())
                || !state.services().equals(before.services())
                || !state.policy().equals(before.policy())
                || !state.search().equals(before.search())) {
            boolean orders = !Views.orders(state).equals(Views.orders(before));
            boolean routing = !Views.routing(state).equals(Views.routing(before));
            if (orders || routing) {
                emit(new Event.Published(orders, routing));
            }
        }
        return new Decision(List.copyOf(events), outcome);
    }

    private History.Entry entry(Instant at, String actor, String action, String subject, Epoch epoch, String detail) {
        String kept = detail.length() > DETAIL_CHARS ? detail.substring(0, DETAIL_CHARS) + "…" : detail;
        return new History.Entry(state.audit().count() + 1, at, actor, action, subject, epoch, kept);
    }
}
