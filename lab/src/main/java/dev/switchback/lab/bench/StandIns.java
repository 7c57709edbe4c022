package dev.switchback.lab.bench;

import com.sun.net.httpserver.HttpServer;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Checker;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** Routers and agents that make the real ones' calls to the controllers, and do nothing else. Their shards obey at once. */
final class StandIns implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(6);
    private static final int CALLERS_PER_CLIENT = 400;
    private static final int REMEMBERED_REPLIES = 64;
    private static final ShardProgress IDLE = new ShardProgress(0, 0, 0, 0, 0, null, null);

    private final List<URI> controllers;
    private final String token;
    private final int shards;
    private final HttpServer inspections;
    private final List<HttpClient> clients = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, RoutingTable> tables = new ConcurrentHashMap<>();
    private final AtomicLong looks = new AtomicLong();
    private final AtomicLong bytes = new AtomicLong();

    /** Thousands get the same reply, and each would read it on a machine of its own. */
    private final Map<Reply, Object> parsed = new ConcurrentHashMap<>();

    private int callers;

    private record Reply(ByteBuffer body, Class<?> type) {}

    private interface Call {
        void make(HttpClient client) throws IOException, InterruptedException;
    }

    StandIns(FleetInfo fleet, int shards) throws IOException {
        this.controllers = fleet.controllers().stream().map(URI::create).toList();
        this.token = FleetToken.of(fleet);
        this.shards = shards;
        inspections = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        answer(Inspection.OfDataset.PATH, new Checker(_ -> 0, 0, shards).slicing());
        answer(
                Inspection.OfPlan.PATH,
                new PlanPreview(Job.MIGRATION, List.of(), 0, 0, 0, 0, List.of(), List.of(), null));
        inspections.start();
    }

    void addRouter(int number) {
        String name = "router-" + number;
        URI controller = controllers.get(number % controllers.size());
        repeat(client -> {
            RoutingTable held = tables.get(name);
            Map<String, Epoch> epochs = new HashMap<>();
            if (held != null) {
                held.datasets().forEach((dataset, routes) -> epochs.put(dataset, routes.epoch()));
            }
            RouterCall call = new RouterCall(name, url(), epochs, held == null ? 0 : held.revision(), true);
            RoutingTable table = post(
                    client,
                    controller.resolve(held == null ? RouterCall.JOIN : RouterCall.WATCH),
                    call,
                    RoutingTable.class);
            if (held == null || table.revision() > held.revision()) {
                tables.put(name, table);
            }
        });
    }

    /** Like a real one it watches every controller, and reports to each at intervals and at once after new orders. */
    void addAgent(int number, int of) {
        String name = "agent-" + number;
        List<String> near = IntStream.iterate(number, shard -> shard < shards, shard -> shard + of)
                .mapToObj(shard -> DirectShards.MAIN + "-" + shard)
                .toList();
        AtomicReference<Orders> held = new AtomicReference<>(new Orders(0, List.of(), List.of()));
        List<Semaphore> news = controllers.stream().map(_ -> new Semaphore(0)).toList();
        for (URI controller : controllers) {
            repeat(client -> {
                AgentCall call = new AgentCall(
                        name, url(), near, Objects.requireNonNull(held.get()).revision(), AgentCall.RELEASE);
                Orders orders = post(client, controller.resolve(AgentCall.WATCH), call, Orders.class);
                Orders before = held.getAndUpdate(old -> orders.revision() > old.revision() ? orders : old);
                if (orders.revision() > before.revision()) {
                    news.forEach(Semaphore::release);
                }
            });
            repeat(client -> {
                var _ = news.get(controllers.indexOf(controller))
                        .tryAcquire(AgentReport.INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                AgentReport report =
                        new AgentReport(name, reports(name, Objects.requireNonNull(held.get())), List.of());
                post(client, controller.resolve(AgentReport.PATH), report, AgentReport.Reply.class);
            });
        }
    }

    /** The table of each router that has joined. */
    Collection<RoutingTable> tables() {
        return List.copyOf(tables.values());
    }

    /** In the bodies of all replies so far. */
    long bytesReceived() {
        return bytes.get();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        clients.forEach(HttpClient::shutdownNow);
        inspections.stop(0);
    }

    private List<ShardReport> reports(String agent, Orders orders) {
        return orders.datasets().stream()
                .flatMap(dataset -> IntStream.range(0, shards)
                        .filter(shard ->
                                agent.equals(dataset.shards().get(shard).agent()))
                        .mapToObj(shard -> report(dataset, shard)))
                .toList();
    }

    private ShardReport report(DatasetOrders dataset, int shard) {
        ShardOrders orders = dataset.shards().get(shard);
        MigrationOrders migration = dataset.migration();
        MirrorFacts mirror = migration == null
                ? null
                : new MirrorFacts(
                        migration.layout().id(),
                        true,
                        true,
                        orders.routes()
                                .getFirst()
                                .authority()
                                .equals(migration.layout().id()),
                        migration.verifyRound(),
                        List.of(),
                        List.of());
        ShardFacts facts = new ShardFacts(
                "boot", true, orders.epoch(), orders.routes(), dataset.layout().id(), mirror, null);
        return new ShardReport(
                dataset.name(), shard, looks.incrementAndGet(), orders.epoch(), facts, false, IDLE, null);
    }

    private void repeat(Call call) {
        if (callers++ % CALLERS_PER_CLIENT == 0) {
            clients.add(
                    HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
        }
        HttpClient client = clients.getLast();
        threads.execute(() -> {
            try {
                while (!threads.isShutdown()) {
                    try {
                        call.make(client);
                    } catch (IOException unanswered) {
                        Thread.sleep(AgentReport.INTERVAL);
                    }
                }
            } catch (InterruptedException closing) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private <T> T post(HttpClient client, URI url, Object body, Class<T> type)
            throws IOException, InterruptedException {
        HttpResponse<byte[]> reply = client.send(
                HttpRequest.newBuilder(url)
                        .header("Authorization", "Bearer " + token)
                        .header("Content-Type", "application/json")
                        .header("Accept-Encoding", "gzip")
                        .timeout(TIMEOUT)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.bytes(body)))
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        if (reply.statusCode() != 200) {
            throw new IOException(url + " answered " + reply.statusCode());
        }
        bytes.addAndGet(reply.body().length);
        if (parsed.size() > REMEMBERED_REPLIES) {
            parsed.clear();
        }
        return type.cast(
                parsed.computeIfAbsent(new Reply(ByteBuffer.wrap(reply.body()), type), _ -> parse(reply, type)));
    }

    private static Object parse(HttpResponse<byte[]> reply, Class<?> type) {
        try (InputStream body = new ByteArrayInputStream(reply.body())) {
            boolean packed = reply.headers().firstValue("Content-Encoding").isPresent();
            return Json.read((packed ? new GZIPInputStream(body) : body).readAllBytes(), type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void answer(String path, Object answer) {
        byte[] json = Json.bytes(answer);
        inspections.createContext(path, exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, json.length);
                exchange.getResponseBody().write(json);
            }
        });
    }

    private String url() {
        return "http://127.0.0.1:" + inspections.getAddress().getPort();
    }
}
