package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.observe.Observer;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.PortGate;
import dev.switchback.core.gates.RollbackGate;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.MoveDrafts;
import dev.switchback.core.migration.PlanDrafts;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Details;
import dev.switchback.core.status.Statuses;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MoveDraft;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.protocol.spec.WhenDown;
import io.vertx.ext.web.Router;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Commands, previews, status and history. Every answer has passed through the log. */
public final class OperatorApi {
    private final NodeServer server;
    private final Quorum quorum;
    private final Progress progress;
    private final StoreQuestions inspector;
    private final Observer observer;
    private final SqlSessionSurvey ports;

    public OperatorApi(
            NodeServer server,
            Quorum quorum,
            Progress progress,
            StoreQuestions inspector,
            Observer observer,
            SqlSessionSurvey ports) {
        this.ports = ports;
        this.observer = observer;
        this.server = server;
        this.quorum = quorum;
        this.progress = progress;
        this.inspector = inspector;
    }

    public void mount(Router router) {
        new MisfitApi(server, quorum, inspector).mount(router);
        router.post(CommandRequest.PATH)
                .handler(server.blocking(context -> command(RequestBodies.read(context, CommandRequest.class))));
        router.get(CommandRequest.Revision.PATH)
                .handler(server.blocking(
                        _ -> new CommandRequest.Revision(quorum.read(null).revision())));
        router.post(PlanPreview.PATH)
                .handler(server.blocking(context -> preview(RequestBodies.read(context, PlanPreview.Request.class))));
        router.post(PlanPreview.IndexRequest.PATH)
                .handler(server.blocking(
                        context -> preview(RequestBodies.read(context, PlanPreview.IndexRequest.class))));
        router.post(MoveDraft.PATH)
                .handler(server.blocking(context ->
                        preview(MoveDrafts.question(quorum.read(null), RequestBodies.read(context, MoveDraft.class)))));
        router.post(PlanDraft.PATH)
                .handler(server.blocking(context -> draft(RequestBodies.read(context, PlanDraft.Request.class))));
        router.get(ClusterStatus.PATH).handler(server.blocking(_ -> observer.cluster(quorum.read(null))));
        router.get(ClusterStatus.PATH + "/:name")
                .handler(server.blocking(context -> status(context.pathParam("name"))));
        router.get(ClusterStatus.PATH + "/:name" + MigrationDetail.SUFFIX)
                .handler(server.blocking(context -> detail(context.pathParam("name"))));
        router.get(History.PATH)
                .handler(server.blocking(_ -> quorum.read(null).audit().history(null)));
        router.get(History.PATH + "/:name")
                .handler(server.blocking(context -> quorum.read(null).audit().history(context.pathParam("name"))));
    }

    public CommandReply command(CommandRequest request) {
        if (request.command() instanceof Command.RevokeCertificate(String key)
                && server.door().shows(key)) {
            throw ProblemException.refused(
                    "certificate_in_use",
                    "this controller shows that certificate, and the other nodes would turn it away",
                    "first restart each node that has it with a certificate of a new key");
        }
        Outcome outcome = quorum.decide(
                new Input.Operate(request, null, sessionsFor(request.command())), gatedMigration(request.command()));
        // It asks again only if the store or the layout was replaced during the inspection.
        while (outcome instanceof Outcome.Question question) {
            outcome = quorum.decide(
                    new Input.Operate(request, inspector.answer(question, request)), gatedMigration(request.command()));
        }
        return ((Outcome.Accepted) outcome).reply();
    }

    private PortSessions sessionsFor(Command command) {
        String migration = switch (command) {
            case Command.Cutover cutover -> cutover.migration();
            case Command.Contract contract -> contract.migration();
            default -> null;
        };
        if (migration == null) {
            return PortSessions.NONE;
        }
        State state = quorum.read(null);
        return state.migrating(migration)
                .filter(Dataset::moving)
                .map(dataset -> ports.now(state, dataset.name(), command instanceof Command.Cutover))
                .orElse(PortSessions.NONE);
    }

    /** These gates must see what was done to the stores before the command came. */
    private @Nullable String gatedMigration(Command command) {
        return switch (command) {
            case Command.Rollback rollback when isGated(rollback) -> rollback.migration();
            case Command.Start start
            when needsOldServers(start.plan().migration(), command) ->
                start.plan().migration();
            case Command.LeaveOldStore leave when needsOldServers(leave.migration(), command) -> leave.migration();
            case Command.Cutover cutover -> cutover.migration();
            case Command.Approve approve -> approve.migration();
            case Command.Contract contract -> contract.migration();
            default -> null;
        };
    }

    private boolean isGated(Command.Rollback rollback) {
        return quorum.read(null)
                .migrating(rollback.migration())
                .filter(dataset -> Detaches.needsOldServers(dataset, rollback) || RollbackGate.asks(dataset, rollback))
                .isPresent();
    }

    private boolean needsOldServers(String migration, Command command) {
        return quorum.read(null)
                .migrating(migration)
                .filter(dataset -> Detaches.needsOldServers(dataset, command))
                .isPresent();
    }

    private PlanPreview preview(PlanPreview.Request request) {
        Outcome question = quorum.decide(new Input.Preview(request.plan(), request.target()), null);
        return preview(((Outcome.InspectPlan) question).inspection());
    }

    private PlanPreview preview(Inspection.OfPlan inspection) {
        PlanPreview preview = inspector.preview(inspection).withoutDesign();
        WhenDown whenDown = inspection.plan().whenDown();
        return inspection.target() == null || whenDown == null ? preview : preview.withNote(whenDown.ofMove());
    }

    private PlanPreview preview(PlanPreview.IndexRequest request) {
        Outcome question = quorum.decide(new Input.PreviewIndex(request.plan(), request.store()), null);
        return inspector.inspect(((Outcome.InspectIndex) question).inspection()).preview();
    }

    private PlanDraft draft(PlanDraft.Request request) {
        State state = quorum.read(null);
        if (request.dataset() != null) {
            return inspector.draft(PlanDrafts.question(state, request.dataset(), request.alter()));
        }
        PlanDraft.Found found = inspector.find(PlanDrafts.search(state, request));
        return inspector.draft(PlanDrafts.question(state, found)).of(found);
    }

    /** A busy status will be asked for again. One that ends a wait is worth a fresh look at the stores. */
    private MigrationStatus status(String migration) {
        State state = quorum.read(null);
        MigrationStatus first = new Statuses(state, progress, quorum.now()).migration(migration);
        MigrationStatus status = first.busy() ? first : statuses(migration).migration(migration);
        return state.migrating(migration)
                .filter(Dataset::moving)
                .map(dataset -> new PortGate(
                        dataset,
                        status.busy() ? ports.lately(state, dataset.name()) : ports.now(state, dataset.name(), false)))
                .map(port -> status.withNotes(port.notes()))
                .orElse(status);
    }

    private MigrationDetail detail(String migration) {
        State state = quorum.read(migration);
        Instant now = quorum.now();
        return new Details(state, progress, now).of(new Statuses(state, progress, now).migration(migration));
    }

    private Statuses statuses(String lookAt) {
        return new Statuses(quorum.read(lookAt), progress, quorum.now());
    }
}
