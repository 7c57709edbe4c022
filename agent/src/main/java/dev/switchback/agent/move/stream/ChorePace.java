package dev.switchback.agent.move.stream;

import dev.switchback.protocol.orders.DatasetOrders;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How often a link does what no client waits for. One agent has all the links of a new server, and usually shares its machine. So
 * past a few links they share a fixed number of these calls a second.
 *
 * @param betweenGlances at the old store's outbox
 * @param betweenNotes that the stores give each other of their marks and ceilings
 */
public record ChorePace(Duration betweenGlances, Duration betweenNotes) {
    /** Its first is how long a direct SQL write may wait for the courier. */
    public static final ChorePace USUAL = new ChorePace(Duration.ofMillis(25), Duration.ofSeconds(1));

    private static final int LINKS_AT_THE_USUAL_PACE = 16;
    private static final Duration GLANCE_FOR_A_LINK = Duration.ofMillis(6);
    private static final Duration LONGEST_BETWEEN_GLANCES = Duration.ofMillis(500);

    public static ChorePace of(DatasetOrders orders) {
        return of(
                StorePair.linksPerNewShard(orders),
                Ordered.move(orders).design().portOnly());
    }

    /** With {@code portOnly} each writer has its own write carried, and a glance finds only what a crash has left. */
    static ChorePace of(int linksOfServer, boolean portOnly) {
        if (linksOfServer <= LINKS_AT_THE_USUAL_PACE) {
            return USUAL;
        }
        Duration spread = GLANCE_FOR_A_LINK.multipliedBy(linksOfServer);
        return new ChorePace(
                portOnly ? Collections.min(List.of(spread, LONGEST_BETWEEN_GLANCES)) : USUAL.betweenGlances(),
                USUAL.betweenNotes().multipliedBy(linksOfServer).dividedBy(LINKS_AT_THE_USUAL_PACE));
    }
}
