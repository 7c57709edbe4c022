package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the sessions that a paused or powerless agent has left in the middle of a statement, with the application's tables locked. */
final class SilentSessions implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SilentSessions.class);
    static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Counted in looks and not by a clock, since it may be this agent that was paused. */
    private static final int SIGHTINGS = 5;

    /** A large statement on a slow link looks the same. But a step waits for a lock too briefly to be sure to be seen. */
    private static final int SIGHTINGS_IF_NOBODY_WAITS = 60;

    private static final SqlTemplate SCOPE =
            new SqlTemplate().with("waiting", new SqlTemplate().render("jdbc/silent#waiting"));

    private final Supplier<Session> sessions;
    private final UnclaimedSessions ofRouters;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CountDownLatch closed = new CountDownLatch(1);

    SilentSessions(Supplier<Session> sessions, UnclaimedSessions ofRouters) {
        this.ofRouters = ofRouters;
        this.sessions = sessions;
    }

    /** Once the server has been reached, so that a URL which is only tried leaves nothing running. */
    void watch() {
        if (!started.get() && started.compareAndSet(false, true)) {
            Thread.ofVirtual().name("silent-sessions").start(this::run);
        }
    }

    /** Ends when the server cannot be reached. Whoever next reaches it starts it again. */
    private void run() {
        try {
            Map<String, Integer> sightings = Map.of();
            while (!closed.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                sightings = look(sightings);
            }
        } catch (StoreException | InterruptedException e) {
            LOG.debug("no longer watching for silent sessions", e);
        } finally {
            started.set(false);
        }
    }

    private Map<String, Integer> look(Map<String, Integer> before) {
        try (Session session = sessions.get()) {
            Map<String, Integer> now = session.texts(SCOPE.render("jdbc/silent#list")).stream()
                    .collect(Collectors.toMap(
                            statement -> statement, statement -> before.getOrDefault(statement, 0) + 1));
            now.forEach((statement, times) -> {
                String end = SCOPE.render("jdbc/silent#end");
                if (times >= SIGHTINGS
                        && !session.texts(end, statement, times >= SIGHTINGS_IF_NOBODY_WAITS)
                                .isEmpty()) {
                    LOG.warn("ended a session that a silent agent had left in the middle of a statement");
                }
            });
            ofRouters.noteThoseInTheWay(session);
            return now;
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
