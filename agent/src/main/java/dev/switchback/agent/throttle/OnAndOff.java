package dev.switchback.agent.throttle;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Compares each of the latest {@link Rests} with the work just before it. The clock says when a rest begins, and the writes do
 * not, so noise that comes and goes falls on both alike.
 */
final class OnAndOff {
    private static final int PAIRS_KEPT = 12;

    /** Fewer may be the tails of stalls that the work had caused. */
    private static final int FEWEST_SLOW_RESTS = 3;

    /** A lone slow write comes now and then even where the target is held. */
    private static final int WRITES_OF_A_SLOW_REST = 2;

    /** Among so few, as each of many links has, one is no such chance. */
    private static final int FEW_WRITES = 5;

    private record Pair(Writes working, Writes resting) {}

    private final Deque<Pair> pairs = new ArrayDeque<>();

    /** Takes the writes of two stretches of one length. */
    void add(Writes working, Writes resting) {
        pairs.add(new Pair(working, resting));
        if (pairs.size() > PAIRS_KEPT) {
            pairs.remove();
        }
    }

    boolean isFull() {
        return pairs.size() == PAIRS_KEPT;
    }

    /** Whether slow writes come at rest as they do beside the work. */
    boolean clearsTheWork(double slowMillis) {
        long slowRests = pairs.stream()
                .map(Pair::resting)
                .filter(rest -> rest.over(slowMillis) >= (rest.count() <= FEW_WRITES ? 1 : WRITES_OF_A_SLOW_REST))
                .count();
        return slowRests >= FEWEST_SLOW_RESTS && !blamesTheWork(slowMillis);
    }

    /** Each pair has one vote, so that no long stall decides. */
    boolean blamesTheWork(double slowMillis) {
        int votes = 0;
        int leadAgainstTheWork = 0;
        for (Pair pair : pairs) {
            int vote = Integer.signum(
                    pair.working().over(slowMillis) - pair.resting().over(slowMillis));
            votes += Math.abs(vote);
            leadAgainstTheWork += vote;
        }
        double byChance = 2 * Math.sqrt(votes);
        return leadAgainstTheWork > byChance;
    }
}
