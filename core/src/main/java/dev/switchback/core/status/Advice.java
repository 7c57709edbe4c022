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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sees that {@code status} names a command only if it is safe now, and would be accepted. */
record Advice(State state, Instant now) {
    /** A gate goes by a shard's last facts, so it can be open though the step would stop half way. */
    private static final Set<String> SHARD_IS_DOWN =
            Set.of("store_unreachable", "store_refuses_writes", "old_store_refuses");

    /** The command line, or null. One that the stores would have to inspect first, as {@code amend}, may yet be refused. */
    @Nullable
    String vet(@Nullable Next next, List<Blocker> delays) {
        if (next == null || (!next.leadsBack() && !outages(delays).isEmpty())) {
            return null;
        }
        Command command = next.command();
        return command == null || dryRun(command) instanceof Outcome.Accepted ? next.toString() : null;
    }

    /** Those of the delays under which a shard's last facts may no longer hold. */
    List<Blocker> outages(List<Blocker> delays) {
        return delays.stream()
                .filter(delay -> SHARD_IS_DOWN.contains(delay.code())
                        || (delay.code().equals("silent") && !state.agents().isEmpty()))
                .toList();
    }

    /** So that what is shown cannot differ from what the command does. */
    Outcome dryRun(Command command) {
        CommandRequest request = new CommandRequest("status", Draft.CONTROLLER, true, command);
        return Rules.decide(state, new Input.Operate(request, null), now).outcome();
    }
}
