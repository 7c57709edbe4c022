package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import org.jspecify.annotations.Nullable;

/**
 * A migration that was contracted or, if not, rolled back and removed.
 *
 * @param contract present if it was contracted within one store, unless an earlier release ended it
 */
public record EndedMigration(
        Plan plan,
        boolean contracted,
        Epoch epoch,
        int slices,
        Throttle throttle,
        @Nullable Contract contract) {
    /** All that a shard needs which is restored to the middle of the migration. */
    public record Contract(Layout dropped, Migration migration) {}

    public EndedMigration {
        plan = plan.asStored();
    }
}
