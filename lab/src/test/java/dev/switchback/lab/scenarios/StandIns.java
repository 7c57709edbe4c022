package dev.switchback.lab.scenarios;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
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
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Threads that call controllers as routers and an agent do. They have no stores and no traffic: a test sets what they report. */
final class StandIns implements AutoCloseable {
    static final int SHARDS = 64;
    static final int ROUTERS = 300;
    static final long RECORDS = 1_000_000;

    /** The shards from this one on are part of the way through the copy. */
    volatile int firstCopying = SHARDS;

    volatile Map<Integer, Blocker> faults = Map.of();
    /** These go on calling, and confirm nothing new. */
    volatile Set<String> stuckRouters = Set.of();

    private final NodeConfig agent;
    private final NodeServer server;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong looks = new AtomicLong();
    private volatile Orders orders = new Orders(0, List.of(), List.of());

    StandIns(List<URI> controllers, String token) {
        agent = new NodeConfig("agent-0", URI.create("http://" + Programs.freeAddress()), controllers, token);
        server = new NodeServer(agent, 1);
        Slicing slicing = new Slicing(
                List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), SHARDS, null);
        PlanPreview preview = new PlanPreview("split", List.of(), RECORDS, 0, 0, 0, List.of(), List.of(), null);
        server.listen(1 << 20, () -> true, router -> {
            router.post(Inspection.OfDataset.PATH).handler(server.blocking(_ -> slicing));
            router.post(Inspection.OfPlan.PATH).handler(server.blocking(_ -> preview));
        });
        List<ApiClient> clients =
                controllers.stream().map(url -> agent.client(List.of(url))).toList();
        repeat(Duration.ZERO, () -> {
            AgentCall call = new AgentCall(
                    agent.name(), agent.listen().toString(), List.of(), orders.revision(), AgentCall.RELEASE);
            Orders next = clients.getFirst().post(AgentCall.WATCH, call, Orders.class, Scenario.PATIENCE);
            // A view that is no later comes empty.
            if (next.revision() > orders.revision()) {
                orders = next;
            }
        });
        clients.forEach(client -> repeat(
                AgentReport.INTERVAL,
                () -> client.post(AgentReport.PATH, report(), AgentReport.Reply.class, Scenario.PATIENCE)));
        IntStream.range(0, ROUTERS).forEach(number -> router("router-" + number, clients.get(number % clients.size())));
    }

    private void router(String name, ApiClient controller) {
        AtomicReference<RouterCall> next = new AtomicReference<>(new RouterCall(name, "stand-in", Map.of(), 0));
        AtomicReference<RoutingTable> latest = new AtomicReference<>(new RoutingTable(0, Map.of(), Map.of(), Map.of()));
        repeat(Duration.ZERO, () -> {
            RouterCall call = next.get();
            RoutingTable table = controller.post(
                    call.revision() == 0 ? RouterCall.JOIN : RouterCall.WATCH,
                    call,
                    RoutingTable.class,
                    Scenario.PATIENCE);
            if (table.revision() > latest.get().revision()) {
                latest.set(table);
            }
            Map<String, Epoch> confirmed = new HashMap<>(call.confirmed());
            if (!stuckRouters.contains(name)) {
                latest.get().datasets().forEach((dataset, routes) -> confirmed.put(dataset, routes.epoch()));
            }
            next.set(new RouterCall(name, call.url(), confirmed, table.revision()));
        });
    }

    private AgentReport report() {
        return new AgentReport(
                agent.name(),
                orders.datasets().stream()
                        .flatMap(dataset -> IntStream.range(0, SHARDS).mapToObj(shard -> look(dataset, shard)))
                        .toList(),
                List.of());
    }

    private ShardReport look(DatasetOrders dataset, int number) {
        ShardOrders shard = dataset.shards().get(number);
        MigrationOrders migration = dataset.migration();
        boolean copied = number < firstCopying;
        Blocker fault = faults.get(number);
        MirrorFacts mirror = migration == null
                ? null
                : new MirrorFacts(
                        migration.layout().id(),
                        copied,
                        copied,
                        false,
                        copied ? migration.verifyRound() : 0,
                        fault == null ? List.of() : List.of(fault),
                        List.of());
        return new ShardReport(
                dataset.name(),
                number,
                looks.incrementAndGet(),
                shard.epoch(),
                new ShardFacts(
                        "boot",
                        true,
                        shard.epoch(),
                        shard.routes(),
                        dataset.layout().id(),
                        mirror,
                        null),
                false,
                copied
                        ? new ShardProgress(RECORDS, RECORDS, RECORDS, 0, 4, null, null)
                        : new ShardProgress(RECORDS, RECORDS * (100 - number) / 100, 0, 5000, 12, null, null),
                null);
    }

    private void repeat(Duration pause, Runnable call) {
        threads.execute(() -> {
            while (!threads.isShutdown()) {
                try {
                    call.run();
                    LockSupport.parkNanos(pause.toNanos());
                } catch (ProblemException noLeaderYet) {
                    LockSupport.parkNanos(AgentReport.INTERVAL.toNanos());
                }
            }
        });
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        server.close();
    }
}
