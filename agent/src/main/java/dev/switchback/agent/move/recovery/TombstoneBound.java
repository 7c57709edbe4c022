package dev.switchback.agent.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Tombstones;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;

/** Counts the deletes that an old store keeps for a suspended new one, a chunk at a turn, and says when they are too many. */
public final class TombstoneBound {
    /** As for the outbox of a suspended index. */
    static final long KEPT = 100_000;

    /** A restart is over before the first count. */
    public static final Duration REST = Duration.ofMinutes(1);

    /** A count reads every version row, so on a large link it rests this many times as long as it took. */
    private static final int REST_FACTOR = 20;

    private static final Tombstones.Count NOTHING = new Tombstones.Count(0, 0, List.of());

    private final InstantSource clock;
    private Epoch suspension = Epoch.NONE;
    private Instant begins = Instant.MAX;
    private Tombstones.Count soFar = NOTHING;

    TombstoneBound(InstantSource clock) {
        this.clock = clock;
    }

    /** True at the end of a count that found more than {@link #KEPT}, and more than a quarter of the written records. */
    boolean isPassed(Epoch suspendedAt, Tombstones store) {
        if (!suspension.equals(suspendedAt)) {
            suspension = suspendedAt;
            rest(REST);
        }
        if (clock.instant().isBefore(begins)) {
            return false;
        }
        Tombstones.Count chunk = store.count(soFar.ends());
        soFar = new Tombstones.Count(
                soFar.tombstones() + chunk.tombstones(), soFar.records() + chunk.records(), chunk.ends());
        if (!chunk.ends().isEmpty()) {
            return false;
        }
        boolean passed = soFar.tombstones() > Math.max(KEPT, soFar.records() / 4);
        Duration took = Duration.between(begins, clock.instant());
        rest(Collections.max(List.of(REST, took.multipliedBy(REST_FACTOR))));
        return passed;
    }

    private void rest(Duration length) {
        soFar = NOTHING;
        begins = clock.instant().plus(length);
    }
}
