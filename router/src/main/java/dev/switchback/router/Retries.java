package dev.switchback.router;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Paces the retries to one shard or index. Thousands of requests that each tried ten times a second would take the
 * router's and the agent's time from every other dataset. So a few try in turn, and the rest follow as soon as one is
 * served. One for each event loop.
 */
final class Retries {
    private static final long TURN_MILLIS = 20;
    private static final int TRIES_AT_A_TURN = 4;

    private final Vertx vertx;
    private final Map<Object, Line> lines = new HashMap<>();

    Retries(Vertx vertx) {
        this.vertx = vertx;
    }

    /** Runs {@code retry} in its turn, or {@code giveUp} if that does not come within {@code patience}. */
    void inTurn(Object target, Duration patience, Runnable retry, Runnable giveUp) {
        Line line = lines.computeIfAbsent(target, Line::new);
        if (line.triesLeft > 0) {
            line.triesLeft--;
            retry.run();
        } else {
            Waiter waiter = new Waiter(retry);
            line.waiters.add(waiter);
            waiter.timer = vertx.setTimer(Math.max(1, patience.toMillis()), _ -> {
                line.waiters.remove(waiter);
                giveUp.run();
            });
        }
    }

    /** The target has answered something other than "not now". */
    void release(Object target) {
        Line line = lines.get(target);
        if (line != null && !line.waiters.isEmpty()) {
            List<Waiter> all = List.copyOf(line.waiters);
            line.waiters.clear();
            all.forEach(Waiter::go);
        }
    }

    private final class Waiter {
        private final Runnable retry;
        private long timer;

        Waiter(Runnable retry) {
            this.retry = retry;
        }

        void go() {
            vertx.cancelTimer(timer);
            retry.run();
        }
    }

    private final class Line {
        private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
        private int triesLeft = TRIES_AT_A_TURN;

        Line(Object target) {
            vertx.setPeriodic(TURN_MILLIS, timer -> {
                if (waiters.isEmpty()) {
                    vertx.cancelTimer(timer);
                    lines.remove(target);
                }
                for (triesLeft = TRIES_AT_A_TURN; triesLeft > 0 && !waiters.isEmpty(); triesLeft--) {
                    waiters.removeFirst().go();
                }
            });
        }
    }
}
