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

    /** Its rounds and its glances overlap, and the pool may lend either session to either. */
    private static final int SESSIONS_OF_A_COURIER = 2;

    private final Map<Names, Long> warmedAtNanos = new HashMap<>();

    /** Links take turns, or between them they would borrow the whole pool. */
    public synchronized void courier(Server server, Names names, int link) {
        warm(server::courier, names.template().fill("SELECT ${code}.warm_courier(?)"), link, SESSIONS_OF_A_COURIER);
    }

    /** Likewise. */
    public synchronized void traffic(Server server, Names names, int link, int sessions) {
        Long last = warmedAtNanos.get(names);
        if (last == null || System.nanoTime() - last > LASTS.toNanos()) {
            String call = names.template().fill("SELECT ${code}.warm_traffic(?)");
            warm(server::foreground, call, link, sessions);
            warm(server::asking, call, link, Math.min(sessions, Server.READING_CONNECTIONS));
            warmedAtNanos.put(names, System.nanoTime());
        }
    }

    /** One at a time, to leave the processors to the clients. Each stays borrowed, or the pool would lend it again. */
    private static void warm(Supplier<Session> pool, String call, int link, int sessions) {
        try (Session session = pool.get()) {
            session.texts(call, link);
            if (sessions > 1 && !session.isPooled()) {
                warm(pool, call, link, sessions - 1);
            }
        } catch (StoreException e) {
            LOG.debug("a session stays cold", e);
        }
    }
}
