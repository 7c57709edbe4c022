package dev.switchback.core.status;

import dev.switchback.core.gates.Subject;
import dev.switchback.core.migration.Work;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A gate goes by a shard's last facts, so it can be open though the step would stop half way, and go on when nobody is watching. What
 * tells of that is not in the log, so whoever asks the rules gives it to them.
 */
public final class Outages {
    private static final Set<String> SHARD_IS_DOWN =
            Set.of("store_unreachable", "store_refuses_writes", "old_store_refuses");

    private Outages() {}

    /** None for a command that leads back, or that the stores can follow at any time. */
    public static List<Blocker> against(Command command, State state, Progress progress) {
        Optional<String> migration = switch (command) {
            case Command.Cutover cutover -> Optional.of(cutover.migration());
            case Command.Approve approve -> Optional.of(approve.migration());
            case Command.Contract contract -> Optional.of(contract.migration());
            default -> Optional.empty();
        };
        return migration
                .flatMap(name -> state.migrating(name)
                        .map(Subject::of)
                        .or(() -> state.search().migrating(name).map(index -> Subject.of(state, index))))
                .map(subject -> among(new Work(subject, progress).delays(), state))
                .orElse(List.of());
    }

    /** Whether these will pass unaided, once an agent that is running has looked at the shards. */
    public static boolean awaitOnlyALiveAgent(List<Blocker> outages, State state) {
        return outages.stream().allMatch(outage -> outage.code().equals("silent"))
                && state.agents().values().stream().anyMatch(Agent::live);
    }

    /** Those of the delays under which a shard's last facts may no longer hold. */
    static List<Blocker> among(List<Blocker> delays, State state) {
        return delays.stream()
                .filter(delay -> SHARD_IS_DOWN.contains(delay.code())
                        || (delay.code().equals("silent") && !state.agents().isEmpty()))
                .toList();
    }
}
