package dev.switchback.controller;

import dev.switchback.controller.api.Access;
import dev.switchback.controller.api.ConsoleFiles;
import dev.switchback.controller.api.DoctorApi;
import dev.switchback.controller.api.MemberCommands;
import dev.switchback.controller.api.NodeApi;
import dev.switchback.controller.api.OperatorApi;
import dev.switchback.controller.api.OverviewApi;
import dev.switchback.controller.api.PolicyApi;
import dev.switchback.controller.api.SqlSessionSurvey;
import dev.switchback.controller.api.StoreQuestions;
import dev.switchback.controller.decide.Confirmations;
import dev.switchback.controller.decide.Inbox;
import dev.switchback.controller.decide.PartitionKeeper;
import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.decide.Sequencer;
import dev.switchback.controller.observe.Announcer;
import dev.switchback.controller.observe.Gauges;
import dev.switchback.controller.observe.MigrationGauges;
import dev.switchback.controller.observe.Observer;
import dev.switchback.controller.observe.RouterCalls;
import dev.switchback.controller.observe.Timelines;
import dev.switchback.controller.observe.Webhook;
import dev.switchback.controller.raft.DataFolder;
import dev.switchback.controller.raft.MembersApi;
import dev.switchback.controller.raft.Membership;
import dev.switchback.controller.raft.Peers;
import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running controller. */
public final class ControllerNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);
    private static final int EVENT_LOOPS = 2;
    private static final long MAX_BODY_BYTES = 8 << 20;
    private static final int ENTRIES_PER_SNAPSHOT = 4096;

    /** Not virtual: these wake by the clock, and each such waking of a virtual thread wakes two or three real ones. */
    private final ExecutorService tasks = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("task-", 0).daemon().factory());

    private final AtomicBoolean closed = new AtomicBoolean();
    private final Seat seat;
    private final NodeServer server;
    private volatile Runnable beforeClosing = () -> {};

    private ControllerNode(Seat seat, NodeServer server) {
        this.seat = seat;
        this.server = server;
    }

    /**
     * Returns once it listens, which may be before there is a leader. If Raft later stops on an error, such as a
     * log entry that this release cannot read, it ends the process, so that a supervisor notices.
     *
     * @param raftPeersByName the {@code host:port} of every controller's Raft port, this one's included
     */
    public static ControllerNode start(
            NodeConfig config, Path dataDir, Map<String, String> raftPeersByName, @Nullable Webhook webhook) {
        return start(config, dataDir, raftPeersByName, webhook, ENTRIES_PER_SNAPSHOT);
    }

    static ControllerNode start(
            NodeConfig config,
            Path dataDir,
            Map<String, String> raftPeersByName,
            @Nullable Webhook webhook,
            int entriesPerSnapshot) {
        Replica replica = new Replica(state -> config.refuseKeys(state.policy().revokedKeys()));
        Seat seat = open(config, dataDir, raftPeersByName, replica, entriesPerSnapshot);
        ControllerNode node = new ControllerNode(seat, new NodeServer(config, EVENT_LOOPS));
        try {
            node.serve(config, dataDir, replica, new Peers(config, raftPeersByName), webhook);
        } catch (Throwable failure) {
            // Vert.x throws a checked exception, undeclared, when the port is taken.
            node.close();
            throw failure;
        }
        return node;
    }

    private static Seat open(
            NodeConfig config, Path dataDir, Map<String, String> members, Replica replica, int entriesPerSnapshot) {
        try {
            DataFolder folder = new DataFolder(dataDir);
            try {
                return new Seat(config, folder, members, replica, entriesPerSnapshot);
            } catch (IOException | RuntimeException unreadable) {
                folder.close();
                throw unreadable;
            }
        } catch (IOException failure) {
            throw new IllegalStateException(
                    config.name() + " cannot start from " + dataDir + ": " + failure.getMessage(), failure);
        }
    }

    private void serve(NodeConfig config, Path dataDir, Replica replica, Peers peers, @Nullable Webhook webhook) {
        Inbox inbox = new Inbox(System::nanoTime);
        Sequencer sequencer = new Sequencer(seat, replica, inbox, peers.clock(), server.metrics());
        RouterCalls routerCalls = new RouterCalls(peers);
        Membership membership = new Membership(seat, peers, routerCalls::noteListeners);
        Quorum quorum = new Quorum(seat, replica, sequencer, peers, membership);
        Confirmations confirmations = new Confirmations(quorum);
        Observer observer = new Observer(replica, quorum, inbox, membership, routerCalls);
        Timelines timelines = new Timelines();
        SqlSessionSurvey ports = new SqlSessionSurvey(config);
        OperatorApi operators =
                new OperatorApi(server, quorum, inbox, new StoreQuestions(replica, config), observer, ports);
        NodeApi nodes = new NodeApi(server, quorum, replica, confirmations, inbox, sequencer, routerCalls, ports);
        Gauges.register(server.metrics(), seat, replica, quorum);
        server.listen(MAX_BODY_BYTES, seat::ready, new ConsoleFiles(new Access(server, replica, quorum)), router -> {
            operators.mount(router);
            nodes.mount(router);
            new OverviewApi(server, replica, quorum, membership, inbox, observer, timelines, ports).mount(router);
            new DoctorApi(server, config, dataDir, quorum).mount(router);
            new PolicyApi(server, quorum, routerCalls, membership).mount(router);
            new MembersApi(server, seat, peers).mount(router);
            new MemberCommands(server, seat, peers, membership, quorum).mount(router);
        });
        tasks.execute(sequencer::run);
        tasks.execute(confirmations::run);
        tasks.execute(quorum::catchUp);
        tasks.execute(membership::run);
        beforeClosing = membership::awaitDismissal;
        tasks.execute(new PartitionKeeper(seat, replica, operators::command)::run);
        MigrationGauges gauges = new MigrationGauges(server.metrics());
        tasks.execute(() -> observer.run(timelines::add));
        tasks.execute(() -> observer.show(gauges::update));
        if (webhook != null) {
            tasks.execute(new Announcer(webhook, seat, replica, quorum, observer, server.metrics())::run);
        }
        seat.whenBroken(() -> {
            if (!closed.get()) {
                LOG.error("Raft has stopped on an error, so {} exits", config.name());
                // On a thread of its own, because a shutdown hook that closes this node waits for Ratis's threads.
                Thread.ofPlatform().start(() -> System.exit(1));
            }
        });
    }

    Seat seat() {
        return seat;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            beforeClosing.run();
            tasks.shutdownNow();
            server.close();
            seat.close();
        }
    }
}
