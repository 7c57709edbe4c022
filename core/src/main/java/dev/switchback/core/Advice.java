package dev.switchback.core;

import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sees that {@code status} names a command only if it is safe now, and would be accepted. */
record Advice(State state, Instant now) {
    /** A gate goes by a shard's last facts, so it can be open though the step would stop half way. */
    private static final Set<String> SHARD_IS_DOWN =
            Set.of("store_unreachable", "store_refuses_writes", "old_store_refuses");

    /** The command as it is, or null. */
    @Nullable
    String vet(String name, @Nullable String next, List<Blocker> delays) {
        if (next == null) {
            return null;
        }
        String verb = next.replaceFirst("^switchback ", "").replaceFirst(" \\S+$", "");
        boolean leadsBack =
                verb.startsWith("rollback") || verb.contains("--detach") || verb.contains("--leave-old-store");
        if (!leadsBack && delays.stream().map(Blocker::code).anyMatch(SHARD_IS_DOWN::contains)) {
            return null;
        }
        Command gated = gatedCommands(name).get(verb);
        return gated == null || dryRun(gated) instanceof Outcome.Accepted ? next : null;
    }

    /** So that what is shown cannot differ from what the command does. */
    Outcome dryRun(Command command) {
        CommandRequest request = new CommandRequest("status", Draft.CONTROLLER, true, command);
        return Rules.decide(state, new Input.Operate(request, null), now).outcome();
    }

    private static Map<String, Command> gatedCommands(String name) {
        return Map.of(
                "cutover", new Command.Cutover(name, 100),
                "verify", new Command.Verify(name),
                "approve", new Command.Approve(name),
                "contract", new Command.Contract(name),
                "rollback --detach", new Command.Rollback(name, false, false, false, true, false),
                "rollback --all --detach", new Command.Rollback(name, true, false, false, true, false));
    }
}
