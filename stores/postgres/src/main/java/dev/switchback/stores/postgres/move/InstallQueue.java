package dev.switchback.stores.postgres.move;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Has the links of a move take turns at making its structures. All of them begin at the same moment, and on a small machine
 * they would together leave no processor for the clients' requests. It guards nothing, so one that has waited too long
 * behind a server that hangs goes ahead.
 */
public final class InstallQueue {
    static final InstallQueue OF_THIS_PROCESS =
            new InstallQueue(Math.max(1, Runtime.getRuntime().availableProcessors() / 4), Duration.ofSeconds(5));

    private final Semaphore turns;
    private final Duration patience;

    public InstallQueue(int atOnce, Duration patience) {
        this.turns = new Semaphore(atOnce, true);
        this.patience = patience;
    }

    public void inTurn(Runnable install) {
        boolean held = false;
        try {
            held = turns.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        try {
            install.run();
        } finally {
            if (held) {
                turns.release();
            }
        }
    }
}
