package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Looks after an agent's reads that go along with writes. A write may wait for a lock or a standby, and its reads need not. So one
 * that is late is sent again by itself, and the first reply counts. One thread does this for all, since a timer for each would cost more than the read.
 */
public final class LateReads {
    /** A tick and a call, with time to spare. */
    static final Duration PATIENCE = Duration.ofMillis(25);

    private record Watched(Pending read, Consumer<Pending> sendApart) {}

    private final LongSupplier patienceNanos;
    private final Deque<Watched> watched = new ArrayDeque<>();
    private boolean looking;

    public LateReads() {
        this(PATIENCE);
    }

    public LateReads(Tick tick) {
        patienceNanos = () -> PATIENCE.toNanos() + 2 * tick.stretchNanos();
    }

    LateReads(Duration patience) {
        patienceNanos = patience::toNanos;
    }

    synchronized void watch(Pending read, Consumer<Pending> sendApart) {
        watched.add(new Watched(read, sendApart));
        if (!looking) {
            looking = true;
            Thread.startVirtualThread(this::look);
        }
    }

    private void look() {
        do {
            LockSupport.parkNanos(patienceNanos.getAsLong() / 2);
            takeLate().forEach(late -> late.sendApart().accept(late.read()));
        } while (goesOn());
    }

    private synchronized List<Watched> takeLate() {
        watched.removeIf(each -> each.read().released().isDone());
        List<Watched> late = new ArrayList<>();
        long now = System.nanoTime();
        while (!watched.isEmpty() && now - watched.getFirst().read().arrivedNanos() >= patienceNanos.getAsLong()) {
            late.add(watched.removeFirst());
        }
        return late;
    }

    private synchronized boolean goesOn() {
        looking = !watched.isEmpty();
        return looking;
    }
}
