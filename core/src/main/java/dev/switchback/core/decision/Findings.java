package dev.switchback.core.decision;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Slicing;
import java.util.List;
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

    public static Findings ofDataset(Outcome.Question question, Slicing slicing) {
        return new Findings(question, slicing, null, null, null, null);
    }

    /** Only a move has a design. */
    public static Findings ofPlan(Outcome.Question question, @Nullable MoveDesign design) {
        return new Findings(question, null, design, null, null, null);
    }

    /** A preview only warns of direct writers, so that it can show the rest. A start waits for them. */
    public static Findings ofPreview(Outcome.Question question, PlanPreview preview) {
        List<Blocker> writers = preview.warnings().stream()
                .filter(warning -> warning.code().equals(DirectSql.BLOCKER))
                .toList();
        return writers.isEmpty() ? ofPlan(question, preview.design()) : refusing(question, Problem.refused(writers));
    }

    public static Findings ofIndex(Outcome.Question question, IndexDesign design) {
        return new Findings(question, null, null, design, null, null);
    }

    public static Findings ofAmendment(Outcome.Question question, Inspection.Amended amended) {
        return new Findings(question, null, null, null, null, amended);
    }

    public static Findings passing(Outcome.Question question) {
        return new Findings(question, null, null, null, null, null);
    }

    public static Findings refusing(Outcome.Question question, Problem refusal) {
        return new Findings(question, null, null, null, refusal, null);
    }
}
