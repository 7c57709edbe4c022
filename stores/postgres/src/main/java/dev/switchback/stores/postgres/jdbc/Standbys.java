package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.postgresql.util.PSQLWarning;

/**
 * What a server's synchronous standbys may lack. A commit whose wait for them is cancelled succeeds with a warning, and everyone sees
 * it at once. A repeated call would find its work done, and wait for nothing. So after such a commit, calls first make one that waits.
 */
public final class Standbys {
    private static final String UNCONFIRMED =
            "a commit's wait for a synchronous standby was cancelled, so a failover may lose it";

    private static final Duration CONFIRMING_LIMIT = Duration.ofSeconds(10);
    private static final Duration WAIT_FOR_ANOTHER = Duration.ofSeconds(1);

    private final AtomicLong cancelled = new AtomicLong();
    private final Set<List<String>> keysInDoubt = ConcurrentHashMap.newKeySet();
    private final Map<Names, Unconfirmed> notes = new ConcurrentHashMap<>();
    private final ReentrantLock confirming = new ReentrantLock();
    private final ConfirmedReads confirmedReads = new ConfirmedReads();
    private volatile long confirmed;

    /** Fails if the statement's commit is on the primary alone. The warning has no code, and its words may be translated. */
    void check(Statement executed) throws SQLException {
        for (SQLWarning warning = executed.getWarnings(); warning != null; warning = warning.getNextWarning()) {
            if (warning instanceof PSQLWarning sent
                    && "SyncRepWaitForLSN".equals(sent.getServerErrorMessage().getRoutine())) {
                cancelled.incrementAndGet();
                throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", UNCONFIRMED, warning);
            }
        }
    }

    /** Reads of these records must wait too. Those of others go on, as they do whenever a standby is away. */
    public void doubt(Collection<List<String>> keys) {
        if (isOwed()) {
            keysInDoubt.addAll(keys);
        }
    }

    boolean doubts(List<String> key) {
        return keysInDoubt.contains(key);
    }

    boolean isOwed() {
        return confirmed < cancelled.get();
    }

    /** Returns once the standbys have every commit whose wait has been cancelled. */
    void confirm(Session session) {
        try {
            if (!confirming.tryLock(WAIT_FOR_ANOTHER.toMillis(), TimeUnit.MILLISECONDS)) {
                throw stillOwed();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw stillOwed();
        }
        try {
            long owed = cancelled.get();
            if (confirmed < owed) {
                session.awaitRepliesFor(CONFIRMING_LIMIT);
                commitAndWait(session);
                confirmed = owed;
                if (!isOwed()) {
                    keysInDoubt.clear();
                }
            }
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.LOST ? stillOwed() : e;
        } finally {
            confirming.unlock();
        }
    }

    /** A commit waits only if it has written to the log, and this needs no table for that. */
    static void commitAndWait(Session session) {
        session.texts("SELECT pg_logical_emit_message(true, 'switchback', '')");
    }

    /** For one who is about to lock readers out. A commit keeps its locks for as long as it waits for a standby. */
    public static void awaitPresence(Session session) {
        if (session.isTrue("SELECT current_setting('synchronous_standby_names') <> ''")) {
            commitAndWait(session);
        }
    }

    public ConfirmedReads confirmedReads() {
        return confirmedReads;
    }

    public Unconfirmed notesOf(Names dataset) {
        return notes.computeIfAbsent(dataset, _ -> new Unconfirmed());
    }

    static StoreException stillOwed() {
        return new StoreException(
                StoreException.Kind.NOT_READY,
                "shard_not_ready",
                UNCONFIRMED + "; bring the standby back, or clear synchronous_standby_names",
                null);
    }
}
