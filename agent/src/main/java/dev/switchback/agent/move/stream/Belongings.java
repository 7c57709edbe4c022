package dev.switchback.agent.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;

/**
 * What one store of a link passes to the other besides its records. A handoff, a readmit and a detach each take these steps in order,
 * and any of them may be repeated. What the store then finds on its own disk, it takes up as it opens.
 *
 * <p>A detach may not wait, and a restore may come after the move's end. So a link also keeps the store that does not serve supplied
 * with the types' numbers, and with ceilings for its sequences.
 */
public record Belongings(End from, End to) {

    public static Belongings of(End from, StorePair ends) {
        return new Belongings(from, ends.other(from));
    }

    /** A restored disk may still have an authority that it has since given up. With none, both have the same to pass on. */
    public static Belongings ofTheLastToServe(StorePair ends, Standing ofOld, Standing ofNew) {
        return of(servesAt(ofNew).isAfter(servesAt(ofOld)) ? ends.next() : ends.old(), ends);
    }

    private static Epoch servesAt(Standing standing) {
        return standing.fences().stream()
                .filter(Standing.Fence::authority)
                .map(Standing.Fence::epoch)
                .reduce(Epoch.NONE, Epoch::max);
    }

    /** While the one still serves, so that no client waits for it. */
    public void passAhead(Fences.Occasion occasion) {
        to.side().takeTypeNumbers(occasion);
    }

    /** It comes before the last drain, which a detach may cut short. */
    public void passOnceClosed(Epoch epoch) {
        to.side().keepLocks(epoch);
    }

    public void passOnceDrained(Epoch epoch) {
        LinkSequences.pass(from.side(), to.side(), epoch);
    }
}
