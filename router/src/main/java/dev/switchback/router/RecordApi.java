package dev.switchback.router;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.Operation.Kind;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits requests, hands each to an {@link Exchange}, a {@link SearchExchange} or the {@link ServiceProxy}, and sends its reply or problem. One for each event loop. */
final class RecordApi implements Handler<RoutingContext> {
    private static final Logger LOG = LoggerFactory.getLogger(RecordApi.class);

    private final Roll roll;
    private final Routes routes;
    private final Budget budget;
    private final Forwarder forwarder;
    private final ServiceProxy services;
    private final Limits limits;
    private final MeterRegistry metrics;
    private final Map<Integer, Timer> timersByStatus = new HashMap<>();

    RecordApi(
            Roll roll,
            Routes routes,
            Budget budget,
            Forwarder forwarder,
            ServiceProxy services,
            Limits limits,
            MeterRegistry metrics) {
        this.roll = roll;
        this.routes = routes;
        this.budget = budget;
        this.forwarder = forwarder;
        this.services = services;
        this.limits = limits;
        this.metrics = metrics;
    }

    @Override
    public void handle(RoutingContext context) {
        long startNanos = System.nanoTime();
        Budget.Share share;
        try {
            share = budget.admit();
        } catch (ProblemException overloaded) {
            var _ = send(context, problem(context.response(), overloaded), startNanos);
            return;
        }
        Future.succeededFuture()
                .compose(_ -> serve(context, share))
                .otherwise(failure -> problem(context.response(), failure))
                .compose(body -> send(context, body, startNanos))
                .onComplete(_ -> share.release());
    }

    private Future<Buffer> serve(RoutingContext context, Budget.Share share) {
        // After admission, so that a shutdown which sees an empty budget has seen the last request.
        roll.requireServing();
        String path = Objects.requireNonNullElse(context.request().path(), "");
        return Target.parse(path)
                .map(target -> serveRecords(context, target, share))
                .or(() -> SearchExchange.indexIn(path).map(index -> search(context, index, share)))
                .orElseGet(() -> proxy(context, path, share));
    }

    private Future<Buffer> proxy(RoutingContext context, String path, Budget.Share share) {
        ServiceTarget target = ServiceTarget.match(
                        routes.services(), path, context.request().query())
                .orElseThrow(() -> new ProblemException(
                        404,
                        "no_such_path",
                        "no service has this path, and records are at /v1/datasets/{dataset}/records/{key}"));
        return body(context, share).compose(body -> services.forward(context.request(), target, body, share));
    }

    private Future<Buffer> serveRecords(RoutingContext context, Target target, Budget.Share share) {
        String method = allowedMethod(context, target.resource().methods);
        Exchange exchange = new Exchange(context.request(), target, routes, forwarder, share);
        return switch (target.resource()) {
            case LIST -> exchange.list();
            case ROUTES -> exchange.routes();
            case BATCH -> body(context, share).compose(exchange::batch);
            case SETTLE -> body(context, share).compose(exchange::settle);
            case RECORD ->
                switch (method) {
                    case "PUT", "PATCH" ->
                        body(context, share)
                                .compose(body -> exchange.write(Kind.valueOf(method), JsonBody.record(body)));
                    case "DELETE" -> exchange.write(Kind.DELETE, null);
                    default -> exchange.get();
                };
        };
    }

    private Future<Buffer> search(RoutingContext context, String index, Budget.Share share) {
        allowedMethod(context, SearchExchange.METHODS);
        var _ = routes.index(index);
        return body(context, share)
                .compose(body -> forwarder.search(SearchExchange.request(index, context.request(), body), share))
                .map(reply -> SearchExchange.reply(reply, context.response()));
    }

    private static String allowedMethod(RoutingContext context, List<String> allowed) {
        String method = context.request().method().name();
        if (!allowed.contains(method)) {
            context.response().putHeader(HttpHeaders.ALLOW, String.join(", ", allowed));
            throw new ProblemException(405, "method_not_allowed", "this path does not take " + method);
        }
        return method;
    }

    private Future<byte[]> body(RoutingContext context, Budget.Share share) {
        return Upload.read(context.vertx(), context.request(), share, limits.clientTimeout());
    }

    private static Buffer problem(HttpServerResponse response, Throwable failure) {
        Problem problem = switch (failure) {
            case ProblemException known -> known.problem();
            case Forwarder.Refused refused -> refused.problem;
            default -> {
                LOG.error("request failed", failure);
                yield Problem.of(504, "outcome_unknown", "the router failed; see its log");
            }
        };
        if (problem.status() == 503) {
            response.putHeader(HttpHeaders.RETRY_AFTER, "1");
        }
        response.setStatusCode(problem.status()).putHeader(HttpHeaders.CONTENT_TYPE, Problem.MEDIA_TYPE);
        return Buffer.buffer(Json.bytes(problem));
    }

    /** Ends once the reply has left the router's memory. */
    private Future<Void> send(RoutingContext context, Buffer body, long startNanos) {
        timersByStatus
                .computeIfAbsent(
                        context.response().getStatusCode(),
                        status -> metrics.timer("switchback.router.requests", "status", status.toString()))
                .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        Future<Void> written = context.response().end(body);
        return written.isComplete()
                ? written
                : written.timeout(limits.clientTimeout())
                        .onFailure(_ -> context.request().connection().close());
    }
}
