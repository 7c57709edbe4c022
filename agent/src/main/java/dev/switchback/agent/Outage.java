package dev.switchback.agent;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For how long calls to a receiver have failed or hung. They are made one at a time. */
final class Outage {
    private final String receiver;
    private @Nullable Long sinceNanos;
    private @Nullable String failure;

    Outage(String receiver) {
        this.receiver = receiver;
    }

    /** A call that succeeds ends no outage, since it may be only part of what the receiver must take. */
    <R> R during(Supplier<R> call) {
        begin();
        try {
            return call.get();
        } catch (StoreException e) {
            note(e.about(receiver).getMessage());
            throw e;
        } finally {
            forgetUnlessFailed();
        }
    }

    synchronized void note(@Nullable String why) {
        begin();
        failure = why;
    }

    synchronized void end() {
        sinceNanos = null;
        failure = null;
    }

    synchronized boolean hasFailed() {
        return failure != null;
    }

    /** What is wrong, if something has been for this long. */
    synchronized Optional<String> lasting(Duration time) {
        return sinceNanos == null || System.nanoTime() - sinceNanos < time.toNanos()
                ? Optional.empty()
                : Optional.of(failure == null ? receiver + " does not answer" : failure);
    }

    private synchronized void begin() {
        if (sinceNanos == null) {
            sinceNanos = System.nanoTime();
        }
    }

    private synchronized void forgetUnlessFailed() {
        if (failure == null) {
            sinceNanos = null;
        }
    }
}
