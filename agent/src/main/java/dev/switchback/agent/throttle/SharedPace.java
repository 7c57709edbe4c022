package dev.switchback.agent.throttle;

import java.util.HashMap;
import java.util.Map;

/**
 * One budget of busy streams for all of an agent's shards. They may share a machine, where their own least shares add up to an overload,
 * and each would take the others' load for the way that writes are. It cuts every {@link Pace}'s share by one factor, and so makes none wait for
 * a shard that hangs. A few slow shards among many do not lower it.
 */
public final class SharedPace {
    private static final double FIRST_STREAMS = 2;
    private static final double LEAST_STREAMS = 1;

    /** Each is what one interval of every working shard does to the budget, if all of them agree. */
    private static final double WHEN_CALM = 1.03;

    private static final double WHEN_QUEUEING = 0.9;
    private static final double WHEN_SWAMPED = 0.7;

    /** The probe's commits are a load too. */
    private static final int SHARDS_PROBED_AT_FULL_RATE = 4;

    private final Map<Pace, Double> shares = new HashMap<>();
    private double budget = FIRST_STREAMS;

    /** How the writes of one shard have fared in an interval. */
    enum Strain {
        CALM,
        QUEUEING,
        SWAMPED
    }

    synchronized void join(Pace pace, double share) {
        shares.put(pace, share);
    }

    synchronized void leave(Pace pace) {
        shares.remove(pace);
    }

    synchronized void observe(Pace pace, double share, Strain strain) {
        shares.put(pace, share);
        double change = switch (strain) {
            case CALM -> WHEN_CALM;
            case QUEUEING -> WHEN_QUEUEING;
            case SWAMPED -> WHEN_SWAMPED;
        };
        // A budget that nobody has tried must not grow.
        budget = Math.clamp(
                budget * Math.pow(change, 1.0 / shares.size()), LEAST_STREAMS, Math.max(FIRST_STREAMS, wanted()));
    }

    /** How much of its own share each shard gets. One that works alone has only its own to go by. */
    synchronized double part() {
        return shares.size() < 2 ? 1 : Math.min(1, budget / wanted());
    }

    synchronized double shardsForEachStream() {
        return Math.max(1, shares.size() / budget);
    }

    /** By how much each shard stretches the pause between its probes. */
    synchronized int probeSpacing() {
        return Math.max(1, shares.size() / SHARDS_PROBED_AT_FULL_RATE);
    }

    private double wanted() {
        return shares.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
