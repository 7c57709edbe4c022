package dev.switchback.agent.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.Standing;

/** Keeps each store of a link told of a ceiling above what the other has drawn, and passes sequences on at a handoff. */
public final class LinkSequences {

    private final StorePair ends;
    private volatile boolean hasAny;
    private long dueNanos = System.nanoTime();

    public LinkSequences(StorePair ends) {
        this.ends = ends;
    }

    static void tell(Side from, Side to) {
        from.sequences()
                .ifPresent(drawing -> drawing.offer().ifPresent(ceilings -> {
                    to.sequences().orElseThrow().note(ceilings);
                    drawing.grant(ceilings);
                }));
    }

    static void pass(Side from, Side to, Epoch handoff) {
        from.sequences()
                .flatMap(giver -> giver.giveUp(handoff))
                .ifPresent(places -> to.sequences().orElseThrow().takeUp(handoff, places));
    }

    public void seen(Standing ofOld) {
        hasAny = ofOld.hasSequences();
    }

    public void tendIfDue(ChorePace pace) {
        if (!hasAny || System.nanoTime() - dueNanos < 0) {
            return;
        }
        dueNanos = System.nanoTime() + pace.betweenNotes().toNanos();
        ends.both().forEach(end -> tell(end.side(), ends.other(end).side()));
    }
}
