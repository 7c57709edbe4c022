package dev.switchback.agent.move.stream;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * The moments of a handoff in which this agent has a link closed in both stores. Whoever asks for its routes meanwhile waits here.
 * Told that it is closed, they would ask again and again, and take the processors and the sessions from the step that opens it.
 */
public final class Changeover {
    /** Less than a router waits before it suspects the agent. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(250);

    private final Duration patience;
    private volatile CountDownLatch over = new CountDownLatch(0);

    /** Ends the changeover, however the step has ended. */
    public interface UnderWay extends AutoCloseable {
        @Override
        void close();
    }

    Changeover() {
        this(LONGEST_WAIT);
    }

    Changeover(Duration patience) {
        this.patience = patience;
    }

    public UnderWay begin() {
        CountDownLatch own = new CountDownLatch(1);
        over = own;
        return own::countDown;
    }

    /** False if one is still under way. */
    boolean outlast() {
        try {
            return over.await(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
