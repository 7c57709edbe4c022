package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Breaks the connection of a call that the server is not working on, as when a firewall has forgotten that connection. Background
 * work may rightly take hours, so no time limit could tell the two apart. The server is asked, over another connection.
 */
public final class LostCalls implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LostCalls.class);

    /** Counted in looks and not by a clock, since it may be this agent that was paused. */
    private static final int LOOKS_BEFORE_ASKING = 10;

    /** A large statement or reply may take long on a slow link, and its session is idle meanwhile. */
    private static final int DENIALS = 30;

    private final Asking asking;
    private final Duration interval;
    private final Map<Session, Wait> waits = new ConcurrentHashMap<>();
    private final AtomicBoolean started = new AtomicBoolean();
    private final CountDownLatch closed = new CountDownLatch(1);

    /** Gives a session that no background work can be holding. */
    public interface Asking {
        Session session() throws SQLException;
    }

    /** One call's wait for its reply. */
    final class Wait implements AutoCloseable {
        private final Session session;
        private final AtomicInteger looks = new AtomicInteger();
        private final AtomicInteger denials = new AtomicInteger();

        private Wait(Session session) {
            this.session = session;
        }

        @Override
        public void close() {
            waits.remove(session, this);
        }
    }

    public LostCalls(Asking asking, Duration interval) {
        this.asking = asking;
        this.interval = interval;
    }

    /** Each of its calls is watched from now on. */
    public Session watch(Session session) {
        if (!started.get() && started.compareAndSet(false, true)) {
            Thread.ofVirtual().name("lost-calls").start(this::run);
        }
        return session.watchedBy(this);
    }

    Wait begin(Session session) {
        Wait wait = new Wait(session);
        waits.put(session, wait);
        return wait;
    }

    private void run() {
        try {
            while (!closed.await(interval.toMillis(), TimeUnit.MILLISECONDS)) {
                for (Wait wait : waits.values()) {
                    if (wait.looks.incrementAndGet() > LOOKS_BEFORE_ASKING) {
                        askAfter(wait);
                    }
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("no longer watching for lost calls", e);
        }
    }

    private void askAfter(Wait wait) {
        try (Session other = asking.session()) {
            boolean underWay = wait.session.isPooled()
                    ? other.isTrue(
                            new SqlTemplate().render("jdbc/lost_calls#may_be_under_way"),
                            interval.toMillis() * Math.min(wait.looks.get(), DENIALS) / 2)
                    : other.isTrue(new SqlTemplate().render("jdbc/lost_calls#is_under_way"), wait.session.processId());
            if (underWay) {
                wait.denials.set(0);
            } else if (wait.denials.incrementAndGet() >= DENIALS && waits.remove(wait.session, wait)) {
                LOG.warn(
                        "gave up a call that its server is not working on; the network may have dropped its connection");
                wait.session.abort();
            }
        } catch (SQLException | RuntimeException e) {
            // If the server is gone, Connections breaks them all.
            LOG.debug("could not ask after a call", e);
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
