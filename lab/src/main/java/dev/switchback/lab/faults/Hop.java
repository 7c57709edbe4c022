package dev.switchback.lab.faults;

import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** The way from one machine to another. Faults may overlap, so each adds to a figure and later takes that back. */
final class Hop {
    private static final Duration WHILE_CUT = Duration.ofMillis(10);

    final AtomicInteger cuts = new AtomicInteger();
    final AtomicInteger delayMillis = new AtomicInteger();
    final AtomicInteger lostReplyPercent = new AtomicInteger();

    /** How often the sender has crashed without closing its connections. */
    final AtomicInteger silentCrashes = new AtomicInteger();

    /** Returns when what was sent arrives. As with TCP, what meets a cut arrives after it, however late. */
    void travel() {
        int delay = delayMillis.get();
        if (delay > 0) {
            Waiting.sleep(Duration.ofMillis(delay));
        }
        while (cuts.get() > 0) {
            Waiting.sleep(WHILE_CUT);
        }
    }
}
