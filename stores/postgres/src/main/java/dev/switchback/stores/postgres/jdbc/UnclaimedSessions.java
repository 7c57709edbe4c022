package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.stores.api.PortClaims;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the transactions that a paused or powerless router has left open, where somebody waits for them. To the server they look like
 * those of an application that is thinking, so only the routers can tell. A wrong guess costs a transaction that was not acknowledged.
 */
final class UnclaimedSessions {
    private static final Logger LOG = LoggerFactory.getLogger(UnclaimedSessions.class);

    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Counted in questions and not by a clock, since it may be this agent or the controller that was paused. */
    private static final int SILENCES = 3;

    private static final SqlTemplate SCOPE =
            new SqlTemplate().with("atTheGate", new SqlTemplate().render("jdbc/unclaimed#at_the_gate"));

    private final Supplier<Session> sessions;
    private final PortClaims routers;
    private final Set<String> awaited = new HashSet<>();
    private boolean running;

    UnclaimedSessions(Supplier<Session> sessions, PortClaims routers) {
        this.sessions = sessions;
        this.routers = routers;
    }

    /** A step waits outside the lock queues, and says for whom. Everybody else is found there. */
    void noteThoseInTheWay(Session session) {
        noteAwaited(session.texts(SCOPE.render("jdbc/unclaimed#in_the_way")));
    }

    synchronized void noteAwaited(List<String> transactions) {
        awaited.addAll(transactions);
        if (!running && !awaited.isEmpty()) {
            running = true;
            Thread.ofVirtual().name("unclaimed-sessions").start(this::run);
        }
    }

    private void run() {
        Map<String, Integer> silences = Map.of();
        while (true) {
            LockSupport.parkNanos(INTERVAL.toNanos());
            String[] transactions = takeAwaited();
            if (transactions.length == 0) {
                return;
            }
            try {
                silences = look(transactions, silences);
                if (!silences.isEmpty()) {
                    // Whoever waited may have given up, and will be back.
                    noteAwaited(List.of(transactions));
                }
            } catch (StoreException e) {
                LOG.warn("the port's sessions that others wait for could not be seen to: {}", e.getMessage());
                silences = Map.of();
            }
        }
    }

    private synchronized String[] takeAwaited() {
        String[] transactions = awaited.toArray(String[]::new);
        awaited.clear();
        running = transactions.length > 0;
        return transactions;
    }

    private Map<String, Integer> look(Object transactions, Map<String, Integer> before) {
        List<String> backends = query("list", transactions);
        if (backends.isEmpty()) {
            return Map.of();
        }
        Map<String, Integer> now = routers.unclaimed(new PortBackends(Set.copyOf(backends))).names().stream()
                .collect(Collectors.toMap(backend -> backend, backend -> before.getOrDefault(backend, 0) + 1));
        now.forEach((backend, times) -> {
            if (times >= SILENCES && !query("end", transactions, backend).isEmpty()) {
                LOG.warn("ended a transaction that a silent router had left open");
            }
        });
        return now;
    }

    private List<String> query(String name, Object... parameters) {
        try (Session session = sessions.get()) {
            return session.texts(SCOPE.render("jdbc/unclaimed#" + name), parameters);
        }
    }
}
