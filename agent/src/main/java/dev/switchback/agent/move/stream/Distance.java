package dev.switchback.agent.move.stream;

import java.time.Duration;

/**
 * Whether a link's new store is far away, by how long its shortest calls take. Calls to such a store should go side by side,
 * where a near one gains more if they are shared.
 */
public final class Distance {
    private static final Duration FAR = Duration.ofMillis(10);

    /** One quick call shows that the store is near, and only busy. */
    private static final int SLOW_IN_A_ROW = 16;

    /** For all of a server's links. Each of its pools has room for these beside the usual ones. */
    private static final int FURTHER_CALLS = 5;

    private final int share;
    private int slowInARow;

    public Distance(int linksOfServer) {
        this.share = FURTHER_CALLS / linksOfServer;
    }

    synchronized void noteCall(Duration took) {
        slowInARow = took.compareTo(FAR) < 0 ? 0 : Math.min(slowInARow + 1, SLOW_IN_A_ROW);
    }

    /** How many more than usual may be under way now. */
    synchronized int furtherCalls() {
        return slowInARow == SLOW_IN_A_ROW ? share : 0;
    }
}
