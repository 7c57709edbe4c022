package dev.switchback.protocol.orders;

import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import org.jspecify.annotations.Nullable;

/** Read-only questions that a controller puts to an agent, because only agents can reach the stores. */
public final class Inspection {
    private Inspection() {}

    /** Checks a dataset against every shard. The reply is its {@link Slicing}, or a 409 with blockers. */
    public record OfDataset(StoreSpec store, DatasetSpec dataset) {
        public static final String PATH = "/v1/inspect/dataset";
    }

    /** Rehearses a plan, which is a move if it has a {@code target}. The reply is a {@link PlanPreview}, or a 409 with blockers. */
    public record OfPlan(
            StoreSpec store,
            Slicing slicing,
            Layout layout,
            Plan plan,
            @Nullable StoreSpec target) {
        public static final String PATH = "/v1/inspect/plan";
    }
}
