package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Plan;

/** A migration that was contracted or, if not, rolled back and removed. */
public record EndedMigration(Plan plan, boolean contracted, Epoch epoch, int slices, Throttle throttle) {
    public EndedMigration {
        plan = plan.asStored();
    }
}
