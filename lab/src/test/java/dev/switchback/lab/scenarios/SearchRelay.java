package dev.switchback.lab.scenarios;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.lab.data.Web;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/** Stands between the agents and OpenSearch, where a scenario can hold a call, or answer it in OpenSearch's place. */
final class SearchRelay implements AutoCloseable {
    static final Answer UNAVAILABLE =
            new Answer(503, "{\"error\": {\"type\": \"cluster_manager_not_discovered_exception\"}}");

    static {
        // Otherwise each reply's body waits for the acknowledgement of its headers.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final Web target;
    private final List<Rule> rules = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpServer server;

    record Call(String method, String path, String body) {
        /** Whether it is for an endpoint, such as {@code _bulk}, of an index that matches the pattern. */
        boolean is(String index, String endpoint) {
            // A bulk through the alias for reads only asks who the primaries are.
            String suffix = endpoint.equals("_bulk") ? "\\.door\\.\\d+" : "\\.run\\.[^/]+";
            return path.matches("/(switchback-)?" + index + "(" + suffix + ")?/" + endpoint + "(\\?.*)?");
        }

        boolean writes(String index, Object id) {
            return is(index, "_bulk") && body.contains("\"_id\":\"" + id + "\"");
        }
    }

    record Answer(int status, String body) {}

    /** Until it is closed, it answers the calls that it picks. */
    final class Rule implements AutoCloseable {
        private final CompletableFuture<Void> closed = new CompletableFuture<>();
        private final Predicate<Call> picks;
        private final BiFunction<Rule, Call, Answer> answers;
        private final AtomicInteger begun = new AtomicInteger();
        private final AtomicInteger ended = new AtomicInteger();

        private Rule(Predicate<Call> picks, BiFunction<Rule, Call, Answer> answers) {
            this.picks = picks;
            this.answers = answers;
        }

        int calls() {
            return begun.get();
        }

        void awaitCalls(int count) {
            Scenario.await("the relay has had " + count + " such calls", () -> begun.get() >= count);
        }

        /** Returns once OpenSearch has answered whatever was held. */
        @Override
        public void close() {
            rules.remove(this);
            closed.complete(null);
            Scenario.await("the held calls have ended", () -> ended.get() == begun.get());
        }

        private Answer answer(Call call) {
            begun.incrementAndGet();
            try {
                return answers.apply(this, call);
            } finally {
                ended.incrementAndGet();
            }
        }
    }

    SearchRelay(Web target) {
        this.target = target;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::relay);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    Rule answer(Predicate<Call> picks, Function<Call, Answer> answers) {
        return add(new Rule(picks, (_, call) -> answers.apply(call)));
    }

    /** A held call reaches OpenSearch when the rule is closed, even if its sender has given up or died. */
    Rule hold(Predicate<Call> picks) {
        return add(new Rule(picks, (rule, call) -> {
            rule.closed.join();
            return pass(call);
        }));
    }

    static Predicate<Call> first(int count, Predicate<Call> picks) {
        AtomicInteger picked = new AtomicInteger();
        return call -> picks.test(call) && picked.getAndIncrement() < count;
    }

    Answer pass(Call call) {
        try {
            HttpResponse<byte[]> reply = target.send(
                    call.method(), call.path(), call.body().getBytes(StandardCharsets.UTF_8), Scenario.PATIENCE);
            return new Answer(reply.statusCode(), new String(reply.body(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private Rule add(Rule rule) {
        rules.add(rule);
        return rule;
    }

    /** If OpenSearch cannot be reached, the connection is cut. */
    private void relay(HttpExchange exchange) throws IOException {
        try (exchange) {
            Call call = new Call(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI().toString(),
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            Answer answer = rules.stream()
                    .filter(rule -> rule.picks.test(call))
                    .findFirst()
                    .map(rule -> rule.answer(call))
                    .orElseGet(() -> pass(call));
            byte[] body = answer.body().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(answer.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
