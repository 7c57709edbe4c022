package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

    /** The pool keeps some for the links that it serves already. */
    private static final int MOST_SESSIONS = Server.FOREGROUND_CONNECTIONS - 2;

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
            warm(server::foreground, call, link, Math.min(sessions, MOST_SESSIONS));
            warm(server::asking, call, link, Math.min(sessions, Server.READING_CONNECTIONS));
            warmedAtNanos.put(names, System.nanoTime());
        }
    }

    /** One at a time, to leave the processors and the other sessions to the clients. */
    private static void warm(Supplier<Session> pool, String call, int link, int sessions) {
        Set<Integer> warm = new HashSet<>();
        try {
            while (warm.size() < sessions) {
                try (Session session = borrowCold(pool, warm)) {
                    session.texts(call, link);
                    if (session.isPooled()) {
                        return;
                    }
                }
            }
        } catch (StoreException | SQLException e) {
            LOG.debug("a session stays cold", e);
        }
    }

    /** The pool lends the warm ones first, so they are held until it has come to another. That one is added to them. */
    private static Session borrowCold(Supplier<Session> pool, Set<Integer> warm) throws SQLException {
        Session session = pool.get();
        if (warm.add(session.processId())) {
            return session;
        }
        try (session) {
            return borrowCold(pool, warm);
        }
    }
}
