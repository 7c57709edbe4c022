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

    private record Pair(Writes working, Writes resting) {}

    private final Deque<Pair> pairs = new ArrayDeque<>();

    /** Takes the writes of two stretches of one length. */
    void add(Writes working, Writes resting) {
        pairs.add(new Pair(working, resting));
        if (pairs.size() > PAIRS_KEPT) {
            pairs.remove();
        }
    }

    /** Whether slow writes come at rest as they do beside the work. Each pair has one vote, so that no long stall decides. */
    boolean clearsTheWork(double slowMillis) {
        int slowRests = 0;
        int votes = 0;
        int leadAgainstTheWork = 0;
        for (Pair pair : pairs) {
            int atRest = pair.resting().over(slowMillis);
            int vote = Integer.signum(pair.working().over(slowMillis) - atRest);
            slowRests += atRest >= WRITES_OF_A_SLOW_REST ? 1 : 0;
            votes += Math.abs(vote);
            leadAgainstTheWork += vote;
        }
        double byChance = 2 * Math.sqrt(votes);
        return slowRests >= FEWEST_SLOW_RESTS && leadAgainstTheWork <= byChance;
    }
}
