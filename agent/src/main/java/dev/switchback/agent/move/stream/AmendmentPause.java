package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Outage;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;

/** Tells a new store that is down from one that is taking in an amendment, for which the port's sessions wait. */
public final class AmendmentPause {
    private static final Duration LONGEST = Duration.ofSeconds(30);

    /** Until the next delivery has shown that the pause is over. */
    private static final Duration AFTERMATH = Duration.ofSeconds(1);

    private volatile boolean refitting;
    private volatile long overAtNanos = System.nanoTime();

    public void during(Runnable refit) {
        refitting = true;
        try {
            refit.run();
        } finally {
            overAtNanos = System.nanoTime() + AFTERMATH.toNanos();
            refitting = false;
        }
    }

    boolean explains(Outage outage) {
        boolean holdsLocks = refitting || System.nanoTime() - overAtNanos < 0;
        return outage.lasting(LONGEST).isEmpty()
                && outage.cause()
                        .map(cause -> switch (cause.kind()) {
                            case CONTENDED -> holdsLocks;
                            case NOT_READY -> holdsLocks || isBetweenAmendments(cause);
                            case UNREACHABLE, LOST, REJECTED, FAILED -> false;
                        })
                        .orElse(holdsLocks);
    }

    private static boolean isBetweenAmendments(StoreException cause) {
        return String.valueOf(cause.getMessage()).endsWith(StorePair.BETWEEN_AMENDMENTS);
    }
}
