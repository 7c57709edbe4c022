package dev.switchback.simulator;

import dev.switchback.core.decision.Input;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.Trial;
import java.util.List;

/** What one leader has heard from the agents. Its own classes have been rewritten, and so cannot be named here. */
public interface Leader {
    /** Returns whether it holds news for the log. */
    boolean take(AgentReport report);

    List<Trial> reply(AgentReport report, State state);

    Input afterLooks(Dataset dataset, Input input) throws InterruptedException;

    List<Input> observations(State state);

    Progress progress();
}
