package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the functions of move_warming.sql on one server. The step that follows meets, and reports, whatever fails here. */
public final class Warming {
    private static final Logger LOG = LoggerFactory.getLogger(Warming.class);

    /** All of a server's links are handed over within about this time, and they share its sessions. */
    private static final Duration LASTS = Duration.ofSeconds(2);

    private final Map<Names, Long> warmedAtNanos = new HashMap<>();

    public void courier(Server server, Names names, int link) {
        try (Session session = server.courier()) {
            session.texts(names.template().fill("SELECT ${code}.warm_courier(?)"), link);
        } catch (StoreException e) {
            LOG.debug("a courier's session stays cold", e);
        }
    }

    /** Links take turns, or between them they would borrow the whole pool. */
    public synchronized void traffic(Server server, Names names, int link, int sessions) {
        Long last = warmedAtNanos.get(names);
        if (last == null || System.nanoTime() - last > LASTS.toNanos()) {
            warm(server::foreground, names, link, sessions);
            warm(server::asking, names, link, Math.min(sessions, Server.READING_CONNECTIONS));
            warmedAtNanos.put(names, System.nanoTime());
        }
    }

    /** One at a time, to leave the processors to the clients. Each stays borrowed, or the pool would lend it again. */
    private static void warm(Supplier<Session> pool, Names names, int link, int sessions) {
        try (Session session = pool.get()) {
            session.texts(names.template().fill("SELECT ${code}.warm_traffic(?)"), link);
            if (sessions > 1 && !session.isPooled()) {
                warm(pool, names, link, sessions - 1);
            }
        } catch (StoreException e) {
            LOG.debug("a session for clients stays cold", e);
        }
    }
}
