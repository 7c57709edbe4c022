package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.Fences;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has one call do for all the links of a server that ask at about the same time. The first of them waits for the call before it and
 * for the links that are expected, and then makes it. So one that never comes costs the others a little time, and nothing else.
 *
 * @param <Q> what a link asks
 * @param <A> the answer that all get
 */
final class Gathering<Q, A> {
    private final Duration patience;
    private final Map<Object, Integer> expectedLinks = new HashMap<>();
    private @Nullable Party<Q, A> forming;
    private boolean calling;
    private long lastArrivalNanos;

    private record Party<Q, A>(List<Q> asked, CompletableFuture<A> answer) {}

    /** @param patience for how long after an arrival the others are waited for */
    Gathering(Duration patience) {
        this.patience = patience;
    }

    /** Until the link joins, or the notice is closed. */
    synchronized Fences.Notice expect(int link) {
        Object notice = new Object();
        expectedLinks.put(notice, link);
        return () -> withdraw(notice);
    }

    private synchronized void withdraw(Object notice) {
        expectedLinks.remove(notice);
        notifyAll();
    }

    /** All fail alike if the call does. */
    A join(int link, Q question, Function<List<Q>, A> call) {
        Party<Q, A> party;
        boolean leads;
        synchronized (this) {
            Party<Q, A> joined = forming;
            leads = joined == null;
            party = joined == null ? new Party<>(new ArrayList<>(), new CompletableFuture<>()) : joined;
            forming = party;
            party.asked().add(question);
            expectedLinks.values().removeIf(expected -> expected == link);
            lastArrivalNanos = System.nanoTime();
            notifyAll();
            if (leads) {
                awaitTurn();
                forming = null;
                calling = true;
            }
        }
        if (leads) {
            // The future takes any failure, so that no link is left waiting.
            var _ = party.answer().completeAsync(() -> call.apply(party.asked()), Runnable::run);
            endCall();
        }
        try {
            return party.answer().join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** A leader that is being stopped goes on at once, since the others wait for it. */
    private synchronized void awaitTurn() {
        try {
            while (calling || (!expectedLinks.isEmpty() && patienceLeftNanos() > 0)) {
                TimeUnit.NANOSECONDS.timedWait(this, calling ? patience.toNanos() : patienceLeftNanos());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private long patienceLeftNanos() {
        return lastArrivalNanos + patience.toNanos() - System.nanoTime();
    }

    private synchronized void endCall() {
        calling = false;
        notifyAll();
    }
}
