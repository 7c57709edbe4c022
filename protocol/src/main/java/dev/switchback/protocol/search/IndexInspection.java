package dev.switchback.protocol.search;

import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;

/**
 * Asks an agent to rehearse an index plan. The reply is an {@link Answer}, or a 409 with blockers.
 *
 * @param first the index has no layout yet, so its alias must be free, or belong to what the plan adopts
 */
public record IndexInspection(StoreSpec tables, Slicing slicing, SearchStoreSpec store, IndexPlan plan, boolean first) {
    public static final String PATH = "/v1/inspect/index";

    public record Answer(PlanPreview preview, IndexDesign design) {}
}
