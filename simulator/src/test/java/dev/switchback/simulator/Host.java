package dev.switchback.simulator;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Views;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.simulator.fibers.Node;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Where one agent runs, with its messages to and from controllers and routers. */
final class Host {
    private static final Duration ROUTER_PATIENCE = Duration.ofSeconds(6);

    final String name;

    private final Run run;
    private final Control control;
    private final Network network;
    private Node node;
    private Agent agent;
    private long deafUntilNanos;
    private long muteUntilNanos;

    Host(Run run, String name, Control control, Network network) {
        this.run = run;
        this.name = name;
        this.control = control;
        this.network = network;
        boot(Duration.ZERO);
    }

    String url() {
        return "http://" + name;
    }

    void crash(Duration down) {
        node.kill();
        boot(down);
    }

    void pauseUntil(long nanos) {
        node.pauseUntil(nanos);
    }

    /** It goes on with the orders that it has. */
    void deafenUntil(long nanos) {
        deafUntilNanos = nanos;
    }

    /** It goes on working, while the controllers give its shards to another. */
    void muteUntil(long nanos) {
        muteUntilNanos = nanos;
    }

    void sweep(DatasetOrders orders, int link) {
        Agent running = agent;
        if (running != null) {
            run.scheduler.start(node, () -> running.sweep(orders, link));
        }
    }

    /** A request that gets no reply in time may still be on its way. */
    DataReply call(Function<Agent, CompletableFuture<DataReply>> request) {
        CompletableFuture<DataReply> received = new CompletableFuture<>();
        Node called = node;
        Agent running = agent;
        if (running == null) {
            return DataReply.failed(503, "agent_down", "");
        }
        run.scheduler.start(called, () -> {
            run.travel();
            CompletableFuture<DataReply> reply = request.apply(running);
            if (run.scheduler.await(reply::isDone, ROUTER_PATIENCE)) {
                run.travel();
                received.complete(reply.join());
            }
        });
        run.scheduler.await(() -> received.isDone() || called.isDead(), ROUTER_PATIENCE);
        return received.getNow(DataReply.failed(504, "no_reply", ""));
    }

    private void boot(Duration after) {
        Node booting = new Node(name);
        node = booting;
        agent = null;
        run.scheduler.start(booting, () -> {
            run.scheduler.sleep(after);
            Agent started = Run.PRODUCT.create(
                    Agent.class, "dev.switchback.agent.SimulatedAgent", name, network.driverOf(name));
            agent = started;
            run.scheduler.start(booting, () -> report(booting, started));
            control.awaitLeader();
            control.decide(new Input.EnrolAgent(name, url(), List.of()));
            watch(started);
        });
    }

    private void watch(Agent watcher) {
        long revision = -1;
        while (true) {
            long held = revision;
            if (run.scheduler.await(
                    () -> run.isPast(deafUntilNanos)
                            && control.state().revisions().orders() > held,
                    Duration.ofSeconds(2))) {
                Orders orders = Views.orders(control.state());
                run.travel();
                revision = orders.revision();
                watcher.obey(orders);
            }
        }
    }

    private void report(Node own, Agent reporter) throws InterruptedException {
        while (true) {
            AgentReport report = reporter.nextReport();
            network.noteReport(own, report);
            if (run.isPast(muteUntilNanos)) {
                run.start(name, () -> {
                    run.travel();
                    List<Trial> wanted = control.hear(report);
                    if (!wanted.isEmpty()) {
                        run.travel();
                        run.scheduler.start(own, () -> reporter.want(wanted));
                    }
                });
            }
        }
    }
}
