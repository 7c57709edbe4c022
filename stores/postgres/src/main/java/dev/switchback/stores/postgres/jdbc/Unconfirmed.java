package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;

/** Leaves and clears the notes of unconfirmed.sql, by which all agents learn what {@link Standbys} knows in one. */
public final class Unconfirmed {
    /** The code of a call that would have shown a noted commit. */
    public static final String CODE = "SB428";

    private static final Duration READERS_WAIT = Duration.ofSeconds(1);
    private static final Duration BETWEEN_CLEARINGS = Duration.ofSeconds(10);

    private CompletableFuture<Void> clearing = CompletableFuture.completedFuture(null);
    private long dueNanos = System.nanoTime() + BETWEEN_CLEARINGS.toNanos();

    /** For a write of unknown outcome. Unless it is known to have {@code committed}, it may still be waiting for the standbys. */
    public static void note(Server server, Names names, String[] keyParts, boolean committed) {
        try (Session session = server.reading(List.of())) {
            session.texts(names.template().render("jdbc/unconfirmed#note"), keyParts, committed);
        } catch (StoreException e) {
            LoggerFactory.getLogger(Unconfirmed.class).debug("a write of unknown outcome was not noted", e);
        }
    }

    /** Returns once the standbys have the noted commits, and fails if that takes long. */
    public void await(Server server, Names names) {
        try {
            clear(server, names).get(READERS_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw Standbys.stillOwed();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Standbys.stillOwed();
        }
    }

    /** For the notes that no read comes across. It does not wait, and a failure is left to the next time. */
    public synchronized void clearIfDue(Server server, Names names) {
        if (System.nanoTime() - dueNanos >= 0) {
            var _ = clear(server, names);
        }
    }

    /** One at a time and with no limit, since a session that was given up would go on waiting in the server. */
    private synchronized CompletableFuture<Void> clear(Server server, Names names) {
        if (clearing.isDone()) {
            dueNanos = System.nanoTime() + BETWEEN_CLEARINGS.toNanos();
            clearing = CompletableFuture.runAsync(() -> clearNow(server, names), Thread::startVirtualThread);
        }
        return clearing;
    }

    private static void clearNow(Server server, Names names) {
        String table = names.state() + ".unconfirmed";
        try (Session session = server.background()) {
            List<String> notes = session.hasRelation(table) ? session.texts("SELECT id FROM " + table) : List.of();
            if (!notes.isEmpty()) {
                Standbys.commitAndWait(session);
                session.texts(
                        names.template().render("jdbc/unconfirmed#forget"), (Object) notes.toArray(String[]::new));
            }
        }
    }
}
