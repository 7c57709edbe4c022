package dev.switchback.controller;

import dev.switchback.controller.decide.Inbox;
import dev.switchback.controller.decide.Liveness;
import dev.switchback.core.cluster.Takeovers;
import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.MoveSuspensions;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.simulator.Leader;
import java.util.ArrayList;
import java.util.List;

/** What the production controller keeps outside its log, and puts before the rules at each tick. */
public final class SimulatedLeader implements Leader {
    private final Inbox inbox = new Inbox(System::nanoTime);
    private final Liveness liveness = new Liveness(inbox);

    @Override
    public boolean take(AgentReport report) {
        return inbox.take(report);
    }

    @Override
    public List<Trial> reply(AgentReport report, State state) {
        return inbox.trials().take(report, state);
    }

    @Override
    public Input afterLooks(Dataset dataset, Input input) throws InterruptedException {
        return inbox.afterLooks(dataset, input);
    }

    @Override
    public List<Input> observations(State state) {
        List<Input> inputs = new ArrayList<>();
        inputs.add(new Input.Observe(inbox.looks(), liveness.of(state.agents().keySet())));
        inputs.add(new Input.ObserveIndexes(inbox.indexes().looks()));
        inputs.addAll(Detaches.due(state, inbox));
        inputs.addAll(MoveSuspensions.due(state, inbox));
        Takeovers.due(state, inbox, inbox.trials()).ifPresent(inputs::add);
        return inputs;
    }

    @Override
    public Progress progress() {
        return inbox;
    }
}
