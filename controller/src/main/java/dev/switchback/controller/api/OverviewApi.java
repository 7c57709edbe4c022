package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.observe.Observer;
import dev.switchback.controller.observe.Timelines;
import dev.switchback.controller.raft.Census;
import dev.switchback.controller.raft.Membership;
import dev.switchback.controller.raft.Replica;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Details;
import dev.switchback.core.status.Statuses;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.Overview;
import dev.switchback.protocol.spec.TableSpec;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the console polls. It writes nothing to the log, and asks the routers only every few seconds, however many consoles are open. */
public record OverviewApi(
        NodeServer server,
        Replica replica,
        Quorum quorum,
        Membership membership,
        Progress progress,
        Observer observer,
        Timelines timelines,
        SqlSessionSurvey ports) {
    private static final int AUDIT_ENTRIES_SHOWN = 200;

    public void mount(Router router) {
        router.get(Overview.PATH).handler(server.blocking(context -> {
            if (!Access.isOwner(context) && !quorum.followsLeader()) {
                throw new ProblemException(
                        503,
                        "no_leader",
                        membership.latest().self().name()
                                + " follows no leader, so it cannot tell whether this token has been revoked, and answers only the cluster's own");
            }
            return overview(context.request().getParam("name"), Access.rolesOf(context));
        }));
    }

    private Overview overview(@Nullable String name, List<Role> roles) {
        boolean inTouch = quorum.followsLeader();
        State state = replica.state();
        Instant now = quorum.now();
        Observer.Picture picture = observer.latest();
        ClusterStatus cluster =
                new Statuses(state, progress, now).cluster(quorum.leader()).withTroubles(picture.troubles());
        Map<String, List<Blocker>> attention = new TreeMap<>();
        picture.lasting()
                .forEach((raised, blocker) -> attention
                        .computeIfAbsent(raised.subject(), _ -> new ArrayList<>())
                        .add(blocker));
        attention.remove(Observer.CLUSTER);
        MigrationDetail detail = Stream.concat(cluster.migrations().stream(), cluster.indexes().stream())
                .filter(status -> status.name().equals(name))
                .findFirst()
                .map(new Details(state, progress, now)::of)
                .orElse(null);
        List<History.Entry> audit = audit(state, cluster, name);
        Census census = membership.latest();
        Map<String, URI> controllers = new TreeMap<>();
        census.all().forEach(member -> controllers.put(member.name(), member.url()));
        return new Overview(
                now,
                census.self().name(),
                inTouch,
                roles,
                controllers,
                cluster,
                attention,
                detail,
                groups(state),
                Optional.ofNullable(name)
                        .flatMap(state::migrating)
                        .filter(Dataset::moving)
                        .map(dataset -> ports.lately(state, dataset.name()))
                        .orElse(null),
                name == null ? List.of() : timelines.of(name),
                audit.subList(Math.max(0, audit.size() - AUDIT_ENTRIES_SHOWN), audit.size()));
    }

    private static Map<String, List<String>> groups(State state) {
        Map<String, List<String>> groups = new TreeMap<>();
        for (Dataset dataset : state.datasets().values()) {
            if (dataset.layout().holdsAGroup()) {
                groups.put(
                        dataset.name(),
                        dataset.layout().tables().stream().map(TableSpec::name).toList());
            }
        }
        return groups;
    }

    /** An index's switches are logged under the names of its migrations. */
    private static List<History.Entry> audit(State state, ClusterStatus cluster, @Nullable String name) {
        Set<String> migrations = cluster.migrations().stream()
                .filter(status ->
                        status.index() != null && status.index().name().equals(name))
                .map(MigrationStatus::name)
                .collect(Collectors.toSet());
        return state.audit()
                .about(subject -> name == null || subject.equals(name) || migrations.contains(subject))
                .entries();
    }
}
