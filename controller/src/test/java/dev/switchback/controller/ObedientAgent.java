package dev.switchback.controller;

import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** An agent whose stores do at once whatever the orders say. */
final class ObedientAgent implements AutoCloseable {
    static final int SHARDS = 2;

    final AtomicInteger inspections = new AtomicInteger();
    final List<String> commandsRehearsed = new CopyOnWriteArrayList<>();
    volatile boolean looking = true;
    volatile List<Blocker> faults = List.of();
    volatile List<Blocker> planBlockers = List.of();

    private final NodeConfig config;
    private final NodeServer server;
    private final ExecutorService loops = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong looks = new AtomicLong();
    private volatile Orders orders = new Orders(0, List.of(), List.of());

    ObedientAgent(String name, Trio trio) {
        config = new NodeConfig(name, URI.create("http://127.0.0.1:" + Trio.freePort()), trio.urls(), Trio.TOKEN);
        server = new NodeServer(config, 1);
        server.listen(1 << 20, () -> true, router -> {
            router.post(Inspection.OfDataset.PATH).handler(server.blocking(_ -> {
                inspections.incrementAndGet();
                return new Slicing(
                        List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), SHARDS, null);
            }));
            router.post(Inspection.OfPlan.PATH).handler(server.blocking(context -> {
                inspections.incrementAndGet();
                commandsRehearsed.add(context.request().getParam(CommandRequest.INSPECTED_FOR));
                if (!planBlockers.isEmpty()) {
                    throw new ProblemException(Problem.refused(planBlockers));
                }
                Inspection.OfPlan plan = NodeServer.body(context, Inspection.OfPlan.class);
                MoveDesign design = plan.target() == null ? null : new MoveDesign(plan.slicing(), "tables");
                return new PlanPreview("split", List.of(), 7, 7, 0, 0, List.of(), List.of(), design);
            }));
        });
        ApiClient any = trio.any();
        repeat(() -> {
            Orders next = any.post(
                    AgentCall.WATCH,
                    new AgentCall(name, url(), List.of(), orders.revision(), AgentCall.RELEASE),
                    Orders.class,
                    Trio.PATIENCE);
            orders = next.revision() > orders.revision() ? next : orders;
        });
        for (int member = 0; member < 3; member++) {
            ApiClient controller = trio.only(member);
            repeat(() -> controller.post(AgentReport.PATH, report(), Done.class, Trio.PATIENCE));
        }
    }

    String url() {
        return config.listen().toString();
    }

    private void repeat(Runnable call) {
        loops.execute(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    call.run();
                } catch (ProblemException controllerDown) {
                    // Tests stop controllers, and an agent carries on.
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(30));
            }
        });
    }

    private AgentReport report() {
        List<ShardReport> reports = new ArrayList<>();
        for (DatasetOrders dataset : looking ? orders.datasets() : List.<DatasetOrders>of()) {
            for (int number = 0; number < SHARDS; number++) {
                ShardOrders shard = dataset.shards().get(number);
                if (dataset.migration() != null && dataset.migration().move() != null) {
                    reports.add(withoutNewStore(dataset, number));
                } else if (config.name().equals(shard.agent())) {
                    boolean released = dataset.stage() == DatasetOrders.Stage.RELEASING;
                    reports.add(new ShardReport(
                            dataset.name(),
                            number,
                            looks.incrementAndGet(),
                            shard.epoch(),
                            released ? null : facts(dataset, shard),
                            released,
                            new ShardProgress(10, 10, 10, 0, 0, null, null),
                            null));
                }
            }
        }
        return new AgentReport(config.name(), reports, List.of());
    }

    /** The new store of a move never answers. */
    private ShardReport withoutNewStore(DatasetOrders dataset, int number) {
        ShardOrders link = dataset.shards().get(number);
        boolean detached = dataset.migration().stage() == MigrationOrders.Stage.DETACHED;
        ShardFacts alone = new ShardFacts(
                "boot/",
                true,
                link.epoch(),
                link.routes(),
                dataset.layout().id(),
                null,
                new MoveFacts(true, false, List.of()));
        Blocker waiting = detached ? null : Blocker.of("mirror_unavailable", "no answer", "");
        return new ShardReport(
                dataset.name(),
                number,
                looks.incrementAndGet(),
                link.epoch(),
                detached ? alone : null,
                false,
                new ShardProgress(0, 0, 0, 0, 0, null, waiting),
                "boot");
    }

    private ShardFacts facts(DatasetOrders dataset, ShardOrders shard) {
        MigrationOrders migration = dataset.migration();
        MigrationOrders.Stage stage = migration == null ? null : migration.stage();
        Layout layout = stage == MigrationOrders.Stage.CONTRACTING ? migration.layout() : dataset.layout();
        MirrorFacts mirror = stage == MigrationOrders.Stage.MIRRORING
                ? new MirrorFacts(
                        migration.layout().id(), true, true, false, migration.verifyRound(), faults, List.of())
                : null;
        return new ShardFacts("boot", true, shard.epoch(), shard.routes(), layout.id(), mirror, null);
    }

    @Override
    public void close() {
        loops.shutdownNow();
        loops.close();
        server.close();
    }
}
