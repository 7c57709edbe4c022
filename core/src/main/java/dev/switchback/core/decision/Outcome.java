package dev.switchback.core.decision;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexInspection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the sender of an {@link Input} is told. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "outcome")
public sealed interface Outcome {
    /** The input needs no answer. */
    record Noted() implements Outcome {}

    record Accepted(CommandReply reply) implements Outcome {}

    record Refused(Problem problem) implements Outcome {}

    /** The cheap checks passed. An agent must answer this question, and the command then comes again with findings. */
    sealed interface Question extends Outcome {}

    record InspectDataset(Inspection.OfDataset inspection) implements Question {}

    record InspectPlan(Inspection.OfPlan inspection) implements Question {}

    record InspectIndex(IndexInspection inspection) implements Question {}

    record InspectAmendment(Inspection.OfAmendment inspection) implements Question {}

    record InspectReattach(Inspection.OfReattach inspection) implements Question {}

    static Outcome changed(String message, Epoch epoch) {
        return new Accepted(new CommandReply(true, message, epoch));
    }

    static Outcome alreadySo(String message, Epoch epoch) {
        return new Accepted(new CommandReply(false, message, epoch));
    }

    /** Goes on if the findings answer this very question and hold no refusal; otherwise asks it. */
    static Outcome onceAnswered(Question question, @Nullable Findings findings, Function<Findings, Outcome> proceed) {
        if (findings == null || !findings.question().equals(question)) {
            return question;
        }
        if (findings.refusal() != null) {
            throw new ProblemException(findings.refusal());
        }
        return proceed.apply(findings);
    }
}
