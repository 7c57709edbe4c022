package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This controller's copy of the committed state, and those who wait for it to move on. */
public final class Replica {
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private final Consumer<State> follower;
    private volatile State state = State.EMPTY;

    private record Waiter(Predicate<State> condition, CompletableFuture<Boolean> met) {}

    public Replica() {
        this(_ -> {});
    }

    /** {@code follower} is given each state before anyone else sees it, and must not block. */
    public Replica(Consumer<State> follower) {
        this.follower = follower;
    }

    public State state() {
        return state;
    }

    void advance(State next) {
        follower.accept(next);
        state = next;
        for (Waiter waiter : waiters) {
            if (waiter.condition().test(next)) {
                waiter.met().complete(true);
            }
        }
    }

    /** Blocks until the state meets the condition or the time is up, and says which. */
    public boolean await(Predicate<State> condition, Duration limit) {
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        waiters.add(waiter);
        try {
            return condition.test(state) || waiter.met().get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        } catch (TimeoutException | ExecutionException unmet) {
            return false;
        } finally {
            waiters.remove(waiter);
        }
    }
}
