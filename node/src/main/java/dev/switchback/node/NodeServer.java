package dev.switchback.node;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.transport.Transport;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A node's HTTP server: health and metrics are open, all else passes a guard, and every error is a problem. */
public final class NodeServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final int STREAMS_PER_CONNECTION = 10_000;
    private static final int HTTP2_WINDOW_BYTES = 8 << 20;
    // Room for the longest key that PostgreSQL can index, with every byte percent-encoded.
    private static final int MAX_REQUEST_LINE_BYTES = 16 << 10;
    private static final String API_PREFIX = "/v1/";
    private static final Pattern BAD_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

    private final NodeConfig config;
    private final int eventLoops;
    private final Vertx vertx;
    private final Door door;
    private final NodeMetrics metrics = new NodeMetrics();
    private final ExecutorService blockingCalls = Executors.newVirtualThreadPerTaskExecutor();
    private @Nullable CompletableFuture<Buffer> scraping;

    public NodeServer(NodeConfig config, int eventLoops) {
        this.config = config;
        this.eventLoops = eventLoops;
        this.vertx = Vertx.builder()
                .with(new VertxOptions().setEventLoopPoolSize(eventLoops))
                .withTransport(config.tls() == null ? UpgradeOffers.transport() : Transport.NIO)
                .build();
        this.door = new Door(config);
        if (config.tls() != null) {
            long expires = config.tls().expires().getEpochSecond();
            Gauge.builder("switchback.tls.expiry.timestamp.seconds", () -> expires)
                    .register(metrics());
        }
    }

    public Vertx vertx() {
        return vertx;
    }

    public Door door() {
        return door;
    }

    public MeterRegistry metrics() {
        return metrics.registry();
    }

    /** For a node that only other nodes call. */
    public void listen(long maxBodyBytes, BooleanSupplier ready, Consumer<Router> routes) {
        listen(maxBodyBytes, ready, door::nodesOnly, routes);
    }

    /** Listens, and returns once it does. {@code guard} comes before any body is read, and {@code routes} runs once on each event loop. */
    public void listen(
            long maxBodyBytes, BooleanSupplier ready, Handler<RoutingContext> guard, Consumer<Router> routes) {
        listenStreaming(maxBodyBytes, ready, guard, router -> {
            router.route().handler(bodiesOfWrites(maxBodyBytes));
            routes.accept(router);
        });
    }

    /** A read's body means nothing, and is dropped: whoever may only look must not be able to fill the heap. */
    private static Handler<RoutingContext> bodiesOfWrites(long maxBodyBytes) {
        BodyHandler bodies = BodyHandler.create(false).setBodyLimit(maxBodyBytes);
        return context -> {
            HttpMethod method = context.request().method();
            if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
                if (!context.request().isEnded()) {
                    context.request().resume();
                }
                context.next();
            } else {
                bodies.handle(context);
            }
        };
    }

    /** Like {@link #listen}, for routes that read each body themselves and fail with 413 past the limit. */
    public void listenStreaming(
            long maxBodyBytes, BooleanSupplier ready, Handler<RoutingContext> guard, Consumer<Router> routes) {
        listen(ready, () -> router(maxBodyBytes, ready, guard, routes));
    }

    /**
     * For a node that reads its own paths, and has too many requests to pay for routing them. {@code handlers} runs once on
     * each event loop. A handler gets all but health and metrics, is its own guard, and may throw a problem.
     */
    public void listenWithoutRoutes(
            long maxBodyBytes, BooleanSupplier ready, Supplier<Handler<HttpServerRequest>> handlers) {
        listen(ready, () -> {
            Handler<HttpServerRequest> own = handlers.get();
            Router routed = router(maxBodyBytes, ready, context -> own.handle(context.request()), _ -> {});
            return request -> {
                // The routes also refuse an HTTP/1.1 request that names no host.
                if (!request.uri().startsWith(API_PREFIX) || request.authority() == null) {
                    routed.handle(request);
                    return;
                }
                try {
                    own.handle(request);
                } catch (RuntimeException failure) {
                    send(request, problemOf(failure));
                }
            };
        });
    }

    private void listen(BooleanSupplier ready, Supplier<Handler<HttpServerRequest>> handlers) {
        Gauge.builder("switchback.node.ready", () -> ready.getAsBoolean() ? 1 : 0)
                .description("1 while /readyz answers ok")
                .tag("node", config.name())
                .register(metrics());
        HttpServerOptions options = new HttpServerOptions()
                .setHost(config.listen().getHost())
                .setPort(config.listen().getPort())
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                // No node has WebSockets, and their compression would look at every request and reply.
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setHandle100ContinueAutomatically(true)
                .setHttp2ConnectionWindowSize(HTTP2_WINDOW_BYTES)
                .setInitialSettings(new Http2Settings()
                        .setMaxConcurrentStreams(STREAMS_PER_CONNECTION)
                        .setInitialWindowSize(HTTP2_WINDOW_BYTES));
        if (config.tls() != null) {
            config.tls().secure(options);
        }
        UnreadReplies unread = new UnreadReplies(door);
        vertx.deployVerticle(
                        () -> context -> vertx.createHttpServer(options)
                                .connectionHandler(door::watch)
                                .requestHandler(unread.counting(refusingBadEscapes(handlers.get())))
                                .invalidRequestHandler(NodeServer::refuseMalformed)
                                .listen(),
                        new DeploymentOptions().setInstances(eventLoops))
                .await();
    }

    /** A handler whose work may block. Its result is the JSON reply. */
    public Handler<RoutingContext> blocking(Function<RoutingContext, Object> work) {
        return context -> reply(context, CompletableFuture.supplyAsync(() -> work.apply(context), blockingCalls));
    }

    /** For a guard whose check may block. The request goes on unless that fails, and its body waits meanwhile. */
    public void beforeTheBody(RoutingContext context, Runnable check) {
        context.request().pause();
        Future.fromCompletionStage(
                        CompletableFuture.runAsync(check, blockingCalls),
                        context.vertx().getOrCreateContext())
                .onComplete(_ -> context.next(), refusal -> {
                    context.request().resume();
                    context.fail(refusal);
                });
    }

    /** Sends the result as JSON, from the request's own event loop. */
    public static void reply(RoutingContext context, CompletableFuture<?> result) {
        Future.fromCompletionStage(result, context.vertx().getOrCreateContext())
                .map(reply ->
                        reply instanceof Rendered shared ? shared.bodyFor(context) : Buffer.buffer(Json.bytes(reply)))
                .onSuccess(json -> context.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                        .end(json))
                .onFailure(context::fail);
    }

    public static <T> T body(RoutingContext context, Class<T> type) {
        Buffer body = context.body().buffer();
        try {
            return Json.read(body == null ? new byte[0] : body.getBytes(), type);
        } catch (JacksonException malformed) {
            throw new ProblemException(400, "bad_body", malformed.getOriginalMessage());
        }
    }

    public static void send(HttpServerRequest request, Problem problem) {
        HttpServerResponse response = request.response();
        if (!response.ended() && !response.closed()) {
            if (problem.status() == 401) {
                response.putHeader("WWW-Authenticate", "Bearer");
            }
            response.setStatusCode(problem.status()).putHeader(HttpHeaders.CONTENT_TYPE, Problem.MEDIA_TYPE);
            var _ = end(request, Buffer.buffer(Json.bytes(problem)));
        }
    }

    /** Vert.x leaves the body out of a reply to HEAD only in HTTP/1.1. */
    public static Future<Void> end(HttpServerRequest request, Buffer body) {
        return request.method().equals(HttpMethod.HEAD)
                ? request.response().end()
                : request.response().end(body);
    }

    private Router router(
            long maxBodyBytes, BooleanSupplier ready, Handler<RoutingContext> guard, Consumer<Router> routes) {
        Router router = Router.router(vertx);
        router.get("/livez").handler(context -> context.end("ok\n"));
        router.get("/readyz").handler(context -> {
            if (!ready.getAsBoolean()) {
                throw new ProblemException(503, "not_ready", config.name() + " is not ready");
            }
            context.end("ok\n");
        });
        router.get("/metrics")
                .handler(context -> Future.fromCompletionStage(
                                scrape(), context.vertx().getOrCreateContext())
                        .onSuccess(text -> context.response()
                                .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")
                                .end(text))
                        .onFailure(context::fail));
        router.route().handler(guard);
        routes.accept(router);
        Handler<RoutingContext> explain = context -> send(context.request(), problemOf(context, maxBodyBytes));
        router.route().failureHandler(explain);
        router.errorHandler(400, explain).errorHandler(404, explain).errorHandler(405, explain);
        return router;
    }

    /** Anyone may ask, thousands of times at once, so those who come during a scrape share it. */
    private synchronized CompletableFuture<Buffer> scrape() {
        if (scraping == null || scraping.isDone()) {
            scraping = CompletableFuture.supplyAsync(() -> Buffer.buffer(metrics.scrape()), blockingCalls);
        }
        return scraping;
    }

    /** Vert.x takes a stray percent sign for a fault of the server. */
    private static Handler<HttpServerRequest> refusingBadEscapes(Handler<HttpServerRequest> next) {
        return request -> {
            if (request.uri().indexOf('%') >= 0
                    && BAD_ESCAPE.matcher(request.uri()).find()) {
                send(request, Problem.of(400, "bad_request", "a % in a path or query must be sent as %25"));
            } else {
                next.handle(request);
            }
        };
    }

    private static void refuseMalformed(HttpServerRequest request) {
        send(
                request,
                switch (request.decoderResult().cause()) {
                    case TooLongHttpLineException _ ->
                        Problem.of(
                                414,
                                "too_large",
                                "the path and query are over the limit of " + MAX_REQUEST_LINE_BYTES + " bytes");
                    case TooLongHttpHeaderException _ ->
                        Problem.of(
                                431,
                                "too_large",
                                "the headers are over the limit of " + HttpServerOptions.DEFAULT_MAX_HEADER_SIZE
                                        + " bytes");
                    default -> Problem.of(400, "bad_request", "the request is not valid HTTP");
                });
        request.connection().close();
    }

    private static Problem problemOf(RoutingContext context, long maxBodyBytes) {
        return switch (context.statusCode()) {
            case 400 -> Problem.of(400, "bad_request", "the request's path, query or body is malformed");
            case 404 -> Problem.of(404, "no_such_path", "nothing is served at this path");
            case 405 ->
                Problem.of(
                        405,
                        "method_not_allowed",
                        "this path does not take " + context.request().method());
            case 413 -> Problem.of(413, "too_large", "the body is over the limit of " + maxBodyBytes + " bytes");
            default -> problemOf(context.failure());
        };
    }

    /** What a caller is told of a failure. One that nobody foresaw is logged. */
    public static Problem problemOf(@Nullable Throwable failure) {
        return switch (failure) {
            case CompletionException wrapped -> problemOf(wrapped.getCause());
            case ProblemException known -> known.problem();
            case RejectedExecutionException _ -> Problem.of(503, "stopping", "this node is shutting down");
            case null, default -> {
                LOG.error("request failed", failure);
                yield Problem.of(500, "internal_error", "see the node's log");
            }
        };
    }

    @Override
    public void close() {
        blockingCalls.shutdownNow();
        vertx.close().await();
    }
}
