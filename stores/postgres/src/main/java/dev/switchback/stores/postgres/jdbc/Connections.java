package dev.switchback.stores.postgres.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Breaks the connections to a host that has vanished. A chunk or a validation may rightly take hours, so it has no time
 * limit of its own, and TCP may take as long to notice. Looks do have one, and then ask for a new connection.
 */
public final class Connections {
    private static final Logger LOG = LoggerFactory.getLogger(Connections.class);
    /** Longer than a busy server keeps a new connection waiting. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private final Map<Connection, String> runs = new WeakHashMap<>();
    private final Set<Connection> heardSinceBreak = Collections.newSetFromMap(new WeakHashMap<>());
    private long answeredNanos = System.nanoTime();

    /** A new connection that finds another run of the server, as after a failover, shows that the earlier ones are dead. */
    public void opened(Connection pooled, Session session) throws SQLException {
        Connection connection = (Connection) pooled.unwrap(PGConnection.class);
        synchronized (this) {
            answeredNanos = System.nanoTime();
            if (heardSinceBreak.contains(connection)) {
                return;
            }
        }
        String run = session.promptly(() -> session.texts("SELECT extract(epoch FROM pg_postmaster_start_time())"))
                .getFirst();
        breakAllBut(run);
        synchronized (this) {
            runs.put(connection, run);
            heardSinceBreak.add(connection);
        }
    }

    /**
     * The others may be dead too, and the pool trusts one that was used a moment ago. Each must answer before its next call,
     * because a write that is sent on a dead connection has an unknown outcome, and one that is not sent can be retried.
     */
    synchronized void broke() {
        heardSinceBreak.clear();
    }

    /** A pool tries a connection that has been idle before it gives it out, so none is {@link #opened} for long after its host is gone. */
    synchronized boolean areOpenButQuietFor(Duration time) {
        return System.nanoTime() - answeredNanos > time.toNanos()
                && runs.keySet().stream().anyMatch(Connections::isOpen);
    }

    private static boolean isOpen(Connection connection) {
        try {
            return !connection.isClosed();
        } catch (SQLException broken) {
            return false;
        }
    }

    /** An attempt to connect got no answer, not even a refusal. */
    void unanswered() {
        boolean gone;
        synchronized (this) {
            gone = System.nanoTime() - answeredNanos > SILENCE.toNanos();
        }
        if (gone) {
            breakAllBut("");
        }
    }

    private void breakAllBut(String run) {
        List<Connection> dead = new ArrayList<>();
        synchronized (this) {
            runs.entrySet().removeIf(entry -> !entry.getValue().equals(run) && dead.add(entry.getKey()));
        }
        for (Connection connection : dead) {
            try {
                connection.abort(Runnable::run);
            } catch (SQLException e) {
                LOG.debug("a dead connection could not be broken", e);
            }
        }
    }
}
