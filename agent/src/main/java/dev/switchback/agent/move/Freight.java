package dev.switchback.agent.move;

import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Makes a backlog's {@link Deposit} beside the courier's rounds, which go on with the records that are no part of it. */
final class Freight {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(10);

    private final Outbox sender;
    private final Outbox receiver;
    private final Executor threads;
    private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);

    Freight(Outbox sender, Outbox receiver, Executor threads) {
        this.sender = sender;
        this.receiver = receiver;
        this.threads = threads;
    }

    /** Begins one unless one is under way, and gives it a moment. Fails if the one before has. */
    void press() {
        beginIfIdle();
        LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }

    private synchronized void beginIfIdle() {
        CompletableFuture<?> before = latest;
        if (before.isDone()) {
            latest = CompletableFuture.runAsync(() -> receiver.beginDeposit().ifPresent(this::fill), threads);
            if (before.isCompletedExceptionally()) {
                throw before.exceptionNow() instanceof StoreException failed
                        ? failed
                        : new IllegalStateException(before.exceptionNow());
            }
        }
    }

    private void fill(Deposit deposit) {
        try (deposit;
                var _ = ByteBudget.FOR_COURIERS.enter()) {
            sender.fill(deposit);
        }
    }
}
