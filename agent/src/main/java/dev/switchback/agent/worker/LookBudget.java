package dev.switchback.agent.worker;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The looks that an agent's shards and links share, so that a server which has many links is not kept busy with those alone. */
public final class LookBudget {
    /** Twenty a second are enough for four workers at their usual pace. */
    private static final Duration FOR_A_LOOK = Duration.ofMillis(50);

    private static final Duration MOST_DEBT = Duration.ofSeconds(2);

    private static final Duration REST_UNDER_STRAIN = Duration.ofSeconds(6);

    private final LongSupplier clockNanos;
    private final BooleanSupplier strained;
    private long spentUntilNanos;

    public LookBudget(LongSupplier clockNanos) {
        this(clockNanos, () -> false);
    }

    public LookBudget(LongSupplier clockNanos, BooleanSupplier strained) {
        this.strained = strained;
        this.clockNanos = clockNanos;
        this.spentUntilNanos = clockNanos.getAsLong();
    }

    /** Until the next look that nothing calls for, at least. While the clients are strained, those only take their processors. */
    Duration leastRest() {
        return strained.getAsBoolean() ? REST_UNDER_STRAIN : Duration.ZERO;
    }

    /** Counts a look, and says how long its worker should rest before one that nobody asks for. */
    synchronized Duration spend() {
        long now = clockNanos.getAsLong();
        long debt = Math.min(Math.max(spentUntilNanos - now, 0) + FOR_A_LOOK.toNanos(), MOST_DEBT.toNanos());
        spentUntilNanos = now + debt;
        return Duration.ofNanos(debt);
    }
}
