package dev.switchback.router;

import io.vertx.core.Vertx;
import java.time.Duration;

/** Times the transfers to and from clients. One for each event loop. */
final class SlowClients {
    private final Deadlines untilSlow;
    private final Deadlines untilLate;
    private final Duration timeout;

    SlowClients(Vertx vertx, Limits limits) {
        timeout = limits.clientTimeout();
        untilSlow = new Deadlines(vertx, limits.slowAfter());
        untilLate = new Deadlines(vertx, timeout.minus(limits.slowAfter()));
    }

    Duration timeout() {
        return timeout;
    }

    /** @param noRoom is run if it turns out slow, and the slow ones hold all that they may */
    Transfer watch(Budget.Share share, Runnable noRoom, Runnable late) {
        return new Transfer(share, noRoom, late);
    }

    final class Transfer {
        private Deadlines.Deadline next;

        private Transfer(Budget.Share share, Runnable noRoom, Runnable late) {
            next = untilSlow.set(() -> {
                next = untilLate.set(late);
                if (!share.becomeSlow()) {
                    noRoom.run();
                }
            });
        }

        void end() {
            next.cancel();
        }
    }
}
