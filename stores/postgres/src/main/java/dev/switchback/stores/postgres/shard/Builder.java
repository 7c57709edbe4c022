package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Builds a dataset's indexes on a shard, one agent at a time. */
public final class Builder {
    /** Well within the time for which {@link Session#begin} lets a transaction be idle. Each index may wait this long. */
    private static final Duration HEARTBEAT = Duration.ofMillis(200);

    private static final String IS_AWAITED = """
            SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'virtualxid'
                           GROUP BY virtualxid HAVING bool_or(granted AND pid = pg_backend_pid()) AND NOT bool_and(granted))""";

    private Builder() {}

    /**
     * An index is built outside any transaction, and a pooler lends no session for longer than one. So a second connection holds
     * the lock, and the statements that the work returns count only if that still holds it at the end. An agent that falls silent
     * loses it, and its work may then overlap the next one's. False if another has it, or it was lost.
     */
    public static boolean alone(Server server, Names names, Function<Session, String> work) {
        try (Session holder = server.brief()) {
            if (!lock(holder, names)) {
                return false;
            }
            CountDownLatch ended = new CountDownLatch(1);
            CompletableFuture<Boolean> kept =
                    CompletableFuture.supplyAsync(() -> keep(holder, names, ended), Thread::startVirtualThread);
            String last;
            boolean held;
            try (Session session = server.building()) {
                last = work.apply(session);
            } finally {
                ended.countDown();
                held = kept.exceptionally(_ -> false).join();
            }
            if (held) {
                holder.commit(last);
            }
            return held;
        }
    }

    private static boolean lock(Session holder, Names names) {
        return holder.begin("").isTrue(names.template().fill("SELECT pg_try_advisory_xact_lock(${buildLock})"));
    }

    /**
     * A concurrent build waits for the end of every transaction that it finds with a snapshot, and the holder's may have one at
     * any time. The server cannot see that deadlock, so the holder gives way, and goes on in a new transaction. The session itself holds the lock
     * in between.
     */
    private static boolean keep(Session holder, Names names, CountDownLatch ended) {
        try {
            while (!ended.await(HEARTBEAT.toMillis(), TimeUnit.MILLISECONDS)) {
                if (holder.isTrue(IS_AWAITED)) {
                    holder.renew(
                            names.template().fill("SELECT pg_advisory_lock(${buildLock})"),
                            names.template()
                                    .fill(
                                            "SELECT pg_advisory_xact_lock(${buildLock}), pg_advisory_unlock(${buildLock})"));
                }
            }
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /**
     * Concurrently, because every write waits for this table. A build that was cut short leaves an invalid index, which
     * is dropped under another name, so that a late drop cannot hit the one that the next builder has made.
     */
    public static void build(Session session, MoveSchema.Index index) {
        // It may be of a partition that has gone.
        if (isValid(session, index).contains(true)
                || !SqlText.alteredTables(index.create()).stream().allMatch(session::hasRelation)) {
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
    private static List<Boolean> isValid(Session session, MoveSchema.Index index) {
        return session.query(
                "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)",
                row -> row.getBoolean(1),
                index.name());
    }
}
