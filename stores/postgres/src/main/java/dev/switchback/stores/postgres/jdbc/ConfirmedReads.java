package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/**
 * Holds back what has been read until the server's synchronous standbys have it. Nobody can tell a commit whose wait for them
 * was cancelled from any other, but the log is one sequence: once a later commit has waited, they have both. Readers share that commit.
 */
public final class ConfirmedReads {
    /** An expression that names the server's run. */
    public static final String RUN =
            new SqlTemplate().render("jdbc/unconfirmed#run").strip();

    private static final String NOTICE = "SB203";
    private static final String CONFIRM = new SqlTemplate().with("run", RUN).render("jdbc/unconfirmed#confirm");
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(10);

    /** The records that were written in about this long cannot be read while a standby is away. */
    private static final Duration BETWEEN_UNASKED = Duration.ofSeconds(10);

    private final long lock = ThreadLocalRandom.current().nextLong();
    private volatile Horizon horizon = new Horizon("", 0);
    private @Nullable Round last;

    /** What a read has seen, in one run of the server: the writes of no transaction after this one. */
    public record Seen(String run, long newestTransaction) {
        public static Seen anything(String run) {
            return new Seen(run, Long.MAX_VALUE);
        }

        /** What the statement's functions have said, together with what was seen {@code before}. */
        static @Nullable Seen in(Statement executed, @Nullable Seen before) throws SQLException {
            Seen seen = before;
            for (SQLWarning notice = executed.getWarnings(); notice != null; notice = notice.getNextWarning()) {
                if (NOTICE.equals(notice.getSQLState()) && notice instanceof PSQLWarning sent) {
                    long newest = Long.parseLong(
                            String.valueOf(sent.getServerErrorMessage().getDetail()));
                    seen = new Seen(
                            String.valueOf(sent.getServerErrorMessage().getHint()),
                            Math.max(newest, seen == null ? 0 : seen.newestTransaction));
                }
            }
            return seen;
        }
    }

    /** The standbys have every commit of a transaction before this one. */
    record Horizon(String run, long oldestRunning) {
        boolean covers(Seen seen) {
            return run.equals(seen.run()) && seen.newestTransaction() < oldestRunning;
        }
    }

    /** It ends with whether the standbys of that run have all that had been committed when it began. */
    private record Round(String run, long beganNanos, CompletableFuture<Boolean> confirmed) {}

    /** To be called after the read, with its session closed. It fails as not ready if the standbys take longer. */
    public void await(Server server, Seen seen, Duration patience) {
        long arrived = System.nanoTime();
        try {
            while (!horizon.covers(seen)) {
                Round round = underWay(server, seen.run());
                boolean confirmed =
                        round.confirmed().get(arrived + patience.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (round.beganNanos() - arrived > 0) {
                    if (!confirmed) {
                        throw lacking();
                    }
                    return;
                }
            }
        } catch (ExecutionException | TimeoutException e) {
            throw lacking();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw lacking();
        }
    }

    /** Keeps the horizon recent where nobody reads. A commit that was made while no standby was named is owed to none. */
    synchronized void follow(Server server, Horizon now, boolean hasStandbys) {
        if (!hasStandbys) {
            horizon = now;
        } else if (last == null || System.nanoTime() - last.beganNanos() > BETWEEN_UNASKED.toNanos()) {
            // The last round was a transaction itself.
            if (!horizon.covers(new Seen(now.run(), now.oldestRunning() - 2))) {
                var _ = underWay(server, now.run());
            }
        }
    }

    private synchronized Round underWay(Server server, String run) {
        if (last == null || last.confirmed().isDone() || !last.run().equals(run)) {
            last = new Round(
                    run,
                    System.nanoTime(),
                    CompletableFuture.supplyAsync(() -> confirm(server, run), Thread::startVirtualThread));
        }
        return last;
    }

    /** A promoted standby can confirm nothing that its primary showed. */
    private boolean confirm(Server server, String run) {
        try (Session session = server.reading(List.of())) {
            session.awaitRepliesFor(REPLY_LIMIT);
            List<Horizon> reached = session.query(CONFIRM, row -> new Horizon(row.getString(1), row.getLong(2)), lock);
            reached.forEach(each -> horizon = each);
            return reached.stream().anyMatch(each -> each.run().equals(run));
        } catch (StoreException _) {
            return false;
        }
    }

    private static StoreException lacking() {
        return new StoreException(
                StoreException.Kind.NOT_READY,
                "shard_not_ready",
                "no synchronous standby has confirmed the latest commits, so a failover may lose them; bring the standby back,"
                        + " or clear synchronous_standby_names",
                null);
    }
}
