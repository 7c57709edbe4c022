package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a new store's direct sessions once a commit may have been completed without its NOTIFYs. See move_listeners.sql. */
public final class DirectListeners {
    private static final Logger LOG = LoggerFactory.getLogger(DirectListeners.class);
    private static final String QUERIES = "move/move_listeners#";
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

    private final Server server;
    private final SqlTemplate template;
    private final AtomicBoolean underWay = new AtomicBoolean();

    DirectListeners(Server server, SqlTemplate template) {
        this.server = server;
        this.template = withSearchOfCode(template);
    }

    private static SqlTemplate withSearchOfCode(SqlTemplate template) {
        return template.with("inCode", template.render(QUERIES + "in_code"));
    }

    /** Whether a writer on the port has, in its own SQL. */
    public static boolean hasNotified(Session oldStore, SqlTemplate names) {
        return oldStore.isTrue(names.render(QUERIES + "has_notified"));
    }

    public static List<Blocker> againstCutover(Session newStore, boolean hasNotified) {
        return newStore.query(
                withSearchOfCode(new SqlTemplate()).render(QUERIES + "out_of_reach"),
                row -> Blocker.of(
                        "cannot_end_listeners",
                        "the application sends notifications, and if one were lost with its router the agents could not end"
                                + " the sessions of a role such as " + row.getString(2)
                                + ", which may be waiting for it",
                        "run in the new store: GRANT pg_signal_backend TO " + row.getString(1)),
                hasNotified);
    }

    /** An expression for a link {@code l}, whose value is for {@link #end}. It is null unless that is due. */
    String dueSql() {
        return template.render(QUERIES + "due");
    }

    /** Returns at once, since the routers are asked through the controllers. It stays due until it has succeeded. */
    void end(String due) {
        if (underWay.compareAndSet(false, true)) {
            Thread.ofVirtual().name("direct-listeners").start(() -> {
                try (Session session = server.brief()) {
                    // The first look of a move only takes note.
                    if (due.endsWith("t") && session.isTrue(template.render(QUERIES + "notifies"))) {
                        endAll(session);
                    }
                    session.texts(template.render(QUERIES + "note"), due.substring(0, due.indexOf(' ')));
                } catch (StoreException e) {
                    LOG.debug("the direct listeners were not ended: {}", e.getMessage());
                    LockSupport.parkNanos(AFTER_A_FAILURE.toNanos());
                } finally {
                    underWay.set(false);
                }
            });
        }
    }

    private void endAll(Session session) {
        List<String> all = session.texts(template.render(QUERIES + "sessions"));
        Set<String> direct = new HashSet<>(
                server.routers().unclaimed(new PortBackends(Set.copyOf(all))).names());
        if (!direct.remove(all.getFirst())) {
            throw StoreException.notReady("the routers could not be asked for their sessions");
        }
        for (String backend : direct) {
            try {
                session.texts(template.render(QUERIES + "end"), backend);
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                    throw e;
                }
                LOG.warn(
                        "process {} may have missed a notification, and could not be ended: {}",
                        backend,
                        e.getMessage());
            }
        }
    }
}
