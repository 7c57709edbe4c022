package dev.switchback.controller.api;

import dev.switchback.controller.decide.Confirmations;
import dev.switchback.controller.decide.Inbox;
import dev.switchback.controller.decide.Proposal;
import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.decide.Receipts;
import dev.switchback.controller.decide.Sequencer;
import dev.switchback.controller.observe.RouterCalls;
import dev.switchback.controller.raft.Replica;
import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.cluster.RevivedTokens;
import dev.switchback.core.cluster.Roll;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Views;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeServer;
import dev.switchback.node.Rendered;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Keyring;
import dev.switchback.protocol.orders.AdoptionCheck;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.routing.HeldTokens;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What routers, agents and the other controllers call. */
public final class NodeApi {
    /** About what a table costs a router and its controller, so a small fleet's tables are hardly held. */
    private static final Duration HELD_FOR_EACH_ROUTER = Duration.ofMillis(1);

    private static final Duration HELD_AT_MOST = Duration.ofMillis(500);

    private final NodeServer server;
    private final Quorum quorum;
    private final Replica replica;
    private final Confirmations confirmations;
    private final Inbox inbox;
    private final Sequencer sequencer;
    private final RouterCalls routerCalls;
    private final SqlSessionSurvey ports;
    private final Receipts receipts = new Receipts();
    private final Feed routing = routingFeed(UnaryOperator.identity());
    private final Feed briefRouting = routingFeed(RoutingTable::brief);
    private final Feed orders = new Feed(
            state -> state.revisions().orders(),
            Addresses::orders,
            revision -> new Orders(revision, List.of(), List.of()));

    public NodeApi(
            NodeServer server,
            Quorum quorum,
            Replica replica,
            Confirmations confirmations,
            Inbox inbox,
            Sequencer sequencer,
            RouterCalls routerCalls,
            SqlSessionSurvey ports) {
        this.ports = ports;
        this.routerCalls = routerCalls;
        this.server = server;
        this.quorum = quorum;
        this.replica = replica;
        this.confirmations = confirmations;
        this.inbox = inbox;
        this.sequencer = sequencer;
    }

    public void mount(Router router) {
        post(router, RouterCall.JOIN, RouterCall.class, this::join);
        post(router, RouterCall.WATCH, RouterCall.class, this::watchRoutes);
        post(router, RouterCall.LEAVE, RouterCall.class, this::leave);
        post(router, HeldTokens.PATH, HeldTokens.class, this::endRevivedTokens);
        post(router, HeldAddresses.PATH, HeldAddresses.class, this::recallAddresses);
        post(router, AgentCall.WATCH, AgentCall.class, this::watchOrders);
        // Most reports are all but empty and none waits for anything, so a thread of its own would be most of its cost.
        router.post(AgentReport.PATH)
                .handler(server.door()::nodesOnly)
                .handler(context -> NodeServer.reply(
                        context,
                        CompletableFuture.completedFuture(report(RequestBodies.read(context, AgentReport.class)))));
        post(router, AdoptionCheck.PATH, AdoptionCheck.class, this::isAdopting);
        post(
                router,
                PortBackends.UNCLAIMED,
                PortBackends.class,
                backends -> ports.unclaimed(quorum.read(null), backends));
        router.get(RouterCalls.PATH)
                .handler(server.door()::nodesOnly)
                .handler(server.blocking(_ -> routerCalls.recent()));
        router.get(LiveSecrets.PATH).handler(server.door()::nodesOnly).handler(server.blocking(_ -> liveSecrets()));
        router.post(Proposal.PATH)
                .handler(server.door()::nodesOnly)
                .handler(server.blocking(context -> sequencer.decide(NodeServer.body(context, Proposal.class))));
    }

    private <T> void post(Router router, String path, Class<T> body, Function<T, Object> handler) {
        router.post(path)
                .handler(server.door()::nodesOnly)
                .handler(server.blocking(context -> handler.apply(RequestBodies.read(context, body))));
    }

    private Object join(RouterCall call) {
        State state = quorum.after(new Proposal(new Input.Join(call.name(), call.url()), null));
        Roll.placeOf(state, call.name(), call.url()).ifPresent(place -> routerCalls.heard(place, call.revision()));
        return routingFor(call).of(state);
    }

    private Object leave(RouterCall call) {
        quorum.decide(new Input.Leave(call.name(), call.url()), null);
        return new Done();
    }

    private Object watchRoutes(RouterCall call) {
        State known = replica.state();
        if (Roll.placeOf(known, call.name(), call.url()).isEmpty()) {
            // This controller may only be behind, so the log has the last word.
            known = quorum.read(null);
        }
        String place = Roll.placeOf(known, call.name(), call.url()).orElse(null);
        if (place == null) {
            return offTheRoll(known, call);
        }
        routerCalls.heard(place, call.revision());
        if (confirmsMore(call, Objects.requireNonNull(known.routers().get(place)))) {
            confirmations.add(place, call.confirmed());
        }
        if (awaitNews(
                routing,
                call.revision(),
                RouterCall.WATCH_WAIT,
                state -> !state.routers().containsKey(place))) {
            awaitRestOfStep();
        }
        return routingFor(call).since(call.revision(), replica.state());
    }

    /**
     * Shards report a step one by one, and only the last table can be confirmed. Sending each to every router would take the processors
     * from the step and from the clients. Meanwhile a router learns a shard's routes from the shard.
     */
    private void awaitRestOfStep() {
        Duration held =
                HELD_FOR_EACH_ROUTER.multipliedBy(replica.state().routers().size());
        var _ = replica.await(
                state -> Views.routed(state)
                        .noneMatch(dataset ->
                                dataset.epoch().isAfter(dataset.reported().epoch())),
                Collections.min(List.of(held, HELD_AT_MOST)));
    }

    private Feed routingFor(RouterCall call) {
        return call.brief() ? briefRouting : routing;
    }

    private static Feed routingFeed(UnaryOperator<RoutingTable> form) {
        return new Feed(
                state -> state.revisions().routing(),
                state -> form.apply(RevivedTokens.routing(state)),
                revision -> new RoutingTable(revision, Map.of(), Map.of(), Map.of()));
    }

    private Object offTheRoll(State state, RouterCall call) {
        return switch (Roll.absenceOf(state, call.name(), call.url())) {
            case RETIRED ->
                throw new ProblemException(
                        410, "retired", call.name() + " is not on the roll; restart it to join again");
            case FORGOTTEN -> join(call);
            case STRANGER -> {
                // The router asks again at once, and each asking passes through the log.
                var _ = replica.await(
                        later -> later.routers().containsKey(call.name()), RouterCall.WATCH_WAIT.dividedBy(2));
                throw new ProblemException(
                        503,
                        RouterCall.UNKNOWN_ROUTER,
                        "these controllers have never heard of " + call.name()
                                + ", so it keeps its routes; if they were started on empty folders, restore a backup");
            }
        };
    }

    private LiveSecrets liveSecrets() {
        State state = replica.state();
        // A router that asks takes no secret from this, and may be the one that can confirm those that it has.
        return new LiveSecrets(
                state.revisions().routing(),
                new Keyring(state.policy().everyToken().values()).live());
    }

    private Object endRevivedTokens(HeldTokens held) {
        State state = quorum.read(null);
        return routing.of(
                RevivedTokens.exist(state, held)
                        ? quorum.after(new Proposal(new Input.EndRevivedTokens(held), null))
                        : state);
    }

    private Object recallAddresses(HeldAddresses held) {
        State state = quorum.read(null);
        return orders.of(
                Addresses.forgotten(state, held).isEmpty()
                        ? state
                        : quorum.after(new Proposal(new Input.RecallAddresses(held), null)));
    }

    private static boolean confirmsMore(RouterCall call, RollEntry entry) {
        return call.confirmed().entrySet().stream()
                .anyMatch(claim -> claim.getValue().isAfter(entry.confirmedOf(claim.getKey())));
    }

    private Object watchOrders(AgentCall call) {
        Agent known = replica.state().agents().get(call.name());
        if (known == null
                || !known.url().equals(call.url())
                || !known.near().equals(call.near())
                || known.release() != call.release()) {
            quorum.after(
                    new Proposal(new Input.EnrolAgent(call.name(), call.url(), call.near(), call.release()), null));
        }
        var _ = awaitNews(orders, call.revision(), AgentCall.WATCH_WAIT, _ -> false);
        return orders.since(call.revision(), replica.state());
    }

    private Object report(AgentReport report) {
        Receipts.Kept kept = receipts.take(report).orElse(null);
        if (kept != null && inbox.take(kept.whole())) {
            sequencer.wake();
        }
        return new AgentReport.Reply(
                inbox.trials().take(report, replica.state()),
                quorum.ownUrl(),
                quorum.leaderUrl(),
                kept == null ? 0 : kept.receipt(),
                inbox.wantedOf(report.agent()));
    }

    private Object isAdopting(AdoptionCheck check) {
        Dataset dataset = quorum.read(null).datasets().get(check.dataset());
        return dataset != null
                && dataset.stage() == DatasetOrders.Stage.ADOPTING
                && dataset.adoptedAt().equals(check.adoptedAt());
    }

    private boolean awaitNews(Feed feed, long held, Duration wait, Predicate<State> endsEarly) {
        if (!quorum.caughtUp()) {
            quorum.read(null);
        }
        boolean news = replica.await(endsEarly.or(state -> feed.revision.applyAsLong(state) > held), wait);
        if (!news && !quorum.followsLeader()) {
            // It may be cut off from the others, and must not keep its watchers from them.
            throw new ProblemException(503, "no_leader", "this controller knows of no leader");
        }
        return news;
    }

    /** One view of the state, turned into JSON once for all who watch it. */
    private static final class Feed {
        private final ToLongFunction<State> revision;
        private final Function<State, Object> view;
        private final LongFunction<Object> revisionAlone;
        private long renderedRevision = -1;
        private @Nullable Rendered rendered;

        Feed(ToLongFunction<State> revision, Function<State, Object> view, LongFunction<Object> revisionAlone) {
            this.revisionAlone = revisionAlone;
            this.revision = revision;
            this.view = view;
        }

        /** A watcher of any release ignores a view that is no later than its own, so it is spared the contents. */
        Object since(long held, State state) {
            long now = revision.applyAsLong(state);
            return held > 0 && now <= held ? revisionAlone.apply(now) : of(state);
        }

        /** The view of this state, or of a later one. */
        synchronized Rendered of(State state) {
            if (rendered == null || revision.applyAsLong(state) > renderedRevision) {
                rendered = new Rendered(view.apply(state));
                renderedRevision = revision.applyAsLong(state);
            }
            return rendered;
        }
    }
}
