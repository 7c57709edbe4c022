package dev.switchback.client;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Cuts a session, or a wait for one, that is taking long, once fresh routes show that waiting for it is in vain. */
final class Watch implements AutoCloseable {
    static final Duration INTERVAL = Duration.ofMillis(200);

    /** Asked on another thread. */
    interface InVain {
        boolean holds() throws SQLException;
    }

    private final Runnable cut;
    private final InVain inVain;
    private final ScheduledFuture<?> ticks;
    private boolean ended;
    private boolean hasCut;

    Watch(Session session, RouteCache routes, InVain inVain) {
        this(session::cut, routes, inVain);
    }

    Watch(Runnable cut, RouteCache routes, InVain inVain) {
        this.cut = cut;
        this.inVain = inVain;
        this.ticks = Background.TIMER.scheduleWithFixedDelay(
                () -> {
                    var unused = routes.refreshIfOlderThan(INTERVAL.dividedBy(2))
                            .thenRunAsync(this::judge, Background.CALLS);
                },
                INTERVAL.toMillis(),
                INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private synchronized void judge() {
        try {
            if (!ended && inVain.holds()) {
                ended = true;
                hasCut = true;
                cut.run();
            }
        } catch (SQLException noVerdict) {
            // The application's own thread meets the same failure at its next transaction.
        }
    }

    synchronized boolean hasCut() {
        return hasCut;
    }

    /** The session is never cut after this has returned. */
    @Override
    public synchronized void close() {
        ended = true;
        ticks.cancel(false);
    }
}
