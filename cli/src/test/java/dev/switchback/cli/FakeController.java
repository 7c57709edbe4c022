package dev.switchback.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Answers the operator API from a script, on a loopback socket. A path's last reply repeats. */
final class FakeController implements AutoCloseable {
    static final String TOKEN = "test-token";

    /** As a reply: closes the connection without one. */
    static final Object HANG_UP = new Object();

    final List<String> paths = new CopyOnWriteArrayList<>();

    final List<CommandRequest> commands = new CopyOnWriteArrayList<>();

    /** The query string and the body of each search, where it stands in for a router too. */
    final List<String> searches = new CopyOnWriteArrayList<>();

    private final Map<String, Deque<Object>> replies = new ConcurrentHashMap<>();
    private final HttpServer server;

    FakeController() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.createContext("/", this::handle);
        server.start();
        on(CommandRequest.Revision.PATH, new CommandRequest.Revision(1));
        on(CommandRequest.PATH, new CommandReply(true, "committed", new Epoch(7)));
        on(
                ClusterStatus.PATH,
                new ClusterStatus("controller-0", List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
    }

    void on(String path, Object... script) {
        replies.put(path, new ArrayDeque<>(List.of(script)));
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Object reply = replyTo(exchange);
            if (HANG_UP.equals(reply)) {
                return;
            }
            byte[] body = Json.bytes(reply);
            exchange.getResponseHeaders()
                    .set("Content-Type", reply instanceof Problem ? Problem.MEDIA_TYPE : "application/json");
            exchange.sendResponseHeaders(reply instanceof Problem problem ? problem.status() : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Object replyTo(HttpExchange exchange) throws IOException {
        if (!("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
            return Problem.of(401, "unauthorized", "wrong token");
        }
        String path = exchange.getRequestURI().getRawPath();
        paths.add(path);
        if (path.equals(CommandRequest.PATH)) {
            commands.add(Json.read(exchange.getRequestBody().readAllBytes(), CommandRequest.class));
        }
        if (path.endsWith("/_search")) {
            searches.add(exchange.getRequestURI().getQuery() + " "
                    + new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
        }
        Deque<Object> script = replies.get(path);
        if (script == null) {
            return Problem.of(404, "unknown", "nothing at " + path);
        }
        return script.size() > 1 ? script.removeFirst() : script.getFirst();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
