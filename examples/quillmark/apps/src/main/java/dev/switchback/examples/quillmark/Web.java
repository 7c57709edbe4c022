package dev.switchback.examples.quillmark;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands in for a web framework. It asks for no credentials, so it listens on loopback only. */
final class Web {
    private static final int MOST_BODY_BYTES = 1 << 16;
    private static final int BACKLOG = 1024;

    record Request(MatchResult path, String body) {
        /** The number in one of the path's groups. */
        long id(int group) {
            return Long.parseLong(path.group(group));
        }
    }

    record Reply(int status, String json) {
        static Reply failure(int status, String code) {
            return new Reply(status, "{\"code\": \"" + code + "\"}");
        }
    }

    private record Endpoint(String method, Pattern path, Function<Request, Reply> handler) {}

    private final List<Endpoint> endpoints = new ArrayList<>();

    void on(String method, String path, Function<Request, Reply> handler) {
        endpoints.add(new Endpoint(method, Pattern.compile(path), handler));
    }

    void listen(int port) throws IOException {
        // Otherwise a reply's body waits 40 ms behind its headers.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        // Past this many, the server closes a connection that a router is about to use, and that write gets a 504.
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), BACKLOG);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", exchange -> {
            try (exchange) {
                Reply reply = answer(exchange);
                byte[] json = reply.json().getBytes(StandardCharsets.UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "application/json");
                exchange.sendResponseHeaders(reply.status(), json.length);
                exchange.getResponseBody().write(json);
            }
        });
        server.start();
        System.out.println(
                "Listening on http://127.0.0.1:" + server.getAddress().getPort());
    }

    private Reply answer(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readNBytes(MOST_BODY_BYTES + 1);
        if (body.length > MOST_BODY_BYTES) {
            return Reply.failure(413, "too_large");
        }
        for (Endpoint endpoint : endpoints) {
            Matcher path = endpoint.path().matcher(exchange.getRequestURI().getPath());
            if (endpoint.method().equals(exchange.getRequestMethod()) && path.matches()) {
                return endpoint.handler().apply(new Request(path, new String(body, StandardCharsets.UTF_8)));
            }
        }
        return Reply.failure(404, "not_found");
    }
}
