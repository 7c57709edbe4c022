package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Endpoint;
import dev.switchback.pgwire.ServerLogin;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.Destination;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Logs one session in to stores, with its client's own role and password. */
public final class StoreLogin {
    /** A host that has lost power takes the whole of a login's time to fail. */
    private static final Duration BEFORE_LATER_HOSTS = Duration.ofSeconds(1);

    /** The server ends the sessions of a machine that has been silent for 40 s. That of a slow or paused router still answers. */
    private static final Map<String, String> KEEPALIVES =
            Map.of("tcp_keepalives_idle", "10", "tcp_keepalives_interval", "5", "tcp_keepalives_count", "6");

    private final Loop loop;
    private final SessionMemory memory;
    private final Endpoints endpoints;
    private final Credentials credentials;
    private final String dataset;

    public StoreLogin(Loop loop, SessionMemory memory, Endpoints endpoints, Credentials credentials, String dataset) {
        this.loop = loop;
        this.memory = memory;
        this.endpoints = endpoints;
        this.credentials = credentials;
        this.dataset = dataset;
    }

    /** Whether waiting may mend a login that failed so. */
    public static boolean mayPass(Diagnostic failure) {
        return failure.is(SqlState.CONNECTION_FAILURE) || failure.code().startsWith("57");
    }

    /** As after a change of its password, or of its right to connect. */
    public static boolean refusesTheRole(Diagnostic failure) {
        return failure.code().startsWith("28") || failure.is("42501");
    }

    Loop loop() {
        return loop;
    }

    String user() {
        return credentials.user();
    }

    /** For a connection that outlasts the session, and has none of its settings. */
    StoreLogin apart(Loop other) {
        Credentials bare = new Credentials(
                Map.of("user", credentials.user(), "database", credentials.database()), credentials.password());
        return new StoreLogin(other, memory.apart(other), endpoints, bare, dataset);
    }

    public Endpoints endpoints() {
        return endpoints;
    }

    /** Throws {@link dev.switchback.router.sql.SqlRefusal} if the store's address is of no use */
    public void connect(
            Destination store, Upstream.Listener listener, Consumer<Upstream> then, Consumer<Diagnostic> otherwise) {
        Map<String, String> parameters = new LinkedHashMap<>(credentials.parameters());
        parameters.keySet().removeIf(name -> name.startsWith("switchback."));
        parameters.put("database", Wire.encoded(store.server().database()));
        KEEPALIVES.forEach(parameters::putIfAbsent);
        // Given at login, these outlast DISCARD ALL.
        parameters.put("switchback.port", "on");
        parameters.put("switchback.dataset", Wire.encoded(dataset));
        parameters.put("switchback.database", credentials.database());
        new Attempt(store, new Credentials(parameters, credentials.password()), listener, then, otherwise)
                .tryHosts(endpoints.of(store.server()));
    }

    private final class Attempt {
        private final Destination store;
        private final Credentials login;
        private final Upstream.Listener listener;
        private final Consumer<Upstream> then;
        private final Consumer<Diagnostic> otherwise;
        private boolean over;

        Attempt(
                Destination store,
                Credentials login,
                Upstream.Listener listener,
                Consumer<Upstream> then,
                Consumer<Diagnostic> otherwise) {
            this.store = store;
            this.login = login;
            this.listener = listener;
            this.then = then;
            this.otherwise = otherwise;
        }

        void tryHosts(List<Endpoint> hosts) {
            Future<ServerLogin.Established> attempt = ServerLogin.to(loop.thread(), hosts.getFirst(), login);
            tryLaterHostsBeside(attempt, hosts.subList(1, hosts.size()));
            var _ = attempt.addListener(_ -> {
                ServerLogin.Established established = attempt.getNow();
                if (established == null) {
                    loop.run(() -> failed(hosts, why(attempt.cause())));
                    return;
                }
                Upstream server = new Upstream(loop, memory, listener, hosts.getFirst(), established);
                loop.run(() -> {
                    if ("on".equals(server.parameters().get("in_hot_standby"))) {
                        server.drop();
                        failed(hosts, PortErrors.of(SqlState.CANNOT_CONNECT_NOW, store.name() + " is a standby"));
                    } else {
                        succeeded(server);
                    }
                });
            });
        }

        /** Again and again, since one may be promoted meanwhile. Their refusals count for nothing while the earlier host may yet answer. */
        private void tryLaterHostsBeside(Future<?> earlier, List<Endpoint> later) {
            if (later.isEmpty()) {
                return;
            }
            var _ = loop.after(BEFORE_LATER_HOSTS, () -> {
                if (!over && !earlier.isDone()) {
                    new Attempt(store, login, listener, this::succeeded, _ -> tryLaterHostsBeside(earlier, later))
                            .tryHosts(later);
                }
            });
        }

        private void succeeded(Upstream server) {
            if (over) {
                server.drop();
            } else {
                over = true;
                then.accept(server);
            }
        }

        private Diagnostic why(Throwable cause) {
            return cause instanceof WireException refused
                    ? refused.diagnostic()
                    : PortErrors.of(
                            SqlState.CONNECTION_FAILURE, store.name() + " cannot be reached: " + cause.getMessage());
        }

        private void failed(List<Endpoint> hosts, Diagnostic why) {
            if (over) {
                return;
            }
            if (hosts.size() > 1 && mayPass(why)) {
                tryHosts(hosts.subList(1, hosts.size()));
            } else {
                over = true;
                otherwise.accept(why);
            }
        }
    }
}
