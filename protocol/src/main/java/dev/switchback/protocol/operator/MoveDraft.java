package dev.switchback.protocol.operator;

import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Plan;

/** A group that need not be adopted yet, and its move. {@code POST} it to {@link #PATH} for a {@link PlanPreview}. */
public record MoveDraft(DatasetSpec dataset, Plan plan) {
    public static final String PATH = "/v1/plans/move";
}
