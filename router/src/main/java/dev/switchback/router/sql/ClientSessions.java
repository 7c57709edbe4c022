package dev.switchback.router.sql;

import dev.switchback.pgwire.ClientLogin;
import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.wire.Endpoints;
import dev.switchback.router.sql.wire.PortErrors;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A port's sessions, by their cancel keys, and what they share. */
final class ClientSessions implements ClientLogin.Host {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The key's first half is shown as a process id. With this bit it is none that a server could have. */
    private static final long NO_PROCESS = 1L << 62;

    /** The router's number comes next, and the rest is random. */
    private static final int RANDOM_BITS = 62 - Roster.NUMBER_BITS;

    private final Databases databases;
    private final Map<String, String> passwords;
    private final Room room;
    private final Roster roster;
    private final SqlMetrics metrics;
    private final Endpoints endpoints = new Endpoints();
    private final Map<Long, ClientSession> open = new ConcurrentHashMap<>();
    private final AtomicLong routeChanges = new AtomicLong();
    private volatile boolean stopping;

    ClientSessions(Databases databases, Map<String, String> passwords, Room room, Roster roster, SqlMetrics metrics) {
        this.databases = databases;
        this.passwords = passwords;
        this.room = room;
        this.roster = roster;
        this.metrics = metrics;
    }

    Databases databases() {
        return databases;
    }

    Room room() {
        return room;
    }

    SqlMetrics metrics() {
        return metrics;
    }

    Endpoints endpoints() {
        return endpoints;
    }

    Collection<ClientSession> all() {
        return open.values();
    }

    /** How often the routes have changed. It grows before any session is told. */
    long routeChanges() {
        return routeChanges.get();
    }

    void routesChanged() {
        routeChanges.incrementAndGet();
        all().forEach(ClientSession::routesChanged);
    }

    void forget(long cancelKey) {
        open.remove(cancelKey);
    }

    void stop() {
        stopping = true;
        all().forEach(ClientSession::stop);
    }

    @Override
    public Optional<String> passwordOf(String user) {
        return Optional.ofNullable(passwords.get(Wire.decoded(user))).map(Wire::encoded);
    }

    @Override
    public void admit(Channel client, Credentials credentials) {
        if (!credentials.parameters().getOrDefault("replication", "off").matches("(?i)off|false|no|0")) {
            throw PortErrors.ending(SqlState.FEATURE_NOT_SUPPORTED, "replication must connect to the store itself");
        }
        long key = NO_PROCESS | ((long) roster.ownNumber() << RANDOM_BITS) | RANDOM.nextLong(1L << RANDOM_BITS);
        ClientSession session;
        try {
            roster.requireServing();
            session = new ClientSession(client, this, credentials, key);
        } catch (SqlRefusal refusal) {
            throw new WireException(PortErrors.of(refusal));
        }
        open.put(key, session);
        client.pipeline().addLast(session);
        if (stopping) {
            session.close(PortErrors.STOPPING);
        } else {
            session.logIn();
        }
    }

    @Override
    public CompletableFuture<?> cancel(long key) {
        return open.containsKey(key) || key >>> 62 != 1
                ? cancelOwn(key)
                : roster.passOnCancel((int) ((key ^ NO_PROCESS) >>> RANDOM_BITS), key);
    }

    CompletableFuture<?> cancelOwn(long key) {
        ClientSession session = open.get(key);
        return session == null ? CompletableFuture.completedFuture(false) : session.cancel();
    }
}
