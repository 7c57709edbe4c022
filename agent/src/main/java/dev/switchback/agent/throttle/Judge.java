package dev.switchback.agent.throttle;

import java.time.Duration;
import java.util.Objects;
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

    /** One interval's stall is no sign of a queue. If the next is slow too, that counts in full. */
    private static final double PRESSURE_OF_A_LONE_STALL = 1.1;

    /** Many shards of one machine take about this long over their first steps. A step that goes on is no longer waited out. */
    private static final Duration FIRST_STEPS = Duration.ofMinutes(1);

    private static final double SLOW_SHARE_OF_A_P99 = 0.01;

    private final WriteLatency latency;
    private final Governor governor;
    private final Governor.Seat seat = new Governor.Seat();
    private final long firstNanos = System.nanoTime();
    private long beganNanos = firstNanos;
    private final Baseline baseline;
    private final OnAndOff onAndOff = new OnAndOff();
    private final Writes before;
    private final Writes calm;
    private double lastPressure;
    private SlowWriteBudget budget;
    private final AtomicLong workNanos = new AtomicLong();
    private long observedNanos = beganNanos;
    private long budgetedNanos = beganNanos;
    private volatile @Nullable String reason;

    /** {@code beforeAnyStep} are the writes from before the migration, if those are known. */
    Judge(WriteLatency latency, @Nullable Writes beforeAnyStep) {
        this.latency = latency;
        governor = latency.governor();
        before = latency.lastWindow();
        calm = Objects.requireNonNullElse(beforeAnyStep, before);
        baseline = new Baseline(calm);
        budget = new SlowWriteBudget(calm);
    }

    /** Other work causes other stalls: verification makes no WAL files. */
    synchronized void beginOtherWork() {
        budget = new SlowWriteBudget(calm);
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
            if (now - firstNanos > FIRST_STEPS.toNanos() || !governor.hasHadAStepSince(rest.calledNanos())) {
                learnFrom(rest, targetMillis);
            }
            observedNanos = rest.toNanos();
        }
        Writes latest = latency.between(observedNanos, now);
        if (latest.count() > 0) {
            observedNanos = now;
            boolean noisy = isNoisy(targetMillis);
            double restingMillis = Math.min(
                    noisy ? baseline.medianAmidNoiseMillis() : baseline.medianMillis(),
                    baseline.mostBelievedMillis(targetMillis));
            Aim aim = new Aim(
                    targetMillis, restingMillis, noisy || governor.isSqueezed(seat), !noisy && owes(targetMillis));
            steer(aim, latest, replicaLag, noisy);
        }
    }

    /** Whether the writes miss the target with no work too. Until there have been enough rests, the time before it may tell. */
    private boolean isNoisy(double targetMillis) {
        return onAndOff.clearsTheWork(targetMillis)
                || (!onAndOff.isFull() && calm.usualShareOver(targetMillis) > SLOW_SHARE_OF_A_P99);
    }

    private void learnFrom(Rests.Quiet rest, double targetMillis) {
        Writes resting = latency.between(rest.fromNanos(), rest.toNanos());
        baseline.add(resting, rest.isLong());
        if (baseline.needsProof(targetMillis)) {
            governor.askForALongRest();
        }
        long lengthNanos = rest.toNanos() - rest.fromNanos();
        Writes working = latency.between(rest.calledNanos() - lengthNanos, rest.calledNanos());
        onAndOff.add(working, resting);
        if (working.count() > 0 && resting.count() > 0) {
            governor.weigh(working.riseOver(resting.percentileMillis(50)));
        }
    }

    private void steer(Aim aim, Writes latest, Duration replicaLag, boolean noisy) {
        boolean lags = replicaLag.compareTo(LAG_LIMIT) > 0;
        boolean swamped = aim.isSwamped(baseline.medianBeforeMillis());
        double affordable = affordableStreams(aim.slowMillis(), noisy);
        // With the step's stall among them, the target would seem out of reach.
        Writes lately =
                latency.between(observedNanos - Math.min(LATELY.toNanos(), observedNanos - beganNanos), observedNanos);
        double pressure = aim.pressure(latest, lately);
        double mostBelieved = followsAStep() ? 1 : Math.max(PRESSURE_OF_A_LONE_STALL, lastPressure);
        lastPressure = pressure;
        governor.steer(
                seat,
                new Governor.Sample(
                        Math.min(pressure, mostBelieved),
                        latest.riseOver(aim.restingMillis()),
                        lags ? 0 : affordable,
                        latest.percentileMillis(90),
                        swamped,
                        noisy && !baseline.mayBeAQueue(lately.percentileMillis(50), aim.targetMillis())));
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

    private double affordableStreams(double slowMillis, boolean noisy) {
        long from = budgetedNanos;
        budgetedNanos = observedNanos;
        double nanos = Math.max(1, observedNanos - from);
        double streams = workNanos.getAndSet(0) / nanos;
        if (followsAStep()) {
            return Pace.STREAMS;
        }
        budget.note(latency.between(from, observedNanos), slowMillis, nanos / 1e9, streams);
        boolean cleared = noisy ? !onAndOff.blamesTheWork(slowMillis) : onAndOff.clearsTheWork(slowMillis);
        return cleared ? Pace.STREAMS : budget.mostStreams();
    }
}
