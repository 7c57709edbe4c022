package dev.switchback.agent.worker;

import dev.switchback.agent.throttle.Permits;
import dev.switchback.agent.throttle.Rate;
import dev.switchback.agent.throttle.Sampler;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The background work on one {@link WorkTarget}, as loops that share only the orders and the latest look: they look, apply
 * orders, copy and verify, tend, and feed the throttle. A target adds loops of its own to the {@link #loops}.
 */
public final class Worker implements AutoCloseable {
    private final WorkTarget target;
    private final Signal news;
    private final WorkerLoops loops;
    private final Trouble applying;
    private final Trouble tending;
    private final Trouble filling;
    private final Permits permits;
    private final Sampler sampler;
    private final Streams streams;
    private final Rate rate = new Rate();
    private final AverageRate average = new AverageRate(System::nanoTime);

    /** It asks nothing of the target before {@link #start}. */
    public Worker(String name, WorkTarget target, WriteLatency latency, Signal news) {
        this.target = target;
        this.news = news;
        loops = new WorkerLoops(name, target::asked, target.lookBudget());
        applying = loops.newTrouble();
        tending = loops.newTrouble();
        filling = loops.newTrouble();
        permits = new Permits(latency);
        sampler = new Sampler(this::probe, latency, permits);
        streams = new Streams(permits);
    }

    public void start() {
        loops.startLooking(target::look, target::watches, news);
        loops.afterEachLook("apply", applying, target::apply);
        loops.afterEachLook("fill", filling, target::fillInterval, target::fill);
        loops.afterEachLook("tend", tending, target::tendInterval, target::tend);
        loops.afterEachLook(
                "throttle", loops.newTrouble(), () -> mayRunChunks() ? Duration.ZERO : WorkerLoops.UNTIL_A_LOOK, () -> {
                    if (mayRunChunks()) {
                        sampler.sample(target::replicaLag);
                    }
                });
    }

    /** Stands in for the looks while they rest. To be called a few times a second. It does not wait. */
    public void tick() {
        if (loops.needsWaking() && loops.mayLookAgain() && target.callsForLook()) {
            loops.lookNow();
        }
    }

    private boolean mayRunChunks() {
        return streams.working() || (target.hasLayoutToFill() && !loops.isResting());
    }

    private Optional<Duration> probe() {
        try {
            return Optional.of(target.probe());
        } catch (StoreException unreachable) {
            return Optional.empty();
        }
    }

    /** Wakes the loops after a look, and has it reported at once if its facts have {@code changed}. */
    public void looked(boolean changed) {
        loops.looked();
        if (changed) {
            news.raise();
        }
    }

    /** Takes the records that the work has passed so far, whose growth is reported as its speed. */
    public void count(long records) {
        rate.observe(records);
        average.observe(records, streams.working());
    }

    /** The target's counts, with how fast the work goes and what slows it. */
    public ShardProgress progress(long total, long copied, long verified, @Nullable Blocker waiting) {
        return new ShardProgress(
                total,
                copied,
                verified,
                streams.working() ? rate.perSecond() : 0,
                sampler.p99Millis(),
                permits.slowed().orElse(null),
                waiting,
                null,
                0,
                streams.working() ? average.perSecond() : 0);
    }

    /** Runs a step that needs a lock, for the loop whose trouble is given. */
    public void patiently(Trouble trouble, BooleanSupplier wanted, PatientStep.Step step) throws InterruptedException {
        BooleanSupplier mayCancel = () -> trouble.equals(applying) && target.mayCancel();
        new PatientStep(target.sessions(), trouble::waitFor, () -> !loops.closed() && wanted.getAsBoolean(), mayCancel)
                .run(attempt -> {
                    try (var _ = permits.beginStep()) {
                        step.accept(attempt);
                    }
                });
    }

    public WorkerLoops loops() {
        return loops;
    }

    public Streams streams() {
        return streams;
    }

    public Trouble applying() {
        return applying;
    }

    public Trouble tending() {
        return tending;
    }

    public Trouble filling() {
        return filling;
    }

    @Override
    public void close() {
        loops.close();
    }
}
