package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.PlanDraft;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The controllers' API, for an operator who never gives up. A command keeps its id until it has a definite answer, so
 * that no try which a partition held back can take effect after the next command.
 */
final class Commander implements RecordedSuspensions.Controllers {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    sealed interface Answer {}

    record Accepted(CommandReply reply) implements Answer {}

    record Refused(Problem problem) implements Answer {}

    private final ApiClient controllers;
    private final ResumptionCheck patience;

    Commander(FleetInfo fleet, ResumptionCheck patience) {
        this.patience = patience;
        controllers = Operator.clientOf(fleet);
    }

    Answer give(Command command) {
        return give(command, false);
    }

    @Override
    public boolean wouldChangeSomething(Command command) {
        return give(command, true) instanceof Accepted(var reply) && reply.changed();
    }

    /** The code with which a dry run is refused, if it is. */
    Optional<String> wouldRefuse(Command command) {
        return give(command, true) instanceof Refused(Problem problem) ? Optional.of(problem.code()) : Optional.empty();
    }

    private Answer give(Command command, boolean dryRun) {
        var request = new CommandRequest(UUID.randomUUID().toString(), "lab", dryRun, command);
        return patience.get("the controllers answer " + command.getClass().getSimpleName(), () -> {
            try {
                return new Accepted(controllers.post(CommandRequest.PATH, request, CommandReply.class, TIMEOUT));
            } catch (ProblemException failed) {
                if (failed.problem().status() >= 500) {
                    throw failed;
                }
                return new Refused(failed.problem());
            }
        });
    }

    /** Gives it until it is accepted. */
    void insist(Command command) {
        patience.until(
                command.getClass().getSimpleName() + " is accepted",
                () -> give(command) instanceof Refused(Problem problem)
                        ? Optional.of(problem.detail())
                        : Optional.empty());
    }

    @Override
    public MigrationStatus status(String name) {
        return patience.get(
                "the controllers tell the status of " + name,
                () -> controllers.get(ClusterStatus.PATH + "/" + name, MigrationStatus.class, TIMEOUT));
    }

    PlanDraft draft(PlanDraft.Request request) {
        return patience.get(
                "the controllers draft " + request.alter(),
                () -> controllers.post(PlanDraft.PATH, request, PlanDraft.class, TIMEOUT));
    }

    ClusterStatus status() {
        return patience.get(
                "the controllers tell their status",
                () -> controllers.get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT));
    }

    @Override
    public List<History.Entry> history(String subject) {
        return patience.get(
                "the controllers tell the history of " + subject,
                () -> controllers
                        .get(History.PATH + "/" + subject, History.class, TIMEOUT)
                        .entries());
    }
}
