package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.MigrationOrders;
import java.util.Optional;

/** The one way for a move that release 0.5 or an earlier one began: it is drained and detached, and its new store keeps its rows. */
public final class EarlierMoves {
    private static final String GIVEN_BACK = "given_back";

    private EarlierMoves() {}

    /** Only a store can read a design. Every link must have said so, since it has then been seen in its servers' present runs. */
    static void giveBackIfDue(Draft draft, Dataset dataset) {
        if (!dataset.moving()
                || !dataset.isIn(MigrationOrders.Stage.MIRRORING)
                || dataset.running().detachAgain() != null
                || !dataset.shards().stream().allMatch(link -> isOfAnEarlierRelease(dataset, link))
                || !Gates.health(dataset).isEmpty()
                || !Detaches.gate(dataset).isEmpty()) {
            return;
        }
        Migration migration = dataset.running();
        Epoch epoch = Detaches.begin(draft, dataset, migration.withDrainFirst(true), Migration.Detach.Then.STAY);
        draft.audit(
                Draft.CONTROLLER,
                GIVEN_BACK,
                migration.name(),
                epoch,
                "the move went back to store " + dataset.store().name()
                        + " with every write, because release 0.5 or an earlier one began it; start begins it afresh");
    }

    /** For {@code status}. */
    public static Optional<String> note(State state, Dataset dataset) {
        return MoveSuspensions.latest(state, dataset, GIVEN_BACK);
    }

    private static boolean isOfAnEarlierRelease(Dataset dataset, ShardRecord link) {
        return link.mirror(dataset.running().layoutId()).faults().stream()
                .anyMatch(fault -> fault.code().equals(Blocker.EARLIER_RELEASE));
    }
}
