package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A stand-in for another node, on a real socket. */
abstract class FakeServer implements AutoCloseable {
    static final String TOKEN = "test-token";

    final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
    final AtomicInteger ignored = new AtomicInteger();
    /** Takes requests and answers none, like a paused process. */
    volatile boolean hung;

    volatile boolean resetsProbes;
    /** Answers everything, probes too, this late, like a process on an overloaded machine. */
    volatile long lateMillis;

    /** Without channels, a router makes every call by HTTP. */
    volatile Consumer<HttpServerRequest> upgrades = request -> reply(request, Problem.of(404, "no_such_path", "no"));

    private final int port = vertx.createHttpServer(
                    new HttpServerOptions().setInitialSettings(new Http2Settings().setMaxConcurrentStreams(10_000)))
            .requestHandler(request -> request.body().onSuccess(body -> receiveLate(request, body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    String url() {
        return "http://127.0.0.1:" + port;
    }

    abstract void handle(HttpServerRequest request, byte[] body);

    boolean admits(HttpServerRequest request) {
        return ("Bearer " + TOKEN).equals(request.getHeader("Authorization"));
    }

    static void reply(HttpServerRequest request, Object message) {
        if (message instanceof Problem problem) {
            NodeServer.send(request, problem);
        } else {
            request.response().end(Buffer.buffer(Json.bytes(message)));
        }
    }

    private void receiveLate(HttpServerRequest request, Buffer body) {
        if (lateMillis > 0) {
            vertx.setTimer(lateMillis, _ -> receive(request, body));
        } else {
            receive(request, body);
        }
    }

    private void receive(HttpServerRequest request, Buffer body) {
        boolean probe = request.path().equals("/livez");
        if (request.path().equals(Channel.PATH) && admits(request)) {
            upgrades.accept(request);
        } else if (probe && resetsProbes) {
            request.response().reset();
        } else if (hung) {
            ignored.addAndGet(probe ? 0 : 1);
        } else if (probe) {
            request.response().end("ok");
        } else if (admits(request)) {
            handle(request, body.getBytes());
        } else {
            reply(request, Problem.of(401, "unauthorized", "no token"));
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
