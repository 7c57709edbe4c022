package dev.switchback.lab.load;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Snapshot.Layouts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Requests at a fixed rate whatever the fleet does, with one read for each write, and a record of how they went. */
public abstract class Traffic implements AutoCloseable {
    protected static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int RAMP_STEPS = 10;
    private static final long IDLE_NANOS = 1_000_000;

    final Timeline timeline = new Timeline();

    private final Thread pacer = Thread.ofPlatform().name("load-pacer").daemon().unstarted(this::pace);
    private final Map<String, Long> failures = new ConcurrentSkipListMap<>();
    private final AtomicLong inFlight = new AtomicLong();
    private final AtomicLong acknowledgedWrites = new AtomicLong();
    private volatile int writesPerSecond;
    private volatile int bunch = 1;
    private volatile boolean stopped;

    /** Reads the tables by SQL while the load goes on, for {@link #check} to hold against the history. */
    public abstract void checkpoint(Layouts layouts);

    /** Like the other {@code checkpoint}, for a move's new store, which may be suspended. It asks {@code owedUntil} after reading. */
    public abstract void checkpoint(Layouts store, LongSupplier owedUntil);

    /** Stops the load, reads the tables a last time, and gives every broken promise. */
    public abstract List<Violation> check(Layouts layouts);

    /** The latencies of the requests that were due in the steps that the test picks, and have ended. */
    public abstract Figures figures(Predicate<String> steps);

    /** Starts the next request, without waiting for it. Each must lead to one call of {@link #ended}. */
    abstract void sendNext(long due);

    /** A router that knows a layout only from a store gives its number, which is the epoch of its {@code start}. */
    public void nameLayout(long number, String name) {}

    /** 0 pauses the load. */
    public final void setRate(int writesPerSecond) {
        this.writesPerSecond = writesPerSecond;
    }

    /** From now on so many requests are due at the same moment. The rate stays. */
    public final void sendInBunchesOf(int requests) {
        bunch = requests;
    }

    /** Raises the load to its rate in the first half of the time, because new JVMs cannot take all of it at once. */
    public final void warmUp(int writesPerSecond, Duration time) {
        for (int step = 1; step <= 2 * RAMP_STEPS; step++) {
            setRate(Math.max(1, writesPerSecond * Math.min(step, RAMP_STEPS) / RAMP_STEPS));
            Waiting.sleep(time.dividedBy(2 * RAMP_STEPS));
        }
    }

    public final int rate() {
        return writesPerSecond;
    }

    /** Ends the current step, and begins one that {@link #figures} can be asked about. */
    public final void mark(String step) {
        timeline.mark(step, System.nanoTime());
    }

    public final long acknowledgedWrites() {
        return acknowledgedWrites.get();
    }

    /** Returns once that many more writes have been acknowledged. */
    public final void awaitWrites(long more) {
        long target = acknowledgedWrites.get() + more;
        Waiting.until(more + " more writes are acknowledged", PATIENCE, () -> acknowledgedWrites.get() >= target);
    }

    /** Pauses the load, and returns once every request has its outcome. */
    public final void drain() {
        setRate(0);
        Waiting.until("every request has ended", PATIENCE, () -> inFlight.get() == 0);
    }

    public final void stop() {
        stopSending();
        drain();
    }

    /** How many requests have failed, by the step in which they were due and the reason. */
    public final Map<String, Long> failures() {
        return new TreeMap<>(failures);
    }

    @Override
    public abstract void close();

    final void startSending(int rate) {
        setRate(rate);
        pacer.start();
    }

    final void stopSending() {
        stopped = true;
        Waiting.until("the load has stopped", PATIENCE, () -> !pacer.isAlive());
    }

    final void ended(boolean acknowledgedWrite) {
        if (acknowledgedWrite) {
            acknowledgedWrites.incrementAndGet();
        }
        inFlight.decrementAndGet();
    }

    final void noteFailure(String reason, long due) {
        failures.merge(timeline.stepAt(due) + ": " + reason, 1L, Long::sum);
    }

    private void pace() {
        long due = System.nanoTime();
        while (!stopped) {
            int rate = writesPerSecond;
            long early = due - System.nanoTime();
            if (rate == 0) {
                LockSupport.parkNanos(IDLE_NANOS);
                due = System.nanoTime();
            } else if (early > 0) {
                LockSupport.parkNanos(early);
            } else {
                int together = bunch;
                for (int i = 0; i < together; i++) {
                    inFlight.incrementAndGet();
                    sendNext(due);
                }
                due += together * TimeUnit.SECONDS.toNanos(1) / (2L * rate);
            }
        }
    }
}
