package dev.switchback.lab.load;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.TrustOptions;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One event loop with its own connections. It sends each request once, and turns whatever happens into an exchange. */
final class Lane {
    private static final int CONNECTIONS_PER_ROUTER = 256;
    private static final int MOST_WAITING = 20_000;
    private static final long TIMEOUT_MILLIS = 30_000;

    private final Context context;
    private final HttpClientAgent client;
    private final IntFunction<String> pathOfKey;
    private final String authorization;
    private final Consumer<Exchange> sink;
    private final ObjLongConsumer<String> failures;
    private final SilentRouters silent;
    private final Map<String, String> layoutNames = new HashMap<>();
    private @Nullable Crowd crowd;

    Lane(
            Vertx vertx,
            Context context,
            HttpVersion protocol,
            IntFunction<String> pathOfKey,
            String token,
            Consumer<Exchange> sink,
            ObjLongConsumer<String> failures,
            SilentRouters silent) {
        this.silent = silent;
        this.pathOfKey = pathOfKey;
        this.failures = failures;
        this.context = context;
        this.sink = sink;
        authorization = "Bearer " + token;
        HttpClientOptions options = new HttpClientOptions()
                .setProtocolVersion(protocol)
                .setUseAlpn(protocol == HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false);
        Authorities.named().ifPresent(trust -> options.setTrustOptions(TrustOptions.wrap(trust.managers())));
        client = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(CONNECTIONS_PER_ROUTER).setMaxWaitQueueSize(MOST_WAITING))
                // A broken connection is in the history, and needs no line in the log.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    /** It goes to the first of the routers that takes a connection. */
    void send(Workload.Request request, List<URI> routers, long scheduled) {
        context.runOnContext(ignored -> new Call(request, scheduled).start(routers));
    }

    /** From now on it sends only on the connections that it was given this way. */
    Future<Void> connect(URI router, int more) {
        Promise<Void> done = Promise.promise();
        context.runOnContext(_ -> {
            crowd = crowd == null ? new Crowd(client) : crowd;
            crowd.grow(router, more, done);
        });
        return done.future();
    }

    private Future<HttpClientRequest> open(RequestOptions options) {
        return crowd == null ? client.request(options) : crowd.request(options);
    }

    private final class Call {
        private final Workload.Request request;
        private final long scheduled;
        private long written = Content.ABSENT;
        private long sent;

        Call(Workload.Request request, long scheduled) {
            this.request = request;
            this.scheduled = scheduled;
        }

        void start(List<URI> routers) {
            URI router = routers.getFirst();
            sent = System.nanoTime();
            silent.asked(router, sent);
            open(new RequestOptions()
                            .setMethod(HttpMethod.valueOf(request.kind().name()))
                            .setSsl("https".equals(router.getScheme()))
                            .setHost(router.getHost())
                            .setPort(router.getPort())
                            .setURI(pathOfKey.apply(request.key()))
                            .setTimeout(TIMEOUT_MILLIS))
                    .onComplete(http -> send(router, http), neverSent -> {
                        silent.ended(router);
                        if (routers.size() > 1) {
                            start(routers.subList(1, routers.size()));
                        } else {
                            unanswered(503, neverSent);
                        }
                    });
        }

        private void send(URI router, HttpClientRequest http) {
            http.putHeader("Authorization", authorization);
            if (request.condition() == Exchange.IF_ABSENT) {
                http.putHeader("If-None-Match", "*");
            } else if (request.condition() != Exchange.ALWAYS) {
                http.putHeader("If-Match", '"' + PackedVersions.text(request.condition()) + '"');
            }
            Buffer body = Buffer.buffer(0);
            if (request.body() != null) {
                byte[] json = request.body().get().getBytes(StandardCharsets.UTF_8);
                written = Content.of(request.key(), json);
                body = Buffer.buffer(json);
                boolean patch = request.kind() == Operation.Kind.PATCH;
                http.putHeader("Content-Type", patch ? "application/merge-patch+json" : "application/json");
            }
            sent = System.nanoTime();
            http.send(body)
                    .compose(response -> response.body().map(reply -> answered(response, reply)))
                    .andThen(_ -> silent.ended(router))
                    .onComplete(sink::accept, lost -> unanswered(504, lost));
        }

        private Exchange answered(HttpClientResponse response, Buffer body) {
            long done = System.nanoTime();
            int status = response.statusCode();
            if (Exchange.isFailure(status)) {
                failures.accept(
                        status + " "
                                + Json.MAPPER
                                        .readTree(body.getBytes())
                                        .path("code")
                                        .asString(""),
                        scheduled);
            }
            String epoch = response.getHeader("Switchback-Epoch");
            String layout = response.getHeader("Switchback-Layout");
            return new Exchange(
                    request.kind(),
                    request.key(),
                    request.condition(),
                    written,
                    scheduled,
                    sent,
                    done,
                    status,
                    PackedVersions.fromEtag(response.getHeader("ETag")),
                    status == 200 || status == 201 ? Content.of(request.key(), body.getBytes()) : Content.ABSENT,
                    epoch == null ? 0 : Integer.parseInt(epoch),
                    layout == null ? null : layoutNames.computeIfAbsent(layout, Function.identity()));
        }

        private void unanswered(int status, Throwable cause) {
            long done = System.nanoTime();
            failures.accept(
                    (status == 503 ? "not sent, " : "no reply, ")
                            + cause.getClass().getSimpleName(),
                    scheduled);
            sink.accept(new Exchange(
                    request.kind(),
                    request.key(),
                    request.condition(),
                    written,
                    scheduled,
                    status == 503 ? done : sent,
                    done,
                    status,
                    PackedVersions.NONE,
                    Content.ABSENT,
                    0,
                    null));
        }
    }
}
