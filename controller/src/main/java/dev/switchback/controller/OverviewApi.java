package dev.switchback.controller;

import dev.switchback.core.Details;
import dev.switchback.core.Progress;
import dev.switchback.core.Statuses;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.Overview;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the console polls. It writes nothing to the log and calls no other node, however many consoles are open. */
record OverviewApi(
        NodeServer server,
        Replica replica,
        Quorum quorum,
        Membership membership,
        Progress progress,
        Observer observer,
        Timelines timelines) {
    private static final int AUDIT_ENTRIES_SHOWN = 200;

    void mount(Router router) {
        router.get(Overview.PATH)
                .handler(server.blocking(context -> overview(context.request().getParam("name"))));
    }

    private Overview overview(@Nullable String name) {
        boolean inTouch = quorum.followsLeader();
        State state = replica.state();
        Instant now = quorum.now();
        Observer.Picture picture = observer.latest();
        ClusterStatus cluster = new Statuses(state, progress, now)
                .cluster(quorum.leader())
                .withTroubles(picture == null ? List.of() : picture.cluster().troubles());
        Map<String, List<Blocker>> attention = new TreeMap<>();
        if (picture != null) {
            picture.lasting()
                    .forEach((raised, blocker) -> attention
                            .computeIfAbsent(raised.subject(), _ -> new ArrayList<>())
                            .add(blocker));
            attention.remove(Observer.CLUSTER);
        }
        MigrationDetail detail = Stream.concat(cluster.migrations().stream(), cluster.indexes().stream())
                .filter(status -> status.name().equals(name))
                .findFirst()
                .map(new Details(state, progress, now)::of)
                .orElse(null);
        List<History.Entry> audit = state.audit().history(name).entries();
        Census census = membership.latest();
        Map<String, URI> controllers = new TreeMap<>();
        census.all().forEach(member -> controllers.put(member.name(), member.url()));
        return new Overview(
                now,
                census.self().name(),
                inTouch,
                controllers,
                cluster,
                attention,
                detail,
                name == null ? List.of() : timelines.of(name),
                audit.subList(Math.max(0, audit.size() - AUDIT_ENTRIES_SHOWN), audit.size()));
    }
}
