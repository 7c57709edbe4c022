package dev.switchback.router;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.ChannelFormat;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.router.AgentLink.Outcome;
import io.micrometer.core.instrument.Counter;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets a call served by one of a shard's or an index's agents, trying again for as long as that is safe. One for each event loop. */
final class Forwarder {
    // An agent that says "not now" for this long may be the only one that is cut off from the shard.
    private static final Duration REFUSING_BEFORE_NEXT_AGENT = Duration.ofMillis(200);

    private static final Set<String> NOT_SENT_AGAIN =
            Set.of(Budget.OVERLOADED, DataReply.RECORD_OVERLOADED, WhenDown.SUSPENDED);

    private final Vertx vertx;
    private final Routes routes;
    private final Limits limits;
    private final Counter staleRejections;
    private final Counter retries;
    private final AgentLinks links;
    private final EarlyConnections early;
    private final Allowance<ShardKey> allowance;
    private final Allowance<String> searchAllowance;
    private final Retries paced;

    /**
     * Something to ask of a shard.
     *
     * @param stamp is run for each attempt, because a move that starts or ends numbers the shards anew
     */
    record ShardCall(String dataset, String path, Safety safety, Function<DatasetRoutes, Stamped> stamp) {}

    /** One attempt's message, with the routes of the slices that it concerns. */
    record Stamped(int shard, List<Route> routes, Object message) {}

    /** The results, and the routes that were stamped on the attempt that got them. */
    record Served(List<RecordResult> results, List<Route> routes) {}

    /** The shard's own refusal, such as "not found", which like a success was given under certain routes. */
    static final class Refused extends RuntimeException {
        private static final long serialVersionUID = 1;
        final transient Problem problem;
        final transient List<Route> routes;

        Refused(Problem problem, List<Route> routes) {
            super(problem.code(), null, false, false);
            this.problem = problem;
            this.routes = routes;
        }
    }

    private record ShardKey(String dataset, int shard) {
        @Override
        public String toString() {
            return "shard " + shard + " of " + dataset;
        }
    }

    Forwarder(NodeServer server, NodeConfig config, Routes routes, Limits limits, ChannelFormat format) {
        this.vertx = server.vertx();
        this.routes = routes;
        this.limits = limits;
        this.allowance = new Allowance<>();
        this.searchAllowance = new Allowance<>(SearchRequest.STALL_LIMIT);
        this.paced = new Retries(vertx);
        this.staleRejections = server.metrics().counter("switchback.router.stale.rejections");
        this.retries = server.metrics().counter("switchback.router.retries");
        this.links = new AgentLinks(server, config, limits, format);
        this.early = new EarlyConnections(agent -> links.link(agent).connect());
    }

    /** Call it on its loop. It ends once the agents of the routes that {@code firstRoutes} brings have been tried, and goes on with later routes. */
    CompletableFuture<?> connectAhead(CompletableFuture<?> firstRoutes) {
        Context loop = vertx.getOrCreateContext();
        routes.watch(() -> loop.runOnContext(_ -> {
            var _ = early.follow(routes.table());
        }));
        return Future.fromCompletionStage(firstRoutes, loop)
                .transform(_ -> early.follow(routes.table()))
                .toCompletionStage()
                .toCompletableFuture();
    }

    void requireRoom(String dataset, int shard, boolean write, Budget.Share share) {
        allowance.requireRoom(new ShardKey(dataset, shard), write, share);
    }

    /** Fails with {@link Refused}, or with a {@link ProblemException}: 503 if not applied, 504 if it may have been. */
    Future<Served> forward(ShardCall call, Budget.Share share) {
        ShardAttempts attempts = new ShardAttempts(call, share);
        return allowance.run(
                new ShardKey(call.dataset(), attempts.stamped.shard()),
                call.safety() == Safety.WRITE,
                share,
                () -> attempts.start(attempts::sendStamped));
    }

    /** Fails with a {@link ProblemException}. */
    Future<SearchReply> search(SearchRequest request, Budget.Share share) {
        SearchAttempts attempts = new SearchAttempts(request, share);
        return searchAllowance.run(request.index(), false, share, () -> attempts.start(attempts::next));
    }

    /**
     * For the SQL port, whose sessions each have one call at most, and which must not be shed once they have committed. Fails with a
     * {@link ProblemException}.
     */
    Future<DataReply> ask(String dataset, int shard, String path, Safety safety, Object message, Budget.Share share) {
        PortAttempts attempts = new PortAttempts(new ShardKey(dataset, shard), path, safety, message, share);
        return attempts.start(attempts::next);
    }

    /** The choice of an agent, and of whether to try again, which is the same for every kind of call. */
    private abstract class Attempts<T> {
        final Promise<T> result = Promise.promise();
        private Backoff backoff = new Backoff(limits.retryFor());
        private final String path;
        private final Safety safety;
        final Budget.Share share;
        private Duration passOverAfter = REFUSING_BEFORE_NEXT_AGENT;
        private @Nullable Problem ofOtherStore;
        private int agentsSkipped;

        /** A read leaves a hanging agent early only once. Where all of them are slow, it would never wait for an answer. */
        private boolean lostOnce;

        Attempts(String path, Safety safety, Budget.Share share) {
            this.path = path;
            this.safety = safety;
            this.share = share;
        }

        /** Makes an attempt, by the routes of the moment. */
        abstract void next();

        abstract void answered(Record reply);

        abstract RuntimeException refusal(Problem problem);

        /** What the last attempt was for, as a message names it. */
        abstract String subject();

        /** Equal for the calls that are likely to be turned away together. */
        abstract Object target();

        /** Ends once a read would show what became of a write whose answer is lost. */
        Future<?> untilReadsTell() {
            return Future.succeededFuture();
        }

        void served() {
            paced.release(List.of(target(), safety));
        }

        Future<T> start(Runnable first) {
            GuardedSteps.guarded(result, first);
            return result.future();
        }

        /** What is sent to an agent that has stopped cannot be taken back, so a call first waits to hear from a quiet one. */
        void send(List<String> agents, Object message) {
            AgentLink first = agents.size() > 1 ? links.choose(agents, agentsSkipped) : null;
            if (first != null && first.isQuiet()) {
                first.untilHeardOrDown().onComplete(_ -> GuardedSteps.guarded(result, () -> sendNow(agents, message)));
            } else {
                sendNow(agents, message);
            }
        }

        private void sendNow(List<String> agents, Object message) {
            share.requireClient();
            if (agents.isEmpty()) {
                retryLater("no agent serves it");
                return;
            }
            AgentLink agent = links.choose(agents, agentsSkipped);
            boolean believedUp = agent.isBelievedUp();
            agent.call(path, message, safety, timeout(), !lostOnce, share)
                    // An agent that has just gone down has left the list, and the next one has its place.
                    .onSuccess(outcome -> GuardedSteps.guarded(
                            result, () -> decide(outcome, believedUp && !agent.isBelievedUp() ? 0 : 1)));
        }

        private Duration timeout() {
            // An agent keeps a ticket waiting for the other store as long as a write, and then says why.
            return safety == Safety.READ ? limits.readTimeoutAfter(backoff.elapsed()) : limits.writeTimeout();
        }

        private void decide(Outcome outcome, int skip) {
            switch (outcome) {
                case Outcome.Answered(DataReply.Failed(var problem)) -> failed(problem);
                case Outcome.Answered(var reply) -> answered(reply);
                case Outcome.NotTaken(var why) -> {
                    agentsSkipped += skip;
                    retryLater(why);
                }
                case Outcome.Lost(var why) -> lost(why, skip);
                case Outcome.NoRoom() when write() -> lost("the router had no room for the reply", skip);
                // Fetching the reply again would add to the very load that left no room for it.
                case Outcome.NoRoom() -> result.fail(Budget.overloaded());
            }
        }

        private void failed(Problem problem) {
            if (NOT_SENT_AGAIN.contains(problem.code())) {
                // Sending it again and again would multiply the load that the agent is shedding, or hold room through
                // an outage.
                result.fail(new ProblemException(problem));
            } else if (problem.status() == 503) {
                if (problem.code().equals(Blocker.MIRROR_UNAVAILABLE)
                        || problem.code().equals(SettleRequest.BACKLOG)) {
                    ofOtherStore = problem;
                }
                boolean onlyBusy = problem.code().equals(DataReply.SHARD_BUSY)
                        && !problem.detail().endsWith(DataReply.NOTHING_SERVED);
                if (!onlyBusy && backoff.elapsed().compareTo(passOverAfter) >= 0) {
                    passOverAfter = backoff.elapsed().plus(REFUSING_BEFORE_NEXT_AGENT);
                    agentsSkipped++;
                }
                retryLater(problem.detail());
            } else if (write() ? problem.status() >= 500 : problem.status() == 504 && safety != Safety.SETTLE) {
                lost(problem.detail(), 1);
            } else {
                result.fail(refusal(problem));
                served();
            }
        }

        private void lost(String why, int skip) {
            if (write()) {
                untilReadsTell()
                        .onComplete(_ -> result.fail(new ProblemException(
                                504, "outcome_unknown", "the write may or may not have been applied: " + why)));
            } else {
                if (safety == Safety.SEARCH && !lostOnce) {
                    // Its agent may rightly have held it for longer than tries go on.
                    backoff = new Backoff(limits.retryFor());
                }
                lostOnce = true;
                agentsSkipped += skip;
                retryLater(why);
            }
        }

        void retryLater(String why) {
            if (backoff.isOver()) {
                giveUp(why);
                return;
            }
            vertx.setTimer(
                    backoff.pauseMillis(),
                    _ -> paced.inTurn(
                            List.of(target(), safety),
                            limits.retryFor().minus(backoff.elapsed()),
                            () -> {
                                retries.increment();
                                GuardedSteps.guarded(result, this::next);
                            },
                            () -> giveUp(why)));
        }

        private void giveUp(String why) {
            if (ofOtherStore != null) {
                // It tells the operator or the client what to do, so it outranks whatever a spare agent said after it.
                result.fail(new ProblemException(ofOtherStore));
            } else {
                result.fail(new ProblemException(
                        503,
                        "unavailable",
                        subject() + " is unavailable" + (write() ? ", and nothing was applied: " : ": ") + why));
            }
        }

        private boolean write() {
            return safety.writes();
        }
    }

    private final class ShardAttempts extends Attempts<Served> {
        private final ShardCall call;
        private DatasetRoutes current;
        private Stamped stamped;

        ShardAttempts(ShardCall call, Budget.Share share) {
            super(call.path(), call.safety(), share);
            this.call = call;
            this.current = routes.of(call.dataset());
            this.stamped = call.stamp().apply(current);
        }

        @Override
        void next() {
            restamp();
            sendStamped();
        }

        @Override
        void answered(Record reply) {
            if (reply instanceof DataReply.Stale(var inStore)) {
                followStore(inStore);
            } else {
                result.complete(new Served(((DataReply.Served) reply).results(), stamped.routes()));
                served();
            }
        }

        @Override
        RuntimeException refusal(Problem problem) {
            return new Refused(problem, stamped.routes());
        }

        @Override
        String subject() {
            return "shard " + stamped.shard();
        }

        @Override
        Object target() {
            return new ShardKey(call.dataset(), stamped.shard());
        }

        /** A move's new store may still hold it open for an agent that is gone, though the old one has taken it. */
        @Override
        Future<?> untilReadsTell() {
            LayoutId old = current.layouts().getFirst().id();
            if (current.slicing().target() == null
                    || stamped.routes().stream()
                            .allMatch(route -> route.authority().equals(old))) {
                return super.untilReadsTell();
            }
            PortRequest outlast =
                    new PortRequest(call.dataset(), stamped.shard(), List.of(), new PortRequest.Outlast());
            return OnTheLoop.within(
                    vertx,
                    limits.retryFor(),
                    ask(call.dataset(), stamped.shard(), PortRequest.PATH, Safety.READ, outlast, share));
        }

        private void followStore(List<Route> inStore) {
            staleRejections.increment();
            routes.learn(call.dataset(), current.shapedAt(), stamped.shard(), inStore);
            List<Route> rejected = stamped.routes();
            restamp();
            // This cannot spin, because each turn needs a newer route.
            if (!stamped.routes().equals(rejected)) {
                retries.increment();
                sendStamped();
            } else {
                retryLater("the shard has not yet reached the router's epoch");
            }
        }

        private void restamp() {
            current = routes.of(call.dataset());
            stamped = call.stamp().apply(current);
        }

        private void sendStamped() {
            send(current.shards().get(stamped.shard()).agents(), stamped.message());
        }
    }

    private final class PortAttempts extends Attempts<DataReply> {
        private final ShardKey shard;
        private final Object message;

        PortAttempts(ShardKey shard, String path, Safety safety, Object message, Budget.Share share) {
            super(path, safety, share);
            this.shard = shard;
            this.message = message;
        }

        /** The session may be of another numbering than the routes. Only an agent can say what became of it. */
        @Override
        void next() {
            List<DatasetRoutes.ShardRoutes> shards = routes.of(shard.dataset()).shards();
            send(shards.get(shard.shard() % shards.size()).agents(), message);
        }

        @Override
        void answered(Record reply) {
            result.complete((DataReply) reply);
            served();
        }

        @Override
        RuntimeException refusal(Problem problem) {
            return new ProblemException(problem);
        }

        @Override
        String subject() {
            return shard.toString();
        }

        @Override
        Object target() {
            return shard;
        }
    }

    private final class SearchAttempts extends Attempts<SearchReply> {
        private final SearchRequest request;

        SearchAttempts(SearchRequest request, Budget.Share share) {
            super(SearchRequest.PATH, Safety.SEARCH, share);
            this.request = request;
        }

        @Override
        void next() {
            send(routes.index(request.index()).agents(), request);
        }

        @Override
        void answered(Record reply) {
            result.complete((SearchReply) reply);
            served();
        }

        @Override
        RuntimeException refusal(Problem problem) {
            return new ProblemException(problem);
        }

        @Override
        String subject() {
            return "index '" + request.index() + "'";
        }

        @Override
        Object target() {
            return request.index();
        }
    }
}
