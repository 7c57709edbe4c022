package dev.switchback.core;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexInspection;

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
}
