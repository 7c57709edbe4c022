package dev.switchback.controller.api;

import dev.switchback.controller.decide.Calls;
import dev.switchback.controller.raft.Replica;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.Agent;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.spec.Slicing;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** Puts questions about the stores to a live agent. */
public final class StoreQuestions {
    /** An inspection may scan whole tables. */
    private static final Duration ANSWER_WAIT = Duration.ofMinutes(30);

    private static final Duration AGENT_WAIT = Duration.ofSeconds(3);

    private final Replica replica;
    private final NodeConfig config;

    public StoreQuestions(Replica replica, NodeConfig config) {
        this.replica = replica;
        this.config = config;
    }

    Findings answer(Outcome.Question question, CommandRequest request) {
        // Of a fixed length and alphabet, whatever the client chose.
        String query = "?" + CommandRequest.INSPECTED_FOR + "="
                + UUID.nameUUIDFromBytes(request.id().getBytes(StandardCharsets.UTF_8));
        try {
            return switch (question) {
                case Outcome.InspectDataset(Inspection.OfDataset dataset) ->
                    Findings.ofDataset(question, ask(Inspection.OfDataset.PATH + query, dataset, Slicing.class));
                case Outcome.InspectPlan(Inspection.OfPlan plan) ->
                    Findings.ofPreview(question, ask(Inspection.OfPlan.PATH + query, plan, PlanPreview.class));
                case Outcome.InspectAmendment(Inspection.OfAmendment tables) ->
                    Findings.ofAmendment(
                            question, ask(Inspection.OfAmendment.PATH + query, tables, Inspection.Amended.class));
                case Outcome.InspectReattach(Inspection.OfReattach move) -> {
                    ask(Inspection.OfReattach.PATH + query, move, Object.class);
                    yield Findings.passing(question);
                }
                case Outcome.InspectIndex(IndexInspection plan) ->
                    Findings.ofIndex(
                            question,
                            ask(IndexInspection.PATH + query, plan, IndexInspection.Answer.class)
                                    .design());
            };
        } catch (ProblemException failure) {
            if (failure.problem().status() >= 500) {
                throw failure;
            }
            return Findings.refusing(question, failure.problem());
        }
    }

    PlanPreview preview(Inspection.OfPlan plan) {
        return ask(Inspection.OfPlan.PATH, plan, PlanPreview.class);
    }

    PlanDraft.Found find(PlanDraft.Search search) {
        return ask(PlanDraft.Search.PATH, search, PlanDraft.Found.class);
    }

    PlanDraft draft(PlanDraft.Question question) {
        return ask(PlanDraft.Question.PATH, question, PlanDraft.class);
    }

    Misfits misfits(Misfits.OfPlan question) {
        return ask(Misfits.OfPlan.PATH, question, Misfits.class);
    }

    Misfits misfits(Misfits.Noted question) {
        return ask(Misfits.Noted.PATH, question, Misfits.class);
    }

    IndexInspection.Answer inspect(IndexInspection plan) {
        return ask(IndexInspection.PATH, plan, IndexInspection.Answer.class);
    }

    private <T> T ask(String path, Object question, Class<T> answer) {
        replica.await(state -> state.agents().values().stream().anyMatch(Agent::live), AGENT_WAIT);
        String reason = "no agent is live; start one";
        List<Agent> cutOffLast = replica.state().agents().values().stream()
                .sorted(Comparator.comparingInt(agent -> agent.cutOff().size()))
                .toList();
        for (Agent agent : cutOffLast) {
            BooleanSupplier live = () ->
                    replica.state().agents().getOrDefault(agent.name(), agent).live();
            if (!live.getAsBoolean()) {
                continue;
            }
            ApiClient client = config.client(List.of(URI.create(agent.url())));
            try {
                return Calls.whileWorthIt(agent.name(), () -> client.post(path, question, answer, ANSWER_WAIT), live);
            } catch (ProblemException failure) {
                if (failure.problem().status() < 503) {
                    throw failure;
                }
                reason = failure.problem().detail();
            }
        }
        // An inspection changes nothing, so its outcome is never in doubt.
        throw new ProblemException(503, "not_inspected", "the store could not be inspected: " + reason);
    }
}
