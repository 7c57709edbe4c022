package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/**
 * A real router between a real HTTP client and fake nodes. It knows {@code people}, with an integer key on three
 * shards, and {@code files}, with a key of two texts on one. Its index is {@code staff}.
 */
@Timeout(120)
abstract class RouterFixture {
    static final String PEOPLE = "/v1/datasets/people/records";
    static final String FILES = "/v1/datasets/files/records";
    static final LayoutId ORIGINAL = new LayoutId(1);
    static final LayoutId SPLIT = new LayoutId(2);
    /** So long that no test meets it unless it means to. */
    static final Duration LONG = Duration.ofSeconds(60);

    static final Duration SHORT = Duration.ofMillis(200);

    final FakeController controller = new FakeController();
    final FakeController otherController = new FakeController();
    final FakeAgent agent = new FakeAgent();
    final FakeAgent spareAgent = new FakeAgent();
    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    RouterNode router;
    URI url;

    @BeforeEach
    void publishFirstTable() {
        publish(1, 3, ORIGINAL);
    }

    @AfterEach
    void stop() {
        // These first, or the router would wait for the requests that a test has left unanswered.
        http.shutdownNow();
        Stream.of(agent, spareAgent).forEach(FakeServer::close);
        if (router != null) {
            router.close();
        }
        Stream.of(controller, otherController).forEach(FakeServer::close);
    }

    static Limits limits(Duration retryFor, Duration suspectAfter, Duration readTimeout, Duration writeTimeout) {
        return new Limits(retryFor, suspectAfter, readTimeout, writeTimeout, LONG, LONG, 32 << 20, 64 << 20);
    }

    static Limits patient() {
        return limits(LONG, LONG.dividedBy(2), LONG, LONG);
    }

    void launch(Limits limits) throws IOException {
        launch(limits, null);
    }

    void launch(Limits limits, Path data) throws IOException {
        try (ServerSocket free = new ServerSocket(0)) {
            url = URI.create("http://127.0.0.1:" + free.getLocalPort());
        }
        List<URI> controllers = List.of(URI.create(controller.url()), URI.create(otherController.url()));
        router = RouterNode.start(
                new NodeConfig("router-0", url, controllers, FakeServer.TOKEN, null, null, data), null, limits);
    }

    void start(Limits limits) throws IOException {
        launch(limits);
        await(() -> send("GET", "/readyz", "").statusCode() == 200);
    }

    void publish(long revision, long epoch, LayoutId authority) {
        controller.table = table(revision, epoch, authority);
        otherController.table = controller.table;
    }

    RoutingTable table(long revision, long epoch, LayoutId authority) {
        ShardRoutes shard = new ShardRoutes(List.of(agent.url(), spareAgent.url()), routes(epoch, authority));
        List<LayoutName> names =
                List.of(new LayoutName(ORIGINAL, "original", "main"), new LayoutName(SPLIT, "split", "main"));
        Slicing people =
                new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 3, null);
        Slicing files = new Slicing(
                List.of("owner", "path"), 0, Slicing.ValueType.TEXT, Placement.Rule.HASH, List.of(), 1, null);
        return new RoutingTable(
                revision,
                Map.of(
                        "people",
                                new DatasetRoutes(
                                        new Epoch(epoch), people, names, Collections.nCopies(3, shard), Epoch.NONE),
                        "files", new DatasetRoutes(new Epoch(epoch), files, names, List.of(shard), Epoch.NONE)),
                Map.of(),
                Map.of("staff", new IndexRoutes(shard.agents())));
    }

    static List<Route> routes(long epoch, LayoutId authority) {
        return Collections.nCopies(Slicing.BUCKETS, new Route(new Epoch(epoch), authority));
    }

    HttpResponse<String> send(String method, String path, String body, String... headers) {
        return sendAsync(method, path, body.getBytes(StandardCharsets.UTF_8), headers)
                .join();
    }

    CompletableFuture<HttpResponse<String>> sendAsync(String method, String path, byte[] body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, BodyPublishers.ofByteArray(body))
                .header("Authorization", "Bearer " + FakeServer.TOKEN);
        for (int i = 0; i < headers.length; i += 2) {
            request.header(headers[i], headers[i + 1]);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    HttpResponse<String> put(String path) {
        return putAsync(path).join();
    }

    CompletableFuture<HttpResponse<String>> putAsync(String path) {
        return sendAsync("PUT", path, "{}".getBytes(StandardCharsets.UTF_8));
    }

    double metric(String name) {
        return get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    static String header(HttpResponse<String> response, String name) {
        return response.headers().firstValue(name).orElse(null);
    }

    static Problem assertProblem(HttpResponse<String> response, int status, String code) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
        assertThat(header(response, "Content-Type")).isEqualTo(Problem.MEDIA_TYPE);
        assertThat(header(response, "Retry-After")).isEqualTo(status == 503 ? "1" : null);
        Problem problem = Json.read(response.body(), Problem.class);
        assertThat(problem.code()).isEqualTo(code);
        return problem;
    }

    static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + LONG.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline).as("still waiting").isNegative();
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }
}
