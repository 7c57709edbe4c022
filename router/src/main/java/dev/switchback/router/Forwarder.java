package dev.switchback.router;

import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.router.AgentLink.Outcome;
import io.micrometer.core.instrument.Counter;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gets a call served by one of a shard's agents, trying again for as long as that is safe. One for each event loop. */
final class Forwarder {
    // An agent that says "not now" for this long may be the only one that is cut off from the shard.
    private static final Duration REFUSING_BEFORE_NEXT_AGENT = Duration.ofMillis(200);
    private static final String MIRROR_UNAVAILABLE = "mirror_unavailable";
    private static final int HTTP2_WINDOW_BYTES = 1 << 20;

    private final Vertx vertx;
    private final HttpClient http;
    private final String token;
    private final Routes routes;
    private final Limits limits;
    private final Counter staleRejections;
    private final Counter retries;
    private final Map<String, AgentLink> links = new HashMap<>();
    private final Allowance<ShardKey> allowance;

    /** What may be done when a call's answer is lost. */
    enum Safety {
        /** Sent again, also when the agent has lost the store's answer. */
        READ,
        /** Sent again, but an agent that says "unknown" has the last word. */
        SETTLE,
        /** Never sent again. */
        WRITE
    }

    /**
     * Something to ask of a shard.
     *
     * @param stamp is run for each attempt, because a move that starts or ends numbers the shards anew
     */
    record ShardCall(String dataset, String path, Safety safety, Function<DatasetRoutes, Stamped> stamp) {
        boolean write() {
            return safety == Safety.WRITE;
        }
    }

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

    private record ShardKey(String dataset, int shard) {}

    Forwarder(NodeServer server, String token, Routes routes, Limits limits) {
        this.vertx = server.vertx();
        this.token = token;
        this.routes = routes;
        this.limits = limits;
        this.allowance = new Allowance<>(limits.requestsPerShard());
        this.staleRejections = server.metrics().counter("switchback.router.stale.rejections");
        this.retries = server.metrics().counter("switchback.router.retries");
        this.http = vertx.createHttpClient(new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2KeepAliveTimeout(0)
                .setConnectTimeout(Math.toIntExact(limits.readTimeout().toMillis()))
                .setHttp2ConnectionWindowSize(HTTP2_WINDOW_BYTES)
                .setInitialSettings(new Http2Settings().setInitialWindowSize(HTTP2_WINDOW_BYTES)));
    }

    /** Fails with {@link Refused}, or with a {@link ProblemException}: 503 if not applied, 504 if it may have been. */
    Future<Served> forward(ShardCall call, Budget.Share share) {
        DatasetRoutes current = routes.of(call.dataset());
        Stamped first = call.stamp().apply(current);
        return allowance.run(new ShardKey(call.dataset(), first.shard()), () -> {
            Attempts attempts = new Attempts(call, share);
            Steps.guarded(attempts.result, () -> attempts.send(current, first));
            return attempts.result.future();
        });
    }

    /** The agent that is {@code skip} places down the list of those believed up, or of all if none is. */
    private AgentLink choose(List<String> agents, int skip) {
        AgentLink best = link(agents.getFirst());
        if (skip == 0 && best.isBelievedUp()) {
            return best;
        }
        List<AgentLink> all = agents.stream().map(this::link).toList();
        List<AgentLink> up = all.stream().filter(AgentLink::isBelievedUp).toList();
        List<AgentLink> candidates = up.isEmpty() ? all : up;
        return candidates.get(skip % candidates.size());
    }

    private AgentLink link(String url) {
        return links.computeIfAbsent(url, _ -> new AgentLink(vertx, http, URI.create(url), token, limits));
    }

    private final class Attempts {
        private final Promise<Served> result = Promise.promise();
        private final Backoff backoff = new Backoff(limits.retryFor());
        private final ShardCall call;
        private final Budget.Share share;
        private Duration passOverAfter = REFUSING_BEFORE_NEXT_AGENT;
        private @Nullable Problem mirrorUnavailable;
        private int agentsSkipped;

        /** A read leaves a hanging agent early only once. Where all of them are slow, it would never wait for an answer. */
        private boolean lostOnce;

        Attempts(ShardCall call, Budget.Share share) {
            this.call = call;
            this.share = share;
        }

        private void next() {
            DatasetRoutes current = routes.of(call.dataset());
            send(current, call.stamp().apply(current));
        }

        void send(DatasetRoutes current, Stamped stamped) {
            List<String> agents = current.shards().get(stamped.shard()).agents();
            if (agents.isEmpty()) {
                retryLater(stamped, "no agent serves the shard");
                return;
            }
            AgentLink agent = choose(agents, agentsSkipped);
            boolean believedUp = agent.isBelievedUp();
            agent.call(call.path(), stamped.message(), call.safety(), !lostOnce, share)
                    .onSuccess(outcome -> Steps.guarded(result, () -> {
                        // An agent that has just gone down has left the list, and the next one has its place.
                        int skip = believedUp && !agent.isBelievedUp() ? 0 : 1;
                        decide(outcome, current.shapedAt(), stamped, skip);
                    }));
        }

        private void decide(Outcome outcome, Epoch shapedAt, Stamped stamped, int skip) {
            switch (outcome) {
                case Outcome.Answered(DataReply.Served(var results)) ->
                    result.complete(new Served(results, stamped.routes()));
                case Outcome.Answered(DataReply.Stale(var inStore)) -> followStore(inStore, shapedAt, stamped);
                case Outcome.Answered(DataReply.Failed(var problem)) -> failed(problem, stamped);
                case Outcome.NotTaken(var why) -> {
                    agentsSkipped += skip;
                    retryLater(stamped, why);
                }
                case Outcome.Lost(var why) -> lost(stamped, why, skip);
                case Outcome.NoRoom() when call.write() -> lost(stamped, "the router had no room for the reply", skip);
                // Fetching the reply again would add to the very load that left no room for it.
                case Outcome.NoRoom() -> result.fail(Budget.overloaded());
            }
        }

        private void followStore(List<Route> inStore, Epoch shapedAt, Stamped stamped) {
            staleRejections.increment();
            routes.learn(call.dataset(), shapedAt, stamped.shard(), inStore);
            DatasetRoutes current = routes.of(call.dataset());
            Stamped again = call.stamp().apply(current);
            // This cannot spin, because each turn needs a newer route.
            if (!again.routes().equals(stamped.routes())) {
                retries.increment();
                send(current, again);
            } else {
                retryLater(stamped, "the shard has not yet reached the router's epoch");
            }
        }

        private void failed(Problem problem, Stamped stamped) {
            if (problem.status() == 503) {
                if (problem.code().equals(MIRROR_UNAVAILABLE)) {
                    mirrorUnavailable = problem;
                }
                if (backoff.elapsed().compareTo(passOverAfter) >= 0) {
                    passOverAfter = backoff.elapsed().plus(REFUSING_BEFORE_NEXT_AGENT);
                    agentsSkipped++;
                }
                retryLater(stamped, problem.detail());
            } else if (call.write()
                    ? problem.status() >= 500
                    : problem.status() == 504 && call.safety() == Safety.READ) {
                lost(stamped, problem.detail(), 1);
            } else {
                result.fail(new Refused(problem, stamped.routes()));
            }
        }

        private void lost(Stamped stamped, String why, int skip) {
            if (call.write()) {
                result.fail(new ProblemException(
                        504, "outcome_unknown", "the write may or may not have been applied: " + why));
            } else {
                lostOnce = true;
                agentsSkipped += skip;
                retryLater(stamped, why);
            }
        }

        private void retryLater(Stamped stamped, String why) {
            if (!backoff.isOver()) {
                retries.increment();
                vertx.setTimer(backoff.pauseMillis(), _ -> Steps.guarded(result, this::next));
            } else if (mirrorUnavailable != null) {
                // It tells the operator what to do, so it outranks whatever a spare agent said after it.
                result.fail(new ProblemException(mirrorUnavailable));
            } else {
                result.fail(new ProblemException(
                        503,
                        "unavailable",
                        "shard " + stamped.shard() + " is unavailable"
                                + (call.write() ? ", and nothing was applied: " : ": ") + why));
            }
        }
    }
}
