package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Has work that begins all at once take turns, in the order of its coming, so that it leaves processors and connections for the
 * rest. It guards nothing, so a turn that lasts long, as behind a lock or on a server that hangs, stops counting.
 */
public final class WorkQueue {
    /** On a machine with no processor free, any turn is long. */
    private static final int LONGER_UNDER_STRAIN = 5;

    private final BooleanSupplier strained;
    private final int atOnce;
    private final int mostWaves;
    private final Duration longestTurn;

    /** Only its holder waits for a turn to end, so that an end wakes one thread and not hundreds. */
    private final ReentrantLock firstInLine = new ReentrantLock(true);

    private final Deque<Turn> turns = new ArrayDeque<>();

    private int present;

    /** The most that have been present since none was. */
    private int crowd;

    private static final class Turn {
        final long beganNanos = System.nanoTime();
    }

    public WorkQueue(int atOnce, Duration longestTurn) {
        this(atOnce, Integer.MAX_VALUE, longestTurn);
    }

    /** More go at once where a crowd would otherwise take over {@code mostWaves} turns. */
    public WorkQueue(int atOnce, int mostWaves, Duration longestTurn) {
        this(atOnce, mostWaves, longestTurn, () -> false);
    }

    /** Only one goes while the clients are {@code strained}. */
    public WorkQueue(int atOnce, int mostWaves, Duration longestTurn, BooleanSupplier strained) {
        this.strained = strained;
        this.mostWaves = mostWaves;
        this.atOnce = atOnce;
        this.longestTurn = longestTurn;
    }

    public void inTurn(Runnable work) {
        var _ = inTurn(() -> {
            work.run();
            return true;
        });
    }

    public <T> T inTurn(Supplier<T> work) {
        Turn turn;
        arrive();
        firstInLine.lock();
        try {
            turn = begin();
        } finally {
            firstInLine.unlock();
        }
        try {
            return work.get();
        } finally {
            end(turn);
        }
    }

    private synchronized Turn begin() {
        try {
            while (turns.size() >= (strained.getAsBoolean() ? 1 : Math.max(atOnce, Math.ceilDiv(crowd, mostWaves)))) {
                long left = longestTurn.toNanos() * (strained.getAsBoolean() ? LONGER_UNDER_STRAIN : 1)
                        - (System.nanoTime() - turns.getFirst().beganNanos);
                if (left <= 0) {
                    turns.removeFirst();
                } else {
                    TimeUnit.NANOSECONDS.timedWait(this, Math.min(left, longestTurn.toNanos()));
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        turns.add(new Turn());
        return turns.getLast();
    }

    private synchronized void arrive() {
        present++;
        crowd = Math.max(crowd, present);
        notifyAll();
    }

    private synchronized void end(Turn turn) {
        present--;
        if (present == 0) {
            crowd = 0;
        }
        turns.remove(turn);
        notifyAll();
    }
}
