package dev.switchback.protocol.orders;

import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.WhenDown;
import org.jspecify.annotations.Nullable;

/**
 * The desired state of a migration.
 *
 * @param layout the layout that it adds
 * @param verifyRound 1 at the start, and one more for each {@code verify} or {@code repair}
 * @param repair present if this round begins by mending the differences and retrying the misfits
 * @param closeNewTables refuse plain SQL on the new tables again, on shards where no slice is cut over
 * @param cancelBlockers end the sessions whose transactions hold up the current intent
 * @param move present if the new layout is in another store
 * @param amendment present once {@code amend} has changed the layouts
 */
public record MigrationOrders(
        Plan plan,
        Layout layout,
        Stage stage,
        boolean paused,
        Throttle throttle,
        long verifyRound,
        @Nullable RepairSource repair,
        boolean closeNewTables,
        boolean cancelBlockers,
        @Nullable MoveOrders move,
        @Nullable Amendment amendment) {
    public MigrationOrders {
        // A move of the second release names no choice, and waited.
        plan = move == null ? plan.asStored() : plan.whenDownOr(WhenDown.WAIT);
    }

    /** Which of the two layouts the stores should hold. */
    public enum Stage {
        /** Both. */
        MIRRORING,
        /** Only the new one. In a move: the new store stops mirroring, and nothing is dropped yet. */
        CONTRACTING,
        /** Only the old one: {@code rollback --all}. */
        DISCARDING,
        /** In a move, and in place of {@code DISCARDING}: the old store serves alone, and the new is never read again. */
        DETACHED
    }

    /** The layout that a repair takes to be right. */
    public enum RepairSource {
        AUTHORITY,
        OLD,
        NEW
    }
}
