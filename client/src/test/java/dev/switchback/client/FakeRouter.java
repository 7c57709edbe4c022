package dev.switchback.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.routing.DatasetRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A router on a real socket. It gives out {@link #routes}; all else is answered by the script, and then by {@link #usual}. */
final class FakeRouter implements AutoCloseable {
    static final Reply OK = new Reply(200, "{}");
    static final Reply HANG_UP = new Reply(0, "");

    final List<Seen> seen = new CopyOnWriteArrayList<>();
    final Queue<Reply> script = new ConcurrentLinkedQueue<>();
    volatile Function<Seen, Reply> usual = _ -> OK;
    volatile DatasetRoutes routes;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;

    record Seen(String method, String uri, String ifMatch, String body) {}

    record Reply(int status, String body) {
        static Reply problem(int status, String code) {
            return new Reply(status, Json.text(Problem.of(status, code, "as scripted")));
        }
    }

    FakeRouter() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::handle);
        server.start();
    }

    URI url() {
        return URI.create("http://localhost:" + server.getAddress().getPort());
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = replyTo(new Seen(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().toString(),
                    exchange.getRequestHeaders().getFirst("If-Match"),
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
            if (!reply.equals(HANG_UP)) {
                byte[] body = reply.body().getBytes(StandardCharsets.UTF_8);
                exchange.getResponseHeaders().add("ETag", "\"3.17\"");
                exchange.getResponseHeaders()
                        .add(
                                "Content-Type",
                                reply.body().contains("urn:switchback") ? Problem.MEDIA_TYPE : "application/json");
                exchange.getResponseHeaders().add("Switchback-Layout", "original");
                exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }

    private Reply replyTo(Seen request) {
        if (request.uri().endsWith("/routes")) {
            return new Reply(200, Json.text(routes));
        }
        seen.add(request);
        Reply scripted = script.poll();
        return scripted != null ? scripted : usual.apply(request);
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
