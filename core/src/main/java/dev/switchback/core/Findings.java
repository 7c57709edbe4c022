package dev.switchback.core;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Slicing;
import org.jspecify.annotations.Nullable;

/**
 * An agent's answer. It counts only if the state still leads to the same question.
 *
 * @param slicing what it found for a dataset
 * @param design what it found for a move
 * @param indexDesign what it found for an index plan
 * @param refusal why the dataset or plan will not do
 * @param amended what it found for an amendment
 */
public record Findings(
        Outcome.Question question,
        @Nullable Slicing slicing,
        @Nullable MoveDesign design,
        @Nullable IndexDesign indexDesign,
        @Nullable Problem refusal,
        Inspection.@Nullable Amended amended) {

    public Findings(
            Outcome.Question question,
            @Nullable Slicing slicing,
            @Nullable MoveDesign design,
            @Nullable IndexDesign indexDesign,
            @Nullable Problem refusal) {
        this(question, slicing, design, indexDesign, refusal, null);
    }
}
