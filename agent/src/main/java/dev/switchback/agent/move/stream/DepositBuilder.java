package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Makes a backlog's {@link Deposit} beside the courier's rounds, which go on with the records that are no part of it. */
final class DepositBuilder {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(10);

    private final Outbox sender;
    private final Outbox receiver;
    private final Executor threads;
    private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
    private volatile @Nullable RuntimeException failure;

    DepositBuilder(Outbox sender, Outbox receiver, Executor threads) {
        this.sender = sender;
        this.receiver = receiver;
        this.threads = threads;
    }

    /** Begins one unless one is under way, and gives it a moment. Once one has failed, so does this, until one succeeds. */
    void press() {
        beginIfIdle();
        LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        RuntimeException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    /** For when the backlog has gone another way, as by another agent's deposit. */
    void forgetFailure() {
        failure = null;
    }

    private synchronized void beginIfIdle() {
        if (latest.isDone()) {
            latest = CompletableFuture.runAsync(this::deposit, threads);
        }
    }

    private void deposit() {
        try {
            receiver.beginDeposit().ifPresent(this::fill);
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private void fill(Deposit deposit) {
        try (deposit;
                var _ = ByteBudget.FOR_COURIERS.enter()) {
            sender.fill(deposit);
            forgetFailure();
        }
    }
}
