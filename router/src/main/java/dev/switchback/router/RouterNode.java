package dev.switchback.router;

import dev.switchback.node.Door;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.ChannelFormat;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.search.IndexRoutes;
import dev.switchback.router.port.RoutedDatabases;
import dev.switchback.router.port.SessionCensus;
import dev.switchback.router.sql.SqlPort;
import io.micrometer.core.instrument.Gauge;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A running router. It listens at once. If its first try to join the roll fails, it answers 503 until one succeeds. */
public final class RouterNode implements AutoCloseable {
    // A router is scaled by running more of them. Each loop costs every agent two connections, and splits what would
    // share
    // a write and a wake-up, so there is a second only where it has cores of its own.
    private static final int EVENT_LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 2);
    private static final Duration DRAIN_POLL = Duration.ofMillis(5);

    private final NodeServer server;
    private final RollMembership roll;
    private final Budget budget;
    private final @Nullable SqlPort port;
    private final Limits limits;
    private final AtomicBoolean closed = new AtomicBoolean();

    private RouterNode(NodeServer server, RollMembership roll, Budget budget, @Nullable SqlPort port, Limits limits) {
        this.server = server;
        this.roll = roll;
        this.budget = budget;
        this.port = port;
        this.limits = limits;
    }

    /** It takes PostgreSQL connections only if it is told where. */
    public static RouterNode start(NodeConfig config, SqlPort.@Nullable Options sql) {
        return start(config, sql, Limits.DEFAULT);
    }

    static RouterNode start(NodeConfig config, SqlPort.@Nullable Options sql, Limits limits) {
        Routes routes = new Routes(LayoutNames.askingAgents(config));
        routes.watch(() -> config.refuseKeys(routes.table().revokedKeys()));
        RollMembership roll = new RollMembership(config, routes);
        Budget budget = new Budget(limits.budgetBytes(), limits.connectionBytes());
        NodeServer server = new NodeServer(config, EVENT_LOOPS);
        Gauge.builder("switchback.router.in.flight.bytes", budget::usedBytes).register(server.metrics());
        Gauge.builder("switchback.router.slow.client.bytes", budget::slowBytes).register(server.metrics());
        Gauge.builder("switchback.router.connection.bytes", budget::connectionBytes)
                .register(server.metrics());
        Gauge.builder("switchback.router.revision", routes::revision).register(server.metrics());
        SqlPort opened = null;
        boolean listening = false;
        try {
            RoutedDatabases databases =
                    new RoutedDatabases(new PortCluster(server, config, routes, limits), System.getenv());
            if (sql != null) {
                SessionRoom room = new SessionRoom(budget, limits.connectionBytes());
                Gauge.builder("switchback.router.sql.bytes", room::usedBytes).register(server.metrics());
                opened = SqlPort.start(
                        sql, config.tls(), databases, room, new CancelRelay(config, roll), server.metrics());
            }
            SqlPort port = opened;
            Predicate<HttpServerRequest> forPort = port == null ? _ -> false : callsOfNodes(server, port, databases);
            CountDownLatch connecting = new CountDownLatch(EVENT_LOOPS);
            server.listenWithoutRoutes(Limits.BODY_BYTES, () -> roll.isServing() && connecting.getCount() == 0, () -> {
                Forwarder forwarder = new Forwarder(server, config, routes, limits, ChannelFormat.RECORDS);
                ServiceProxy services = new ServiceProxy(server, routes, limits);
                SlowClients slowClients = new SlowClients(server.vertx(), limits);
                Turnstile turnstile =
                        new Turnstile(server.vertx(), server.metrics().counter("switchback.router.connection.pauses"));
                RecordApi api = new RecordApi(
                        roll, routes, budget, forwarder, services, slowClients, turnstile, server.metrics());
                ClientConnections connections =
                        new ClientConnections(budget, config.tls() != null, limits.clientTimeout());
                CompletableFuture<?> connected =
                        forwarder.connectAhead(roll.firstTry()).thenRun(connecting::countDown);
                return new EarlyRequests(connected, request -> {
                    connections.noteUsed(request.connection());
                    admit(request, server.door(), routes, roll);
                    if (!forPort.test(request)) {
                        api.handle(request);
                    }
                });
            });
            listening = true;
        } finally {
            if (!listening) {
                server.close();
            }
            if (!listening && opened != null) {
                opened.stop();
            }
        }
        roll.start();
        DataReply.warmUp();
        return new RouterNode(server, roll, budget, opened, limits);
    }

    /** Serves what other nodes ask of the SQL port, and says whether the request was such. */
    private static Predicate<HttpServerRequest> callsOfNodes(
            NodeServer server, SqlPort port, RoutedDatabases databases) {
        SessionReports reports = new SessionReports(
                server, new SessionCensus(databases, port::sessions, port::tryLogin), port::backends);
        return request -> CancelRelay.servesCancel(request, server.door(), port) || reports.serves(request);
    }

    /** By the table that the router holds, so no controller has to be up. */
    private static void admit(HttpServerRequest request, Door door, Routes routes, RollMembership roll) {
        String secret = Door.secretOf(request);
        if (!door.isClusterToken(secret)) {
            Token token = routes.keyring().find(secret);
            if (token == null && secret.startsWith(Token.SECRET_PREFIX)) {
                // A router that gets no tables cannot know, and its 401 would keep the client from trying another.
                roll.requireServing();
            }
            if (token == null || token.datasets().isEmpty()) {
                Door.require(token, Role.APPLICATION);
            } else if (datasetOf(request, routes)
                    .filter(token.datasets()::contains)
                    .isEmpty()) {
                throw new ProblemException(
                        403, "forbidden", token.name() + " opens only " + String.join(", ", token.datasets()));
            }
        }
    }

    /** It reads the path as {@link RecordApi} does. */
    private static Optional<String> datasetOf(HttpServerRequest request, Routes routes) {
        String path = Objects.requireNonNullElse(request.path(), "");
        Optional<String> index = SearchExchange.indexIn(path);
        return Target.parse(path)
                .map(Target::dataset)
                .or(() -> index.isPresent()
                        ? index.map(routes.table().indexes()::get).map(IndexRoutes::dataset)
                        : ServiceTarget.match(routes.services(), path, request.query())
                                .map(target -> target.service().dataset()));
    }

    /** Refuses new requests, lets those in flight and open transactions end, stops listening, and only then leaves the roll. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        roll.stopServing();
        try {
            try (server) {
                long deadline = System.nanoTime() + limits.longestRequest().toNanos();
                if (port != null) {
                    port.close(limits.clientTimeout());
                }
                while (budget.usedBytes() > 0 && System.nanoTime() - deadline < 0) {
                    Thread.sleep(DRAIN_POLL);
                }
            }
            roll.leave();
        } catch (InterruptedException impatient) {
            Thread.currentThread().interrupt();
        }
    }
}
