package dev.switchback.agent.traffic;

import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares one trip to a store among all who wait. Each is answered by a round that began after they came, and a round that
 * fails or answers nobody is followed by another.
 */
public final class Rounds<T> {

    private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);
    public static final Duration HANGING = Duration.ofSeconds(1);

    private final String receiver;
    private final Executor threads;
    private final Consumer<Round> trip;
    private List<Waiter<T>> waiters = new ArrayList<>();
    private volatile @Nullable Round current;
    private boolean retired;
    private volatile Outage outage;

    /** A {@code thorough} one waits for the round's end, and is told of a failure rather than kept through it. */
    private record Waiter<T>(
            CompletableFuture<T> done,
            List<List<String>> keys,
            boolean thorough,
            AtomicReference<@Nullable OwnParcel> own) {}

    /** Those whom the trip under way may answer. */
    public final class Round {
        private final List<Waiter<T>> members = new ArrayList<>();

        /** A trip that has been abandoned may end at any time, and then tells only an outage that nobody reads. */
        private final Outage own = outage;

        /** Makes the call to the receiver, whose failure or silence is then its {@link #trouble}. */
        public <R> R deliver(Supplier<R> call) {
            try {
                R result = own.during(call);
                own.end();
                return result;
            } catch (StoreException e) {
                throw e.about(receiver);
            }
        }

        /** For clients, who need not wait for the tidying up. */
        public void answerEarly(T result) {
            own.end();
            members.stream()
                    .filter(waiter -> !waiter.thorough())
                    .forEach(waiter -> waiter.done().complete(result));
        }

        /** Whether someone waits for the tidying up too. */
        public boolean hasThoroughMember() {
            return members.stream().anyMatch(Waiter::thorough);
        }

        /** The records that members have named as all that they wait for. */
        public List<List<String>> keys() {
            return members.stream().flatMap(waiter -> waiter.keys().stream()).toList();
        }

        /** The members' own parcels, if each has brought one. None is given out twice. */
        public List<OwnParcel> takeOwnParcels() {
            List<OwnParcel> parcels = new ArrayList<>();
            for (Waiter<T> waiter : members) {
                OwnParcel own = waiter.own().getAndSet(null);
                if (own != null) {
                    parcels.add(own);
                }
            }
            return parcels.size() == members.size() ? parcels : List.of();
        }

        @SuppressWarnings("UndefinedEquals") // A future equals only itself.
        public boolean hasOthersThan(Set<CompletableFuture<T>> these) {
            return members.stream().anyMatch(waiter -> !these.contains(waiter.done()));
        }

        /** For a trip that has covered so many of the {@link #keys}, from the first, though not everything. */
        public void answerForKeys(T result, int covered) {
            answerForKeys(result, covered, Set.of());
        }

        /** The same for one that has passed over some of those. */
        public void answerForKeys(T result, int covered, Set<List<String>> passedOver) {
            int passed = 0;
            for (Waiter<T> waiter : members) {
                passed += waiter.keys().size();
                if (!waiter.keys().isEmpty()
                        && passed <= covered
                        && waiter.keys().stream().noneMatch(passedOver::contains)) {
                    waiter.done().complete(result);
                }
            }
        }

        public void answer(T result) {
            own.end();
            members.forEach(waiter -> waiter.done().complete(result));
        }
    }

    public Rounds(String receiver, Executor threads, Consumer<Round> trip) {
        this.receiver = receiver;
        this.threads = threads;
        this.trip = trip;
        this.outage = new Outage(receiver);
    }

    /** It fails only by timing out. */
    public CompletableFuture<T> next(Duration patience) {
        return next(List.of(), patience);
    }

    /** For a waiter that cares only for these records. */
    public CompletableFuture<T> next(List<List<String>> keys, Duration patience) {
        return next(keys, null, patience);
    }

    /** For one that may have brought all that it waits for. */
    public CompletableFuture<T> next(List<List<String>> keys, @Nullable OwnParcel own, Duration patience) {
        return enqueue(keys, false, own).orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits for the end of a round, and fails if that does. */
    public T awaitWhole() throws InterruptedException {
        try {
            return enqueue(List.of(), true, null).get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof StoreException failed ? failed : new IllegalStateException(e);
        }
    }

    /** Why the receiver is not taking deliveries, if it is not. */
    public Optional<String> trouble() {
        return outage.trouble(HANGING);
    }

    /** Whether anyone waits for a round that has yet to begin. */
    public synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    public Outage outage() {
        return outage;
    }

    /** Hands those who wait for the trip under way, which may hang for long, to a new one. */
    public synchronized void restart() {
        Round abandoned = current;
        outage = new Outage(receiver);
        if (abandoned != null) {
            waiters.addAll(abandoned.members);
            start();
        }
    }

    /** It goes on only for those who are waiting. */
    public synchronized void retire() {
        retired = true;
    }

    private synchronized CompletableFuture<T> enqueue(
            List<List<String>> keys, boolean thorough, @Nullable OwnParcel own) {
        Waiter<T> waiter = new Waiter<>(new CompletableFuture<>(), keys, thorough, new AtomicReference<>(own));
        waiters.add(waiter);
        if (current == null) {
            start();
        }
        return waiter.done();
    }

    private void start() {
        Round round = new Round();
        current = round;
        threads.execute(() -> run(round));
    }

    private void run(Round round) {
        Duration pause = Duration.ZERO;
        while (gather(round)) {
            try (var _ = ByteBudget.FOR_COURIERS.enter()) {
                trip.accept(round);
                pause = Duration.ZERO;
            } catch (RuntimeException e) {
                if (!(e instanceof StoreException)) {
                    LOG.error("a round for {} failed", receiver, e);
                }
                round.members.stream()
                        .filter(Waiter::thorough)
                        .forEach(waiter -> waiter.done().completeExceptionally(e));
                LockSupport.parkNanos(pause.toNanos());
                pause = Collections.min(List.of(pause.multipliedBy(2).plusMillis(1), LONGEST_PAUSE));
            }
        }
    }

    /** Writes are refused while there is trouble, so it must go on trying with nobody waiting. */
    private synchronized boolean gather(Round round) {
        if (!round.equals(current)) {
            return false;
        }
        List<Waiter<T>> members = round.members;
        members.addAll(waiters);
        waiters = new ArrayList<>();
        members.removeIf(waiter -> waiter.done().isDone());
        current = !members.isEmpty() || (outage.hasFailed() && !retired) ? round : null;
        return current != null;
    }
}
