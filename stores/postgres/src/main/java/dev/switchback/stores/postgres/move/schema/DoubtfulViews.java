package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Has readers wait at the old store's materialized views that may lack a refresh, from before a detach until they have had one.
 *
 * <p>A detach waits for nobody. So where a report is reading a view, a session only joins the queue, which later readers join behind
 * it. A session can wait for one lock, so the views that follow get the next session. Each refreshes its own after the one before.
 */
final class DoubtfulViews implements MaterializedViews.Doubtful {

    /** Half of the pool. Any further sessions log in by themselves, and are no more than the views that are being read. */
    private static final int POOLED_SESSIONS = 8;

    private static final Duration BETWEEN_GLANCES = Duration.ofMillis(5);

    private final PostgresMaterializedViews views;
    private final CompletableFuture<Boolean> detached = new CompletableFuture<>();
    private final List<Place> places = new ArrayList<>();

    /** Whether the last session, and all before it, have left no doubt. */
    private CompletableFuture<Boolean> last = detached;

    private record Place(long pid, String view) {}

    /** @param refreshedSince by the application, after our own refresh had failed */
    private record Doubt(boolean missed, boolean filled, boolean refreshedSince) {}

    private DoubtfulViews(PostgresMaterializedViews views) {
        this.views = views;
    }

    static DoubtfulViews hold(PostgresMaterializedViews views) {
        DoubtfulViews held = new DoubtfulViews(views);
        try (Session asking = views.datasetShard().server().brief()) {
            Iterator<String> doubtful = asking.texts(views.query("doubtful")).iterator();
            try {
                while (doubtful.hasNext()) {
                    held.holdInOneSession(doubtful, asking);
                }
            } catch (StoreException e) {
                held.detached.complete(false);
                held.leaveQueues(asking);
                throw e;
            }
        }
        return held;
    }

    @Override
    public boolean recompute() {
        try (Session asking = views.datasetShard().server().brief()) {
            detached.complete(asking.isTrue(views.query("is_detached")));
            if (!detached.join()) {
                leaveQueues(asking);
            }
            return last.exceptionally(_ -> false).join()
                    && asking.texts(views.query("doubtful")).isEmpty();
        } finally {
            detached.complete(false);
        }
    }

    private void leaveQueues(Session asking) {
        places.forEach(place -> asking.texts(views.query("leave_queue"), place.pid(), place.view()));
    }

    private void holdInOneSession(Iterator<String> doubtful, Session asking) {
        Server server = views.datasetShard().server();
        Session session = places.size() < POOLED_SESSIONS ? server.background() : server.apart();
        List<String> own = new ArrayList<>();
        long pid;
        try {
            pid = session.begin("").number(views.query("begin_holding"));
            do {
                own.add(doubtful.next());
                lock(session, own.getLast(), "50ms");
            } while (doubtful.hasNext() && hasAskedFor(asking, new Place(pid, own.getLast())));
        } catch (StoreException e) {
            session.close();
            throw e;
        }
        CompletableFuture<Boolean> before = last;
        CompletableFuture<?> locking =
                CompletableFuture.runAsync(() -> lock(session, own.getLast(), "0"), Thread::startVirtualThread);
        last = locking.thenApplyAsync(
                        _ -> refresh(session, own, Heartbeat.during(session, before::join)), Thread::startVirtualThread)
                .whenComplete((_, _) -> session.close());
        Place place = new Place(pid, own.getLast());
        places.add(place);
        while (!locking.isDone() && !hasAskedFor(asking, place)) {
            LockSupport.parkNanos(BETWEEN_GLANCES.toNanos());
        }
    }

    private void lock(Session session, String view, String patience) {
        session.execute("DO "
                + Sql.literal(views.template()
                        .with("view", Sql.literal(view))
                        .with("patience", Sql.literal(patience))
                        .render("move/move_refreshes#hold")));
    }

    private boolean hasAskedFor(Session asking, Place place) {
        return asking.isTrue(views.query("has_asked_for"), place.pid(), place.view());
    }

    private boolean refresh(Session session, List<String> own, boolean allBefore) {
        if (!detached.join()) {
            return false;
        }
        boolean all = allBefore;
        for (String view : own) {
            for (Doubt doubt : session.records(views.query("doubt"), Doubt.class, view)) {
                // The application may have left it empty just because its query fails.
                Optional<String> failure = views.refresh(session, view, false, true)
                        .filter(_ -> (doubt.missed() || doubt.filled()) && !doubt.refreshedSince());
                failure.ifPresent(why -> views.noteFailure(session, view, why));
                // One that follows a failure may have read that view, and so stays in doubt.
                all &= failure.isEmpty();
                if (all) {
                    session.texts(views.query("note_recomputed"), view);
                }
            }
        }
        session.commit("");
        return all;
    }
}
