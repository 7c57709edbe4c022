package dev.switchback.lab.scenarios;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The far end of a webhook, on loopback. */
final class Receiver implements AutoCloseable {
    static final String TOKEN = "receivers-secret";
    static final int NEVER_ANSWER = 0;

    volatile int status = 204;

    final List<JsonNode> heard = new CopyOnWriteArrayList<>();
    final List<JsonNode> acknowledged = new CopyOnWriteArrayList<>();

    private final HttpServer server;

    Receiver() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/secret-path", this::handle);
        server.start();
    }

    /** As an editor on Windows might save it. */
    String webhookFile() {
        return "\uFEFFhttp://127.0.0.1:" + server.getAddress().getPort() + "/secret-path\r\n\r\n" + TOKEN + "\r\n";
    }

    /** The kind and code of each notice that was acknowledged, without repeats. */
    List<String> about(String subject) {
        return acknowledged.stream()
                .filter(notice -> notice.path("subject").asString("").equals(subject))
                .map(notice -> Stream.of("id", "kind", "code")
                        .map(field -> notice.required(field).asString())
                        .toList())
                .distinct()
                .map(fields -> fields.get(1) + " " + fields.get(2))
                .toList();
    }

    private void handle(HttpExchange exchange) throws IOException {
        JsonNode notice = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
        int answer = ("Bearer " + TOKEN).equals(exchange.getRequestHeaders().getFirst("Authorization")) ? status : 401;
        heard.add(notice);
        if (answer == 204) {
            acknowledged.add(notice);
        }
        if (answer != NEVER_ANSWER) {
            exchange.sendResponseHeaders(answer, -1);
            exchange.close();
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
