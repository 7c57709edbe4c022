package dev.switchback.agent.index;

import java.time.Duration;
import java.util.Arrays;

/**
 * The rest between the refreshes that searches ask for, which a search may have to sit out. A cluster that refreshes quickly has
 * processors to spare, or had nothing to do, and gets hardly any. A slow one gets as long again for the searches themselves.
 */
final class RefreshPace {
    private static final Duration SLOW = Duration.ofMillis(250);
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    /** Each refresh also costs every shard of the dataset a few queries, all from one agent. */
    private static final Duration REST_FOR_EACH_SHARD = Duration.ofMillis(1);

    /** On more shards than this they take whole processors, and the rest grows three times as fast. */
    private static final int FEW_SHARDS = 16;

    private static final int REMEMBERED = 5;

    private final long shortestNanos;
    private final long[] latestNanos = new long[REMEMBERED];
    private int next;

    RefreshPace(int shards) {
        shortestNanos = REST_FOR_EACH_SHARD
                .multipliedBy(shards + 2L * Math.max(0, shards - FEW_SHARDS))
                .toNanos();
    }

    /** It goes by the median, or the searches that one slow refresh has held would be held as long again. */
    synchronized Duration restAfter(Duration refresh) {
        latestNanos[next] = refresh.toNanos();
        next = (next + 1) % REMEMBERED;
        long usual = Arrays.stream(latestNanos).sorted().toArray()[REMEMBERED / 2];
        long rest = (long) (usual * Math.min(1, (double) usual / SLOW.toNanos()));
        return Duration.ofNanos(Math.min(Math.max(rest, shortestNanos), LONGEST_REST.toNanos()));
    }
}
