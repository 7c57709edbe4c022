package dev.switchback.agent;

import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one store's outbox to the other, in rounds. Whoever waits is answered by a round that began after they came,
 * so all of a link's writers share one trip and one commit at the mirror.
 */
final class Courier {

    private static final Logger LOG = LoggerFactory.getLogger(Courier.class);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);
    private static final Duration HANGING = Duration.ofSeconds(1);

    private final Outbox sender;
    private final Outbox receiver;
    private final String receiverName;
    private final Executor threads;
    private final AtomicLong cleared = new AtomicLong();
    private List<Waiter> waiters = new ArrayList<>();
    private boolean running;
    private boolean retired;
    private volatile @Nullable String failure;
    private volatile @Nullable Long landingSinceNanos;

    /** A {@code thorough} one waits until the entries are cleared too, and is told of a failure rather than kept through it. */
    private record Waiter(CompletableFuture<Outbox.Taken> done, boolean thorough) {}

    Courier(Outbox sender, Outbox receiver, String receiverName, Executor threads) {
        this.sender = sender;
        this.receiver = receiver;
        this.receiverName = receiverName;
        this.threads = threads;
    }

    /** Completes once the mirror has all that is in the outbox now, or that has been undone. It fails only by timing out. */
    CompletableFuture<Outbox.Taken> settle(Duration patience) {
        return enqueue(false).orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns once the outbox holds nothing of what it holds now. */
    Outbox.Taken drain() throws InterruptedException {
        try {
            return enqueue(true).get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof StoreException failed ? failed : new IllegalStateException(e);
        }
    }

    /** Why the mirror is not taking records, if it is not. */
    Optional<String> trouble() {
        Long since = landingSinceNanos;
        return Optional.ofNullable(failure)
                .or(() -> since != null && System.nanoTime() - since > HANGING.toNanos()
                        ? Optional.of(receiverName + " does not answer")
                        : Optional.empty());
    }

    /** Reclaims the outbox's space once this many entries have passed through it. */
    void compactAfter(long entries) {
        if (cleared.get() >= entries) {
            cleared.set(0);
            sender.compact();
        }
    }

    /** It goes on only for those who are waiting. */
    synchronized void retire() {
        retired = true;
    }

    private synchronized CompletableFuture<Outbox.Taken> enqueue(boolean thorough) {
        Waiter waiter = new Waiter(new CompletableFuture<>(), thorough);
        waiters.add(waiter);
        if (!running) {
            running = true;
            threads.execute(this::run);
        }
        return waiter.done();
    }

    private void run() {
        Duration pause = Duration.ZERO;
        List<Waiter> round = new ArrayList<>();
        while (gather(round)) {
            try {
                carry(round);
                pause = Duration.ZERO;
            } catch (RuntimeException e) {
                if (!(e instanceof StoreException)) {
                    LOG.error("a round for {} failed", receiverName, e);
                }
                round.stream()
                        .filter(Waiter::thorough)
                        .forEach(waiter -> waiter.done().completeExceptionally(e));
                LockSupport.parkNanos(pause.toNanos());
                pause = Collections.min(List.of(pause.multipliedBy(2).plusMillis(1), LONGEST_PAUSE));
            }
        }
    }

    /** Writes are refused while the mirror fails, so it must go on trying with nobody waiting. */
    private synchronized boolean gather(List<Waiter> round) {
        round.addAll(waiters);
        waiters = new ArrayList<>();
        round.removeIf(waiter -> waiter.done().isDone());
        running = !round.isEmpty() || (failure != null && !retired);
        return running;
    }

    private void carry(List<Waiter> round) {
        Outbox.Taken taken = sender.take();
        Parcel parcel = taken.parcel();
        if (parcel.size() > 0) {
            Optional<Outbox.Rejection> rejection = land(parcel);
            if (rejection.isPresent()) {
                sender.undo(parcel, rejection.get());
                return;
            }
        }
        failure = null;
        if (!taken.more()) {
            round.stream()
                    .filter(waiter -> !waiter.thorough())
                    .forEach(waiter -> waiter.done().complete(taken));
        }
        if (parcel.size() > 0) {
            sender.clear(parcel);
            cleared.addAndGet(parcel.size());
        }
        if (!taken.more()) {
            round.forEach(waiter -> waiter.done().complete(taken));
        }
    }

    private Optional<Outbox.Rejection> land(Parcel parcel) {
        landingSinceNanos = System.nanoTime();
        try {
            return receiver.land(parcel);
        } catch (StoreException e) {
            StoreException named = e.about(receiverName);
            failure = Trouble.withoutValues(named);
            throw named;
        } finally {
            landingSinceNanos = null;
        }
    }
}
