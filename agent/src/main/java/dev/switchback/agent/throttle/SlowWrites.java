package dev.switchback.agent.throttle;

/**
 * The account of writes that miss the target. A p99 holds for as long as fewer than 1% of a window's writes do, however
 * slow those are. So rare stalls, which no interval's percentile predicts, run up a debt that only time pays off.
 */
final class SlowWrites {
    private static final double WINDOW_SECONDS = 10;

    /** With a full debt on top, a window still has under 1%, though clients meet some stalls that the agent does not. */
    private static final double ALLOWED = 0.002;

    private static final double FULL_DEBT = 0.007;

    /** One stall may be anyone's doing. It takes several to stop the work. */
    private static final double MOST_FROM_ONE_INTERVAL = FULL_DEBT / 3;

    /** Among fewer, a single slow write would count as a trend. */
    private static final double FEWEST_IN_A_WINDOW = 2_000;

    /** Writes that are slow with no work beside them may become this much more common. */
    private static final double BEYOND_THEIR_OWN = 1.25;

    private final Baseline slowPart = new Baseline(5);
    private double debt;

    /** {@code quiet} says that so little work ran that it cannot be the cause. {@code weight} is for learning from that. */
    void observe(long writes, long slow, double seconds, boolean quiet, double weight) {
        if (writes == 0) {
            debt = Math.max(0, debt - ALLOWED * seconds / WINDOW_SECONDS);
            return;
        }
        double part = (double) slow / writes;
        slowPart.observe(part, quiet ? seconds * weight : seconds, quiet);
        double allowed = Math.max(ALLOWED, slowPart.value() * BEYOND_THEIR_OWN);
        double window = Math.max(FEWEST_IN_A_WINDOW, writes / seconds * WINDOW_SECONDS);
        double change = slow / window - allowed * seconds / WINDOW_SECONDS;
        debt = Math.clamp(debt + Math.min(change, MOST_FROM_ONE_INTERVAL), 0, FULL_DEBT);
    }

    /** Whether more slow writes are let pass than a p99 allows, as not the work's doing. */
    boolean excusesSome() {
        return slowPart.value() * BEYOND_THEIR_OWN > ALLOWED + FULL_DEBT;
    }

    /** From 0, with nothing owed, to 1. */
    double spent() {
        return debt / FULL_DEBT;
    }
}
