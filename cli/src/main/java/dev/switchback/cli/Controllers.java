package dev.switchback.cli;

import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operator API, with the retries that carry a call through a change of leader. */
final class Controllers {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

    /** It waits for the SQL sessions to get ready. The question for the revision has led to a controller that answers. */
    private static final Duration CUTOVER_TIMEOUT = Duration.ofSeconds(25);

    private static final Duration INSPECTION_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

    private final ApiClient api;
    private final List<URI> addresses;
    private final ProcessContext.Patience patience;

    Controllers(Switchback root) {
        this.addresses = root.cluster().controllers();
        this.api = root.client(addresses);
        this.patience = root.surroundings.patience();
    }

    /** Every try carries the same id, so the command takes effect at most once. */
    CommandReply send(Command command, boolean dryRun) {
        CommandRequest request = new CommandRequest(
                UUID.randomUUID().toString(),
                System.getProperty("user.name"),
                dryRun,
                command,
                dryRun ? null : revision());
        Duration timeout = inspectsStores(command)
                ? forInspection()
                : command instanceof Command.Cutover ? CUTOVER_TIMEOUT : REPLY_TIMEOUT;
        return persist(!dryRun, () -> api.post(CommandRequest.PATH, request, CommandReply.class, timeout));
    }

    private long revision() {
        return get(CommandRequest.Revision.PATH, CommandRequest.Revision.class).revision();
    }

    private static boolean inspectsStores(Command command) {
        return command instanceof Command.Adopt
                || command instanceof Command.Start
                || command instanceof Command.StartIndex
                || command instanceof Command.Amend;
    }

    PlanPreview preview(String path, Object request) {
        return inspect(path, request, PlanPreview.class);
    }

    PlanDraft draft(PlanDraft.Request request) {
        return inspect(PlanDraft.PATH, request, PlanDraft.class);
    }

    /** For a request that has no id, because repeating it finds its work done. */
    CommandReply post(String path, Object request, boolean changes) {
        return persist(changes, () -> api.post(path, request, CommandReply.class, REPLY_TIMEOUT.multipliedBy(3)));
    }

    Misfits misfits(Misfits.Request request) {
        return inspect(Misfits.PATH, request, Misfits.class);
    }

    Misfits misfits(String name) {
        Duration timeout = forInspection();
        return persist(false, () -> api.get(Misfits.PATH + segment(name), Misfits.class, timeout));
    }

    Checkup checkup(Checkup.OfCluster request) {
        return inspect(Checkup.OfCluster.PATH, request, Checkup.class);
    }

    ClusterStatus status() {
        return get(ClusterStatus.PATH, ClusterStatus.class);
    }

    MigrationStatus status(String migration) {
        return get(ClusterStatus.PATH + segment(migration), MigrationStatus.class);
    }

    Optional<DatasetStatus> dataset(String name) {
        return status().datasets().stream()
                .filter(dataset -> dataset.name().equals(name))
                .findFirst();
    }

    Optional<MigrationStatus> index(String name) {
        return status().indexes().stream()
                .filter(index -> index.name().equals(name))
                .findFirst();
    }

    MigrationDetail detail(String migration) {
        return get(ClusterStatus.PATH + segment(migration) + MigrationDetail.SUFFIX, MigrationDetail.class);
    }

    History history(@Nullable String subject) {
        return get(History.PATH + (subject == null ? "" : segment(subject)), History.class);
    }

    static void pause(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new ProblemException(504, "interrupted", "interrupted; whatever was committed goes on");
        }
    }

    /**
     * Inspecting the stores may take long. A quick call first moves the client to a controller that answers, so that
     * the long timeout is not spent on a frozen one.
     */
    private Duration forInspection() {
        status();
        return INSPECTION_TIMEOUT;
    }

    private <T> T inspect(String path, Object request, Class<T> reply) {
        Duration timeout = forInspection();
        return persist(false, () -> api.post(path, request, reply, timeout));
    }

    <T> T get(String path, Class<T> reply) {
        return persist(false, () -> api.get(path, reply, REPLY_TIMEOUT));
    }

    /** Fails with a 504 only if the call changes something and any try may have got through. */
    private <T> T persist(boolean changes, Supplier<T> call) {
        Deadline toConnect = Deadline.after(patience.unreachable());
        Deadline toElect = Deadline.after(patience.election());
        boolean reached = false;
        boolean mayHaveCommitted = false;
        while (true) {
            Problem problem;
            try {
                return call.get();
            } catch (ProblemException failure) {
                problem = failure.problem();
            }
            if (problem.status() != 503 && problem.status() != 504) {
                // A command's gates answer every try as they did the first. A token that has ended since tells nothing
                // of that one.
                throw mayHaveCommitted && problem.status() != 409 ? givenUp(problem, true, true) : explained(problem);
            }
            reached |= !problem.code().equals("unreachable") && !problem.code().equals(ApiClient.TLS_FAILED);
            mayHaveCommitted |= changes && problem.status() == 504;
            if (reached ? toElect.hasPassed() : toConnect.hasPassed()) {
                throw givenUp(problem, reached, mayHaveCommitted);
            }
            pause(BETWEEN_TRIES);
        }
    }

    private static ProblemException explained(Problem problem) {
        return problem.status() == 401
                ? new ProblemException(401, problem.code(), "the controllers refused the token; check --token-file")
                : new ProblemException(problem);
    }

    private ProblemException givenUp(Problem last, boolean reached, boolean mayHaveCommitted) {
        if (mayHaveCommitted) {
            return new ProblemException(
                    504,
                    "outcome_unknown",
                    "the command may or may not have been committed (" + last.detail()
                            + "); check 'switchback status', or repeat it");
        }
        if (reached) {
            return new ProblemException(503, "unavailable", "the cluster is unavailable: " + last.detail());
        }
        if (last.code().equals(ApiClient.TLS_FAILED)) {
            return new ProblemException(503, last.code(), last.detail() + "; check --tls-ca and --controllers");
        }
        String list = addresses.stream().map(URI::toString).collect(Collectors.joining(", "));
        return new ProblemException(
                503,
                last.code(),
                "no controller answers at " + list
                        + "; 'switchback up' restarts a local fleet, and 'switchback serve' a lone process");
    }

    private static String segment(String name) {
        return "/" + URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
