package dev.switchback.agent.traffic;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For how long calls to a receiver have failed or hung. They are made one at a time. */
public final class Outage {
    /** Fewer may be bad luck, such as a connection that had broken while it was idle. */
    public static final int FAILURES_THAT_COUNT = 3;

    private final String receiver;
    private final LongSupplier clockNanos;
    private @Nullable Long sinceNanos;
    private @Nullable String failure;
    private @Nullable StoreException cause;
    private int refusals;
    private long firstRefusalNanos;
    private long lastRefusalNanos;
    private long answers;

    public Outage(String receiver) {
        this(receiver, System::nanoTime);
    }

    Outage(String receiver, LongSupplier clockNanos) {
        this.receiver = receiver;
        this.clockNanos = clockNanos;
    }

    /** A call that succeeds ends no outage, since it may be only part of what the receiver must take. */
    public <R> R during(Supplier<R> call) {
        begin();
        try {
            R result = call.get();
            noteAnswer();
            return result;
        } catch (StoreException e) {
            note(e.about(receiver).getMessage(), e);
            throw e;
        } finally {
            forgetUnlessFailed();
        }
    }

    public void note(String why) {
        note(why, null);
    }

    public synchronized void end() {
        sinceNanos = null;
        failure = null;
        cause = null;
        refusals = 0;
    }

    public synchronized boolean hasFailed() {
        return failure != null;
    }

    /** How the last call failed, if a store failed it. */
    public synchronized Optional<StoreException> cause() {
        return Optional.ofNullable(cause);
    }

    /** When the outage, or the call under way, began. */
    synchronized @Nullable Long sinceNanos() {
        return sinceNanos;
    }

    /** How many calls have ever succeeded. */
    synchronized long answers() {
        return answers;
    }

    /** Tells later whether the receiver has taken something since now, and is not failing. */
    public BooleanSupplier progress() {
        long before = answers();
        return () -> answers() > before && !hasFailed();
    }

    /** Whether calls have failed again and again for this long, which no slowness explains. */
    synchronized boolean isRefusedFor(Duration time) {
        return refusals >= FAILURES_THAT_COUNT && lastRefusalNanos - firstRefusalNanos >= time.toNanos();
    }

    /** What is wrong, if something has been for this long. */
    public synchronized Optional<String> lasting(Duration time) {
        return sinceNanos == null || clockNanos.getAsLong() - sinceNanos < time.toNanos()
                ? Optional.empty()
                : Optional.of(failure == null ? receiver + " does not answer" : failure);
    }

    /** The same, but a failure is told at once. */
    public synchronized Optional<String> trouble(Duration patience) {
        return lasting(failure == null ? patience : Duration.ZERO);
    }

    private synchronized void note(String why, @Nullable StoreException thrown) {
        begin();
        failure = why;
        cause = thrown;
        // To give way to a lock is to wait for it, only in several tries.
        if (thrown == null || thrown.kind() != StoreException.Kind.CONTENDED) {
            lastRefusalNanos = clockNanos.getAsLong();
            if (refusals++ == 0) {
                firstRefusalNanos = lastRefusalNanos;
            }
        }
    }

    private synchronized void noteAnswer() {
        answers++;
    }

    private synchronized void begin() {
        if (sinceNanos == null) {
            sinceNanos = clockNanos.getAsLong();
        }
    }

    private synchronized void forgetUnlessFailed() {
        if (failure == null) {
            sinceNanos = null;
        }
    }
}
