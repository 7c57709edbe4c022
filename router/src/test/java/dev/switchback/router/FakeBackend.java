package dev.switchback.router;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpServerRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A service's backend. It plays its script, and after that answers with its name, or 421 if it is not the authority. */
final class FakeBackend extends FakeServer {
    final List<Seen> seen = new CopyOnWriteArrayList<>();
    final Queue<Consumer<HttpServerRequest>> script = new ConcurrentLinkedQueue<>();
    volatile boolean authority;
    private final String name;

    record Seen(String method, String uri, MultiMap headers, String body) {}

    FakeBackend(String name, boolean authority) {
        this.name = name;
        this.authority = authority;
    }

    @Override
    boolean admits(HttpServerRequest request) {
        return true;
    }

    @Override
    void handle(HttpServerRequest request, byte[] body) {
        seen.add(new Seen(
                request.method().name(), request.uri(), request.headers(), new String(body, StandardCharsets.UTF_8)));
        Consumer<HttpServerRequest> step = script.poll();
        if (step != null) {
            step.accept(request);
        } else {
            request.response().setStatusCode(authority ? 200 : 421).end(name);
        }
    }
}
