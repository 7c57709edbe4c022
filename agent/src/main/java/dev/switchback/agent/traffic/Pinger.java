package dev.switchback.agent.traffic;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Pings one store for as long as somebody wants to know how it is. */
public final class Pinger implements Vitals.Pings {
    private static final Duration BETWEEN = Duration.ofMillis(100);

    /** So that a store which is slow again and again keeps a connection ready. */
    private static final Duration GOES_ON_FOR = Duration.ofSeconds(3);

    /** For a pause and a ping, on a machine and a network that are well. */
    private static final Duration USUAL_TURN = Duration.ofMillis(300);

    private final Runnable ping;
    private final Executor threads;
    private boolean running;
    private boolean failing;
    private long wantedNanos;
    private long turnBeganNanos;
    private long lateNanos;
    private long answers;

    public Pinger(Runnable ping, Executor threads) {
        this.ping = ping;
        this.threads = threads;
    }

    @Override
    public synchronized void keepGoing() {
        wantedNanos = System.nanoTime();
        if (!running) {
            turnBeganNanos = wantedNanos;
            threads.execute(this::run);
            running = true;
        }
    }

    @Override
    public synchronized long answers() {
        return answers;
    }

    /** A store that refuses pings, as for want of connections, says nothing about how slow things are. */
    @Override
    public synchronized long lateNanos() {
        return lateNanos
                + (running && !failing ? Math.max(0, System.nanoTime() - turnBeganNanos - USUAL_TURN.toNanos()) : 0);
    }

    /** Waits for a ping of the caller's own. */
    public boolean answersNow() {
        try {
            ping.run();
            return true;
        } catch (StoreException _) {
            return false;
        }
    }

    private void run() {
        try {
            while (endTurn(answersNow())) {
                LockSupport.parkNanos(BETWEEN.toNanos());
            }
        } finally {
            stop();
        }
    }

    private synchronized boolean endTurn(boolean answered) {
        lateNanos = lateNanos();
        turnBeganNanos = System.nanoTime();
        failing = !answered;
        answers += answered ? 1 : 0;
        return turnBeganNanos - wantedNanos < GOES_ON_FOR.toNanos();
    }

    private synchronized void stop() {
        lateNanos = lateNanos();
        running = false;
    }
}
