package dev.switchback.router;

import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.router.BackendCall.Outcome;
import io.micrometer.core.instrument.Counter;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Sends a service's requests to the backend of the store that has the authority. Routes only say whom to ask first: a
 * backend that is not the authority answers 421, having done nothing. One for each event loop.
 */
final class ServiceProxy {
    private static final int CONNECTIONS_PER_BACKEND = 128;
    // Shorter than common servers keep an idle connection. A write sent just as they close it has an unknown outcome.
    private static final int KEEP_ALIVE_SECONDS = 1;
    // Not PUT and DELETE: the first attempt could land after the second, and after a later write too.
    private static final Set<HttpMethod> REPEATABLE = Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

    private final Vertx vertx;
    private final HttpClient http;
    private final Routes routes;
    private final Limits limits;
    private final Allowance<String> allowance;
    private final Counter retries;

    ServiceProxy(NodeServer server, Routes routes, Limits limits) {
        this.vertx = server.vertx();
        this.routes = routes;
        this.limits = limits;
        this.allowance = new Allowance<>();
        this.retries = server.metrics().counter("switchback.router.retries");
        this.http = vertx.createHttpClient(
                new HttpClientOptions()
                        .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
                        .setMaxHeaderSize(Limits.REPLY_HEADER_BYTES),
                new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_BACKEND));
    }

    /** Sets the reply's status and headers, and gives its body. */
    Future<Buffer> forward(HttpServerRequest request, ServiceTarget target, byte[] body, Budget.Share share) {
        Attempts attempts = new Attempts(request, target, Buffer.buffer(body), share);
        return allowance.run(target.service().name(), attempts.write, share, () -> {
            GuardedSteps.guarded(attempts.result, attempts::next);
            return attempts.result.future();
        });
    }

    private final class Attempts {
        private final Promise<Buffer> result = Promise.promise();
        private final Backoff backoff = new Backoff(limits.retryFor());
        private final HttpServerRequest request;
        private final ServiceTarget target;
        private final Buffer body;
        private final Budget.Share share;
        private final boolean write;
        private final Set<String> askedThisRound = new HashSet<>();
        private final Map<String, String> reasons = new TreeMap<>();
        private boolean leftOnce;

        Attempts(HttpServerRequest request, ServiceTarget target, Buffer body, Budget.Share share) {
            this.request = request;
            this.target = target;
            this.body = body;
            this.share = share;
            this.write = !REPEATABLE.contains(request.method());
        }

        void next() {
            share.requireClient();
            ServiceSpec service = routes.service(target.service().name()).orElse(target.service());
            DatasetRoutes current = routes.of(service.dataset());
            Route route = routeIn(current);
            Optional<LayoutName> authority = current.layout(route.authority());
            Optional<String> store = Stream.concat(
                            Stream.concat(authority.stream(), current.layouts().stream())
                                    .map(LayoutName::store),
                            service.backends().keySet().stream())
                    .filter(name -> service.backends().containsKey(name) && !askedThisRound.contains(name))
                    .findFirst();
            if (store.isPresent()) {
                MultiMap stamp = HttpHeaders.headers()
                        .set(RecordBodies.EPOCH, route.epoch().toString());
                Stream.concat(authority.stream(), current.layouts().stream())
                        .filter(layout -> store.get().equals(layout.store()))
                        .findFirst()
                        .ifPresent(layout -> stamp.set(RecordBodies.LAYOUT, layout.name()));
                send(
                        store.get(),
                        URI.create(Objects.requireNonNull(service.backends().get(store.get()))),
                        stamp);
            } else if (backoff.isOver()) {
                throw new ProblemException(
                        503,
                        "unavailable",
                        "no backend of " + service.name() + " took the request, and nothing was applied: "
                                + String.join("; ", reasons.values()));
            } else {
                askedThisRound.clear();
                vertx.setTimer(backoff.pauseMillis(), _ -> GuardedSteps.guarded(result, this::next));
            }
        }

        private void send(String store, URI base, MultiMap stamp) {
            boolean tls = "https".equalsIgnoreCase(base.getScheme());
            RequestOptions options = new RequestOptions()
                    .setMethod(request.method())
                    .setSsl(tls)
                    .setHost(base.getHost())
                    .setPort(base.getPort() >= 0 ? base.getPort() : tls ? 443 : 80)
                    .setURI(base.getRawPath().replaceFirst("/$", "") + target.uri())
                    .setHeaders(ProxyHeaders.toBackend(request).addAll(stamp))
                    .setConnectTimeout(limits.suspectAfter().multipliedBy(2).toMillis());
            BackendCall call = new BackendCall("the backend for " + store, write, share);
            Future<Outcome> outcome = call.send(http, options, body);
            long timeout = vertx.setTimer(
                    limits.clientTimeout().toMillis(),
                    _ -> call.giveUp(
                            "did not answer in " + limits.clientTimeout().toMillis() + " ms"));
            long watch =
                    write ? -1 : vertx.setPeriodic(limits.suspectAfter().toMillis(), _ -> leaveIfInVain(call, store));
            askedThisRound.add(store);
            outcome.onSuccess(ended -> {
                vertx.cancelTimer(timeout);
                vertx.cancelTimer(watch);
                GuardedSteps.guarded(result, () -> decide(ended, store, stamp));
            });
        }

        private void decide(Outcome outcome, String store, MultiMap stamp) {
            switch (outcome) {
                case Outcome.Answered(int status, MultiMap headers, Buffer reply) -> {
                    request.response()
                            .setStatusCode(status)
                            .headers()
                            .addAll(ProxyHeaders.endToEnd(headers))
                            .addAll(stamp);
                    result.complete(reply);
                }
                case Outcome.NotTaken(String why) -> retry(store, why);
                case Outcome.Lost(String why) when write -> throw unknown(why);
                case Outcome.Lost(String why) -> retry(store, why);
                case Outcome.Dropped(ProblemException why)
                when write ->
                    throw unknown(
                            why.problem().code().equals(Budget.OVERLOADED)
                                    ? "the router had no room for the reply"
                                    : why.problem().detail());
                case Outcome.Dropped(ProblemException why) -> throw why;
            }
        }

        private void retry(String store, String why) {
            reasons.put(store, why);
            retries.increment();
            next();
        }

        /** A backend whose store has been detached may never answer. */
        private void leaveIfInVain(BackendCall call, String store) {
            try {
                DatasetRoutes current = routes.of(target.service().dataset());
                boolean isAuthority = current.layout(routeIn(current).authority())
                        .map(layout -> store.equals(layout.store()))
                        .orElse(true);
                // Only once: the routes may be stale, and the backend merely slow.
                if (!isAuthority && !leftOnce) {
                    leftOnce = true;
                    askedThisRound.retainAll(Set.of(store));
                    call.giveUp("is slow, and the routes point elsewhere");
                }
            } catch (ProblemException released) {
                call.giveUp("is slow, and the dataset has been released");
            }
        }

        private Route routeIn(DatasetRoutes current) {
            return current.routeOf(current.slicing().sliceOfPlacement(target.key()));
        }

        private static ProblemException unknown(String why) {
            return new ProblemException(504, "outcome_unknown", "the request may or may not have been applied: " + why);
        }
    }
}
