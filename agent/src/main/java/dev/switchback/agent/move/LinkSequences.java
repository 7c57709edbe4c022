package dev.switchback.agent.move;

import dev.switchback.stores.api.Standing;
import java.time.Duration;

/** Tells a link's new store of the values that were drawn or set with no record written. */
final class LinkSequences {
    private static final Duration BETWEEN = Duration.ofSeconds(1);

    private final Ends ends;
    private volatile boolean hasAny;
    private long dueNanos = System.nanoTime();

    LinkSequences(Ends ends) {
        this.ends = ends;
    }

    void seen(Standing ofOld) {
        hasAny = ofOld.hasSequences();
    }

    void tendIfDue() {
        if (!hasAny || System.nanoTime() - dueNanos < 0) {
            return;
        }
        dueNanos = System.nanoTime() + BETWEEN.toNanos();
        // Until its readmit has ended, the old store may be a restored one whose sequences are behind.
        ends.next()
                .fences()
                .read()
                .ifPresent(ofNew -> ends.old()
                        .fences()
                        .read()
                        .filter(ofOld -> ofOld.valid() && !ofOld.reconciling() && !ofOld.alone())
                        .ifPresent(ofOld -> ends.next().side().tendSequences(ofNew, ofOld)));
    }
}
