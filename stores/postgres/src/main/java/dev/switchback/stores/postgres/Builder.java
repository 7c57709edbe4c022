package dev.switchback.stores.postgres;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Builds a dataset's indexes on a move's new shard, one agent at a time. */
final class Builder {
    /** A third of the time for which {@link Session#begin} lets a transaction be idle. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    /** No query, because a concurrent build would wait for its snapshot. */
    private static final String SIGN_OF_LIFE = "SET LOCAL client_min_messages = error";

    private Builder() {}

    /**
     * An index is built outside any transaction, and a pooler lends no session for longer than one. So a second connection holds
     * the lock, and the statements that the work returns count only if that still holds it at the end. An agent that falls silent
     * loses it, and its work may then overlap the next one's. False if another has it.
     */
    static boolean alone(Server server, Names names, Function<Session, String> work) {
        try (Session holder = server.brief()) {
            if (!holder.begin("").isTrue(names.scope().fill("SELECT pg_try_advisory_xact_lock(${buildLock})"))) {
                return false;
            }
            CountDownLatch ended = new CountDownLatch(1);
            CompletableFuture<Void> heart =
                    CompletableFuture.runAsync(() -> beat(holder, ended), Thread::startVirtualThread);
            String last;
            try (Session session = server.background()) {
                last = work.apply(session);
            } finally {
                ended.countDown();
                // If the lock was lost, the commit fails too.
                heart.exceptionally(_ -> null).join();
            }
            holder.commit(last);
            return true;
        }
    }

    private static void beat(Session holder, CountDownLatch ended) {
        try {
            do {
                holder.execute(SIGN_OF_LIFE);
            } while (!ended.await(HEARTBEAT.toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * Concurrently, because every acknowledgement waits for this store. A build that was cut short leaves an invalid index, which
     * is dropped under another name, so that a late drop cannot hit the one that the next builder has made.
     */
    static void build(Session session, Transplant.Index index) {
        if (isValid(session, index).contains(true)) {
            return;
        }
        String discard =
                "switchback_discard_" + Integer.toHexString(index.name().hashCode());
        String qualified = session.texts("SELECT quote_ident((parse_ident(?))[1])", index.name())
                        .getFirst()
                + "." + discard;
        String drop = "DROP INDEX CONCURRENTLY IF EXISTS " + qualified;
        session.execute(drop);
        for (String table : session.texts(
                "SELECT indrelid::regclass::text FROM pg_index WHERE indexrelid = to_regclass(?)", index.name())) {
            // A build that is still running holds this lock, and may yet succeed.
            session.begin("").execute("LOCK ONLY " + table + " IN SHARE UPDATE EXCLUSIVE MODE");
            session.commit(
                    isValid(session, index).contains(false)
                            ? "ALTER INDEX " + index.name() + " RENAME TO " + discard + ";"
                            : "");
            session.execute(drop);
        }
        if (isValid(session, index).isEmpty()) {
            session.execute(index.create());
        }
    }

    /** Empty if there is no such index. */
    private static List<Boolean> isValid(Session session, Transplant.Index index) {
        return session.query(
                "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)",
                row -> row.getBoolean(1),
                index.name());
    }
}
