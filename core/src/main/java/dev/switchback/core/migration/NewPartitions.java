package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.MigrationOrders;
import java.util.List;
import java.util.Optional;

/**
 * A move whose tables have gained partitions in one store. A job adds those, and knows nothing of {@code amend}.
 *
 * @param words what the links say of it
 * @param urgent every link says the same, so a job that goes from shard to shard has finished; or a handoff may be waiting for it
 */
public record NewPartitions(String migration, List<String> words, boolean urgent) {

    /** Those of which no link reports another change. */
    public static List<NewPartitions> in(State state) {
        return state.datasets().values().stream()
                .filter(dataset -> dataset.moving() && dataset.isIn(MigrationOrders.Stage.MIRRORING))
                .flatMap(dataset -> of(dataset).stream())
                .toList();
    }

    private static Optional<NewPartitions> of(Dataset dataset) {
        Subject subject = Subject.of(dataset);
        List<List<Blocker>> byLink = dataset.shards().stream()
                .map(shard -> subject.mirror(shard).faults().stream()
                        .filter(fault -> fault.code().equals("schema_changed"))
                        .toList())
                .distinct()
                .toList();
        List<Blocker> changes = byLink.stream().flatMap(List::stream).toList();
        return changes.isEmpty() || !changes.stream().map(Blocker::next).allMatch(Remedies.AMENDED_UNASKED::equals)
                ? Optional.empty()
                : Optional.of(new NewPartitions(
                        dataset.running().name(),
                        changes.stream().map(Blocker::message).toList(),
                        byLink.size() == 1 || isHandingOff(dataset)));
    }

    /** A store that has come by rows in this way does not hand off until the amendment has let it send them. */
    static boolean holdUpAHandoff(Dataset dataset) {
        return dataset.moving() && isHandingOff(dataset) && of(dataset).isPresent();
    }

    private static boolean isHandingOff(Dataset dataset) {
        Migration.Handoff handoff = dataset.running().handoff();
        return handoff != null && handoff.reportedAt() == null;
    }

    public CommandRequest amend(String id) {
        return new CommandRequest(id, Draft.CONTROLLER, false, new Command.Amend(migration, null));
    }
}
