package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Tells the {@link Governor} how one shard's writes fare beside the work. */
final class Judge {
    private static final Duration LAG_LIMIT = Duration.ofSeconds(2);
    private static final Duration LATELY = Duration.ofSeconds(1);

    /** Work follows a step, after which every session plans anew. Those stalls are not the work's. */
    private static final Duration AFTER_A_STEP = Duration.ofMillis(400);

    /** Of the slow writes that a window allows. */
    private static final double LEAST_DEBT = 0.1;

    private static final int WINDOWS_TO_REPAY = 2;

    private final WriteLatency latency;
    private final Governor governor;
    private final Governor.Seat seat = new Governor.Seat();
    private final long firstNanos = System.nanoTime();
    private long beganNanos = firstNanos;
    private final Baseline baseline;
    private final OnAndOff onAndOff = new OnAndOff();
    private final Writes before;
    private SlowWriteBudget budget;
    private final AtomicLong workNanos = new AtomicLong();
    private long observedNanos = beganNanos;
    private long budgetedNanos = beganNanos;
    private volatile @Nullable String reason;

    Judge(WriteLatency latency) {
        this.latency = latency;
        governor = latency.governor();
        before = latency.between(beganNanos - SlowWriteBudget.WINDOW.toNanos(), beganNanos);
        baseline = new Baseline(before);
        budget = new SlowWriteBudget(before);
    }

    /** Other work causes other stalls: verification makes no WAL files. */
    synchronized void beginOtherWork() {
        budget = new SlowWriteBudget(before);
        beganNanos = System.nanoTime();
        budgetedNanos = beganNanos;
        observedNanos = beganNanos;
    }

    Governor.Seat seat() {
        return seat;
    }

    void worked(long nanos) {
        workNanos.addAndGet(nanos);
    }

    /** Why the work is slowed, if it is. */
    @Nullable
    String reason() {
        return reason;
    }

    synchronized void observe(double targetMillis, Duration replicaLag) {
        Rests.Quiet rest = governor.latestRest();
        if (governor.isResting()) {
            return;
        }
        long now = System.nanoTime();
        if (rest != null && rest.toNanos() - observedNanos > 0) {
            learnFrom(rest);
            observedNanos = rest.toNanos();
        }
        Writes latest = latency.between(observedNanos, now);
        if (latest.count() > 0) {
            observedNanos = now;
            boolean noisy = onAndOff.clearsTheWork(targetMillis);
            Aim aim = noisy
                    ? new Aim(targetMillis, baseline.medianAmidNoiseMillis(), true, false)
                    : new Aim(targetMillis, baseline.medianMillis(), governor.isSqueezed(seat), owes(targetMillis));
            steer(aim, latest, replicaLag);
        }
    }

    private void learnFrom(Rests.Quiet rest) {
        Writes resting = latency.between(rest.fromNanos(), rest.toNanos());
        baseline.add(resting);
        long lengthNanos = rest.toNanos() - rest.fromNanos();
        onAndOff.add(latency.between(rest.calledNanos() - lengthNanos, rest.calledNanos()), resting);
    }

    private void steer(Aim aim, Writes latest, Duration replicaLag) {
        boolean lags = replicaLag.compareTo(LAG_LIMIT) > 0;
        boolean swamped = aim.isSwamped(baseline.medianBeforeMillis());
        double affordable = affordableStreams(aim.slowMillis());
        // With the step's stall among them, the target would seem out of reach.
        Writes lately =
                latency.between(observedNanos - Math.min(LATELY.toNanos(), observedNanos - beganNanos), observedNanos);
        double pressure = aim.pressure(latest, lately);
        governor.steer(
                seat,
                new Governor.Sample(
                        followsAStep() ? Math.min(1, pressure) : pressure,
                        lags ? 0 : affordable,
                        latest.percentileMillis(90),
                        swamped));
        if (lags) {
            reason = "replica lag " + replicaLag.toSeconds() + " s";
        } else if (affordable < 2 && !swamped) {
            reason = "too many writes have lately taken over %.0f ms".formatted(aim.slowMillis());
        } else {
            reason = swamped || governor.holdsBack(seat)
                    ? "writes are queueing, p99 %.0f ms".formatted(latest.percentileMillis(99))
                    : null;
        }
    }

    /** A stall that is too large to be made up for calls for no slower pace. */
    private boolean owes(double targetMillis) {
        double windowsSpent = 100.0 * before.over(targetMillis) / Math.max(1, before.count());
        return windowsSpent > LEAST_DEBT
                && windowsSpent < WINDOWS_TO_REPAY
                && observedNanos - firstNanos < WINDOWS_TO_REPAY * SlowWriteBudget.WINDOW.toNanos();
    }

    private boolean followsAStep() {
        return observedNanos - beganNanos < AFTER_A_STEP.toNanos();
    }

    private double affordableStreams(double slowMillis) {
        long from = budgetedNanos;
        budgetedNanos = observedNanos;
        double nanos = Math.max(1, observedNanos - from);
        double streams = workNanos.getAndSet(0) / nanos;
        if (followsAStep()) {
            return Pace.STREAMS;
        }
        budget.note(latency.between(from, observedNanos), slowMillis, nanos / 1e9, streams);
        return onAndOff.clearsTheWork(slowMillis) ? Pace.STREAMS : budget.mostStreams();
    }
}
