package dev.switchback.router;

import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.search.Bookmark;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits requests, hands each to an {@link AdmittedRequest}, a {@link SearchExchange} or the {@link ServiceProxy}, and sends its reply or problem. One for each event loop. */
final class RecordApi implements Handler<HttpServerRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(RecordApi.class);

    /** Under overload nearly every reply is this one. */
    private static final byte[] SHED = Json.bytes(Allowance.SHED);

    private final RollMembership roll;
    private final Routes routes;
    private final Budget budget;
    private final Forwarder forwarder;
    private final ServiceProxy services;
    private final SlowClients slowClients;
    private final Turnstile turnstile;
    private final MeterRegistry metrics;
    private final Map<Integer, Timer> timersByStatus = new HashMap<>();

    RecordApi(
            RollMembership roll,
            Routes routes,
            Budget budget,
            Forwarder forwarder,
            ServiceProxy services,
            SlowClients slowClients,
            Turnstile turnstile,
            MeterRegistry metrics) {
        this.roll = roll;
        this.routes = routes;
        this.budget = budget;
        this.forwarder = forwarder;
        this.services = services;
        this.slowClients = slowClients;
        this.turnstile = turnstile;
        this.metrics = metrics;
    }

    @Override
    public void handle(HttpServerRequest request) {
        long startNanos = System.nanoTime();
        Budget.Share share;
        try {
            turnstile.requireFresh(request);
            share = budget.admit(request.response()::closed);
        } catch (ProblemException overloaded) {
            var _ = send(request, problem(request, overloaded), startNanos);
            return;
        }
        Future<Buffer> reply;
        try {
            reply = serve(request, share);
        } catch (RuntimeException refused) {
            reply = Future.failedFuture(refused);
        }
        reply.transform((body, failure) -> watched(
                        request, share, send(request, failure == null ? body : problem(request, failure), startNanos)))
                .onComplete((_, _) -> share.release());
    }

    private Future<Buffer> serve(HttpServerRequest request, Budget.Share share) {
        // After admission, so that a shutdown which sees an empty budget has seen the last request.
        roll.requireServing();
        String path = Objects.requireNonNullElse(request.path(), "");
        Optional<Target> target = Target.parse(path);
        if (target.isPresent()) {
            Future<Buffer> reply = serveRecords(request, target.get(), share);
            return isRead(request)
                    ? reply
                    : reply.andThen(_ -> request.response()
                            .putHeader(Bookmark.HEADER, Bookmarks.next().toString()));
        }
        return SearchExchange.indexIn(path)
                .map(index -> search(request, index, share))
                .orElseGet(() -> proxy(request, path, share));
    }

    private Future<Buffer> proxy(HttpServerRequest request, String path, Budget.Share share) {
        ServiceTarget target = ServiceTarget.match(routes.services(), path, request.query())
                .orElseThrow(() -> new ProblemException(
                        404,
                        "no_such_path",
                        "no service has this path, and records are at /v1/datasets/{dataset}/records/{key}"));
        return body(request, share).compose(body -> services.forward(request, target, body, share));
    }

    private Future<Buffer> serveRecords(HttpServerRequest request, Target target, Budget.Share share) {
        String method = allowedMethod(request, target.resource().methods);
        AdmittedRequest exchange = new AdmittedRequest(request, target, routes, forwarder, share);
        return switch (target.resource()) {
            case LIST -> exchange.list();
            case ROUTES -> exchange.routes();
            case BATCH -> body(request, share).compose(exchange::batch);
            case SETTLE -> body(request, share).compose(exchange::settle);
            case RECORD -> {
                exchange.requireRoom(!isRead(request));
                yield switch (method) {
                    case "PUT", "PATCH" ->
                        body(request, share)
                                .compose(body -> exchange.write(Kind.valueOf(method), JsonBody.record(body)));
                    case "DELETE" -> exchange.write(Kind.DELETE, null);
                    default -> exchange.get();
                };
            }
        };
    }

    private Future<Buffer> search(HttpServerRequest request, String index, Budget.Share share) {
        allowedMethod(request, SearchExchange.METHODS);
        var _ = routes.index(index);
        return body(request, share)
                .compose(body -> forwarder.search(SearchExchange.request(index, request, body), share))
                .map(reply -> SearchExchange.reply(reply, request.response()));
    }

    private static String allowedMethod(HttpServerRequest request, List<String> allowed) {
        String method = request.method().name();
        if (!allowed.contains(method)) {
            request.response().putHeader(HttpHeaders.ALLOW, String.join(", ", allowed));
            throw new ProblemException(405, "method_not_allowed", "this path does not take " + method);
        }
        return method;
    }

    private Future<byte[]> body(HttpServerRequest request, Budget.Share share) {
        return Upload.read(request, share, slowClients);
    }

    private Buffer problem(HttpServerRequest request, Throwable failure) {
        HttpServerResponse response = request.response();
        Problem problem = switch (failure) {
            case ProblemException known -> known.problem();
            case Forwarder.Refused refused -> refused.problem;
            default -> {
                LOG.error("request failed", failure);
                yield Problem.of(504, "outcome_unknown", "the router failed; see its log");
            }
        };
        if (problem.code().equals(Budget.OVERLOADED)) {
            turnstile.noteRefused(request);
        }
        if (problem.status() == 503) {
            response.putHeader(HttpHeaders.RETRY_AFTER, "1");
        }
        response.setStatusCode(problem.status()).putHeader(HttpHeaders.CONTENT_TYPE, Problem.MEDIA_TYPE);
        return Buffer.buffer(problem.equals(Allowance.SHED) ? SHED : Json.bytes(problem));
    }

    /** Ends once the reply has left the router's memory. */
    private Future<Void> send(HttpServerRequest request, Buffer body, long startNanos) {
        timersByStatus
                .computeIfAbsent(
                        request.response().getStatusCode(),
                        status -> metrics.timer("switchback.router.requests", "status", status.toString()))
                .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return NodeServer.end(request, body);
    }

    private Future<Void> watched(HttpServerRequest request, Budget.Share share, Future<Void> written) {
        if (written.isComplete()) {
            return written;
        }
        share.keepOnlyBytes();
        Promise<Void> over = Promise.promise();
        Runnable hangUp = () -> {
            var _ = request.connection().close();
            over.tryComplete();
        };
        // To drop a write's reply would leave its outcome unknown, so that one has all its time.
        SlowClients.Transfer transfer = slowClients.watch(share, isRead(request) ? hangUp : () -> {}, hangUp);
        written.onComplete((_, _) -> over.tryComplete());
        return over.future().andThen(_ -> transfer.end());
    }

    private static boolean isRead(HttpServerRequest request) {
        return request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    }
}
