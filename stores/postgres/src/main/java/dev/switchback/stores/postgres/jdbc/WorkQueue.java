package dev.switchback.stores.postgres.jdbc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Has work that begins all at once take turns, in the order of its coming, so that it leaves processors and connections for the
 * rest. It guards nothing, so a turn that lasts long, as behind a lock or on a server that hangs, stops counting.
 */
public final class WorkQueue {
    private final int atOnce;
    private final Duration longestTurn;

    /** Only its holder waits for a turn to end, so that an end wakes one thread and not hundreds. */
    private final ReentrantLock firstInLine = new ReentrantLock(true);

    private final Deque<Turn> turns = new ArrayDeque<>();

    private static final class Turn {
        final long beganNanos = System.nanoTime();
    }

    public WorkQueue(int atOnce, Duration longestTurn) {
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
            while (turns.size() >= atOnce) {
                long left = longestTurn.toNanos() - (System.nanoTime() - turns.getFirst().beganNanos);
                if (left <= 0) {
                    turns.removeFirst();
                } else {
                    TimeUnit.NANOSECONDS.timedWait(this, left);
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        turns.add(new Turn());
        return turns.getLast();
    }

    private synchronized void end(Turn turn) {
        turns.remove(turn);
        notifyAll();
    }
}
