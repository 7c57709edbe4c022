package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import java.time.Duration;

/**
 * Gives a dataset a new epoch each day, while it has an index or a migration within its store. A store may forget a deleted record only once its fence is past the
 * epoch of the delete, and a quiet window would have no other.
 */
public final class Renewals {
    public static final Duration INTERVAL = Duration.ofDays(1);

    private Renewals() {}

    public static void advance(Draft draft) {
        for (Dataset dataset : draft.state().datasets().values()) {
            if (!draft.now().isBefore(dataset.reported().at().plus(INTERVAL)) && isAtRest(draft.state(), dataset)) {
                draft.auditRoutine(
                        Draft.CONTROLLER,
                        "renew",
                        dataset.name(),
                        draft.raiseAll(dataset.name()),
                        "so that tombstones can be collected");
            }
        }
    }

    /** A move needs its tombstones, whatever the epoch. */
    private static boolean isAtRest(State state, Dataset dataset) {
        boolean mirrored = dataset.migration() == null
                ? dataset.stage() == DatasetOrders.Stage.ACTIVE
                        && !state.search().indexesOf(dataset.name()).isEmpty()
                : dataset.isIn(MigrationOrders.Stage.MIRRORING)
                        && !dataset.moving()
                        && !dataset.running().paused();
        return mirrored
                && dataset.reported().epoch().equals(dataset.epoch())
                && RecoveryGate.blockers(state, dataset).isEmpty()
                && Gates.health(dataset).isEmpty();
    }
}
