package dev.switchback.router.sql;

import dev.switchback.node.NodeTls;
import dev.switchback.protocol.ProblemException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A router's PostgreSQL port. */
public final class SqlPort {
    /** A local fleet tells Java of two cores, to save memory, and the port of all. */
    private static final int CORES =
            Integer.getInteger("switchback.cores", Runtime.getRuntime().availableProcessors());

    /** Too few make sessions queue, and too many are each woken for one message. One starts with its first session. */
    private static final int EVENT_LOOPS = Math.clamp(CORES / 2, 2, 16);

    private static final Duration DRAIN_POLL = Duration.ofMillis(5);
    private static final Duration SPARES_PATIENCE = Duration.ofMillis(150);
    private static final Duration LAST_WORDS_PATIENCE = Duration.ofSeconds(1);

    /** The passwords are those of the roles that log in by SCRAM. */
    public record Options(InetSocketAddress listen, Map<String, String> passwords) {
        /** The passwords must reach no log. */
        @Override
        public String toString() {
            return listen.toString();
        }
    }

    private final EventLoopGroup loops;
    private final Channel listener;
    private final ClientSessions sessions;

    private SqlPort(EventLoopGroup loops, Channel listener, ClientSessions sessions) {
        this.loops = loops;
        this.listener = listener;
        this.sessions = sessions;
    }

    public static SqlPort start(
            Options options,
            @Nullable NodeTls tls,
            Databases databases,
            Room room,
            Roster roster,
            MeterRegistry registry) {
        ClientSessions sessions =
                new ClientSessions(databases, options.passwords(), room, roster, new SqlMetrics(registry));
        LoginLimiter loginLimiter = new LoginLimiter(sessions, tls == null ? null : serving(tls));
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
                EVENT_LOOPS, new DefaultThreadFactory("sql", true), NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(loginLimiter)
                .bind(options.listen())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new ProblemException(
                    400,
                    "cannot_listen",
                    "cannot take SQL on " + options.listen() + ": "
                            + bound.cause().getMessage());
        }
        databases.watch(sessions::routesChanged);
        Gauge.builder("switchback.router.sql.sessions", () -> sessions.all().size())
                .register(registry);
        return new SqlPort(loops, bound.channel(), sessions);
    }

    private static SslContext serving(NodeTls tls) {
        try {
            return SslContextBuilder.forServer(tls.keyManager()).build();
        } catch (SSLException unusable) {
            throw new IllegalStateException("the router's other port has this key too", unusable);
        }
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public List<SessionFacts> sessions() {
        return sessions.all().stream()
                .flatMap(session -> session.facts().stream())
                .toList();
    }

    /** The stores' sessions in which it may have a transaction, named as {@link dev.switchback.protocol.routing.PortBackends} says. */
    public Set<String> backends() {
        return sessions.all().stream()
                .flatMap(session -> session.backend().stream())
                .collect(Collectors.toSet());
    }

    /** For a cancel that reached another router. Completes once the server has had it. */
    public CompletableFuture<?> cancel(long key) {
        return sessions.cancelOwn(key);
    }

    /**
     * Before a cutover: logs in to the other store as a session of that role would. If that works, each such session opens
     * its connection there, which is waited for briefly.
     *
     * @param database the name that the sessions asked for
     * @return why they cannot; empty if they can, or if none is open
     */
    public CompletableFuture<Optional<String>> tryLogin(String role, String database, Destination other) {
        List<ClientSession> alike = sessions.all().stream()
                .filter(session -> session.facts()
                        .filter(facts ->
                                facts.role().equals(role) && facts.database().equals(database))
                        .isPresent())
                .toList();

        return tryEachPassword(alike, other).thenCompose(refusal -> {
            if (refusal.isPresent()) {
                return CompletableFuture.completedFuture(refusal);
            }
            return CompletableFuture.allOf(alike.stream()
                            .map(session -> session.expect(other, false))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> refusal)
                    .completeOnTimeout(refusal, SPARES_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        });
    }

    /** Sessions from before a password was changed have the earlier one. */
    private static CompletableFuture<Optional<String>> tryEachPassword(List<ClientSession> alike, Destination other) {
        return alike.stream()
                .collect(Collectors.toMap(ClientSession::password, session -> session, (first, _) -> first))
                .values()
                .stream()
                .map(session -> session.expect(other, true))
                .reduce(
                        CompletableFuture.completedFuture(Optional.empty()),
                        (all, next) -> all.thenCombine(next, (refusal, later) -> refusal.or(() -> later)));
    }

    /** Takes no more connections, and ends each session as soon as it has no transaction. */
    public void stop() {
        listener.close().awaitUninterruptibly();
        sessions.stop();
    }

    /** Stops, lets transactions finish for so long, and cuts those that have not. */
    public void close(Duration patience) throws InterruptedException {
        stop();
        try {
            awaitSessions(patience);
            sessions.all().forEach(ClientSession::cut);
            awaitSessions(LAST_WORDS_PATIENCE);
        } finally {
            var _ = loops.shutdownGracefully(0, LAST_WORDS_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void awaitSessions(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!sessions.all().isEmpty() && System.nanoTime() - deadline < 0) {
            Thread.sleep(DRAIN_POLL);
        }
    }
}
