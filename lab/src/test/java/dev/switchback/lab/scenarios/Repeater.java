package dev.switchback.lab.scenarios;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a transaction over and over in the background, until it is closed or one fails. */
final class Repeater implements AutoCloseable {
    private final AtomicLong done = new AtomicLong();
    private final CompletableFuture<Void> running;
    private volatile boolean closed;

    Repeater(Runnable transaction) {
        running = Scenario.inBackground(() -> {
            while (!closed) {
                transaction.run();
                done.incrementAndGet();
            }
        });
    }

    /** Throws the failure, if there was one. */
    long done() {
        running.getNow(null);
        return done.get();
    }

    @Override
    public void close() {
        closed = true;
        running.join();
    }
}
