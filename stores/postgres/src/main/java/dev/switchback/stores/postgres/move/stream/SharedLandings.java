package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has small transactions that find a few landings under way share the next. If the store declines that, each lands alone, so
 * none fails for another's sake.
 */
public final class SharedLandings {
    private static final int LANES = 3;
    private static final int MOST_CHARS = 32 << 10;
    private static final Duration REST_AFTER_DECLINE = Duration.ofMillis(200);

    private final Function<Sealed, Verdict> alone;
    private final Predicate<List<Sealed>> together;
    private final Duration longestWait;
    private final Semaphore lanes = new Semaphore(LANES);
    private @Nullable Batch gathering;
    private volatile long sharesFromNanos = System.nanoTime();

    /** Its first member sends it. */
    private record Batch(List<Sealed> members, CompletableFuture<Outcome> outcome) {}

    private record Outcome(boolean hasLanded, @Nullable StoreException silence) {}

    /**
     * @param together lands all in one commit, or says that it has landed none
     * @param longestWait for a lane, since those under way may be waiting for locks, or be far away
     */
    public SharedLandings(Function<Sealed, Verdict> alone, Predicate<List<Sealed>> together, Duration longestWait) {
        this.alone = alone;
        this.together = together;
        this.longestWait = longestWait;
    }

    /** As {@link dev.switchback.stores.api.Decisions#land}. */
    public Verdict land(Sealed transaction) {
        if (transaction.seal().transaction() == 0
                || transaction.chars() > MOST_CHARS
                || System.nanoTime() - sharesFromNanos < 0) {
            return alone.apply(transaction);
        }
        Batch batch;
        boolean sends;
        synchronized (this) {
            sends = gathering == null;
            batch = gathering == null ? new Batch(new ArrayList<>(), new CompletableFuture<>()) : gathering;
            batch.members().add(transaction);
            gathering = batch;
        }
        if (sends) {
            boolean hasLane = awaitLane();
            synchronized (this) {
                gathering = null;
            }
            try {
                if (batch.members().size() == 1) {
                    return alone.apply(transaction);
                }
                batch.outcome().complete(send(batch.members()));
            } finally {
                lanes.release(hasLane ? 1 : 0);
            }
        }
        Outcome outcome = batch.outcome().join();
        if (outcome.silence() != null) {
            throw outcome.silence();
        }
        return outcome.hasLanded() ? Verdict.Yes.CONFIRMED : alone.apply(transaction);
    }

    private boolean awaitLane() {
        try {
            return lanes.tryAcquire(longestWait.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private Outcome send(List<Sealed> members) {
        try {
            if (together.test(members)) {
                return new Outcome(true, null);
            }
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.LOST) {
                return new Outcome(false, e);
            }
        } catch (RuntimeException fault) {
            return new Outcome(
                    false, new StoreException(StoreException.Kind.LOST, "outcome_unknown", fault.toString(), fault));
        }
        // The cause may last, as a trigger that stays does, and each try costs them all a round trip.
        sharesFromNanos = System.nanoTime() + REST_AFTER_DECLINE.toNanos();
        return new Outcome(false, null);
    }
}
