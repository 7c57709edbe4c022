package dev.switchback.core;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.orders.MigrationOrders;
import java.time.Duration;

/**
 * Gives a long migration within one store a new epoch each day. A store may forget a deleted record only once its fence is past the
 * epoch of the delete, and a quiet window would have no other.
 */
final class Renewals {
    static final Duration INTERVAL = Duration.ofDays(1);

    private Renewals() {}

    static void advance(Draft draft) {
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

    /** A move and an index need their tombstones, whatever the epoch. */
    private static boolean isAtRest(State state, Dataset dataset) {
        return dataset.isIn(MigrationOrders.Stage.MIRRORING)
                && !dataset.moving()
                && !dataset.running().paused()
                && dataset.reported().epoch().equals(dataset.epoch())
                && state.search().indexesOf(dataset.name()).isEmpty()
                && Recovery.blockers(state, dataset).isEmpty()
                && Gates.health(dataset).isEmpty();
    }
}
