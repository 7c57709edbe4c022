package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.StoreLogin;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's idle connection to a move's other store, which takes the login and a cold backend out of the next handoff.
 * One is opened only when a cutover is near: a store that is still being filled needs its connections for that.
 */
final class Spare {
    /** For one to the new store. That to the old one stays while a rollback may come, and it had that connection before. */
    private static final Duration KEPT = Duration.ofSeconds(30);

    record Held(Destination store, Upstream server) {}

    private final Loop loop;
    private @Nullable Held held;
    private @Nullable Future<?> expiry;
    private boolean closed;
    private boolean wasWarmed;
    private final AtomicInteger loggingIn = new AtomicInteger();
    private volatile @Nullable Upstream beingWarmed;

    Spare(Loop loop) {
        this.loop = loop;
    }

    @Nullable
    Held held() {
        return held;
    }

    /** Tells why it could not log in, if it could not. */
    void open(
            Destination store,
            List<String> warming,
            StoreLogin login,
            Upstream.Listener listener,
            Consumer<Optional<Diagnostic>> then) {
        loggingIn.incrementAndGet();
        login.connect(
                store,
                listener,
                server -> {
                    if (closed || held != null) {
                        server.drop();
                    } else {
                        keep(store, server, true);
                        warm(warming);
                    }
                    loggingIn.decrementAndGet();
                    then.accept(Optional.empty());
                },
                why -> {
                    loggingIn.decrementAndGet();
                    then.accept(Optional.of(why));
                });
    }

    /** Once for each connection. The answers do not matter: the backend compiles what they call, and fills its caches. */
    void warm(List<String> warming) {
        if (held == null || wasWarmed) {
            return;
        }
        Upstream server = held.server();
        wasWarmed = true;
        beingWarmed = server;
        // These wait for their turn, and each may fail.
        warming.forEach(sql -> server.run(Wire.encoded(sql)));
        server.whenQuiet(() -> {});
        server.run(Wire.encoded(held.store().enterSql()));
        server.whenQuiet(() -> endWarming(server));
        server.flush();
    }

    private void endWarming(Upstream server) {
        if (beingWarmed == server) {
            beingWarmed = null;
        }
    }

    /** Any thread may ask. */
    boolean isWarming() {
        return loggingIn.get() > 0 || beingWarmed != null;
    }

    /** Takes the connection that the session has just left. */
    void retain(Destination store, Upstream server, boolean expires) {
        drop();
        keep(store, server, expires);
        server.setServing(false);
        server.setReading(true);
        server.run("DISCARD ALL").onFailure(_ -> server.cut(Upstream.Loss.SILENT));
        server.whenQuiet(() -> {});
        server.flush();
    }

    private void keep(Destination store, Upstream server, boolean expires) {
        held = new Held(store, server);
        wasWarmed = false;
        expiry = expires ? loop.after(KEPT, () -> server.cut(Upstream.Loss.SILENT)) : null;
    }

    /** The connection has been lost, or has become the session's own. */
    void forget(Upstream server) {
        endWarming(server);
        if (held != null && held.server() == server) {
            held = null;
            if (expiry != null) {
                expiry.cancel(false);
            }
        }
    }

    void drop() {
        if (held != null) {
            held.server().cut(Upstream.Loss.SILENT);
        }
    }

    void close() {
        closed = true;
        drop();
    }
}
