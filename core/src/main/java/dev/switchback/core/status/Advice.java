package dev.switchback.core.status;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.query.Next;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sees that {@code status} names a command only if it is safe now, and would be accepted. */
record Advice(State state, Instant now) {
    /** The command line, or null. One that the stores would have to inspect first, as {@code amend}, may yet be refused. */
    @Nullable
    String vet(@Nullable Next next, List<Blocker> delays) {
        if (next == null || (!next.leadsBack() && !Outages.among(delays, state).isEmpty())) {
            return null;
        }
        Command command = next.command();
        return command == null || dryRun(command, List.of()) instanceof Outcome.Accepted ? next.toString() : null;
    }

    /** So that what is shown cannot differ from what the command does. */
    Outcome dryRun(Command command, List<Blocker> outages) {
        CommandRequest request = new CommandRequest("status", Draft.CONTROLLER, true, command);
        return Rules.decide(state, new Input.OperateUnseen(new Input.Operate(request, null), List.of(), outages), now)
                .outcome();
    }
}
