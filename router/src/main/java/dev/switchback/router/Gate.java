package dev.switchback.router;

import java.time.Duration;

/**
 * Decides by their delay how many requests may wait for one shard, index or service.
 *
 * <p>It is open through any stall, since a queue that is not moving says nothing about capacity, and a queue that is
 * draining needs no help. It begins to shed once a queue moves, does not shrink, and is about to fail its requests anyway.
 * It then lets in only as many as keep the delay short. The delay is that of the quickest reply in a round: a locked
 * record or a large body slows some requests, but only a queue slows them all.
 */
final class Gate {
    private static final long ROUND = Duration.ofMillis(100).toNanos();
    private static final long STALL = Duration.ofSeconds(1).toNanos();
    private static final long SHORT_DELAY = Duration.ofMillis(100).toNanos();

    /** An agent gives a record's request up after this long, and a router stops trying a second later. */
    static final Duration USUAL_PATIENCE = Duration.ofSeconds(4);

    private static final long FATAL_FOR = Duration.ofSeconds(3).toNanos();

    /** By then a backlog that is draining has made room. */
    private static final long FULL_AFTER = Duration.ofMillis(300).toNanos();

    /** Longer than Retry-After, so that clients who all come back together find it still shedding. */
    private static final long CALM_FOR = Duration.ofSeconds(2).toNanos();

    private static final double NOT_SHRUNK = 0.97;
    private static final int FEWEST_THAT_SWAMP = 32;
    private static final int LOWEST_LIMIT = 4;
    private static final int OPEN = Integer.MAX_VALUE;

    private final long fatalDelay;

    private int waiting;
    private int limit = OPEN;

    private long roundBegan;
    private long quickest = Long.MAX_VALUE;
    private boolean refusedInRound;

    private long standingSince;
    private long servedSince;
    private long fatalSince;
    private int mostWaitingSince;

    private long refusedAt;

    /** What a request takes with no queue of ours before it. */
    private long ownDelay;

    /**
     * Moments are in nanoseconds, as from {@link System#nanoTime}.
     *
     * @param patience how long a request may stand in a queue before it fails
     */
    Gate(long now, Duration patience) {
        fatalDelay = patience.toNanos() * 3 / 4;
        roundBegan = now;
        forgetQueue(now);
    }

    boolean isShedding() {
        return limit != OPEN;
    }

    boolean isIdle() {
        return waiting == 0 && !isShedding();
    }

    boolean refuses(long now) {
        if (isShedding() && now - refusedAt > CALM_FOR) {
            limit = OPEN;
            forgetQueue(now);
        }
        if (waiting < limit) {
            return false;
        }
        noteNoRoom(now);
        return true;
    }

    /** Also for a request that the router's memory, or an agent's, had no room for. */
    void noteNoRoom(long now) {
        refusedInRound = true;
        refusedAt = now;
    }

    void enter() {
        waiting++;
    }

    /** Without the store's answer, so its time says nothing about the queue. */
    void leaveUnserved() {
        waiting--;
    }

    void leaveServed(long entered, long now) {
        waiting--;
        servedSince++;
        // Those that came under an earlier limit would have it cut again for the same queue.
        if (isShedding() && entered - roundBegan < 0) {
            return;
        }
        quickest = Math.min(quickest, now - entered);
        if (now - roundBegan >= ROUND) {
            if (isShedding()) {
                adjustLimit();
            } else {
                judge(now);
            }
            roundBegan = now;
            quickest = Long.MAX_VALUE;
            refusedInRound = false;
        }
    }

    private void judge(long now) {
        if (now - roundBegan >= STALL || waiting < FEWEST_THAT_SWAMP || quickest <= SHORT_DELAY) {
            forgetQueue(now);
        } else if ((refusedInRound && now - standingSince >= FULL_AFTER) || hasStayedFatal(now)) {
            limit = Math.clamp(servedSince * SHORT_DELAY / (now - standingSince), LOWEST_LIMIT, waiting);
            ownDelay = 0;
            refusedAt = now;
        }
    }

    private boolean hasStayedFatal(long now) {
        mostWaitingSince = Math.max(mostWaitingSince, waiting);
        boolean lasted = now - fatalSince >= FATAL_FOR;
        if (quickest <= fatalDelay || (lasted && waiting < NOT_SHRUNK * mostWaitingSince)) {
            fatalSince = now;
            mostWaitingSince = waiting;
            return false;
        }
        return lasted;
    }

    private void forgetQueue(long now) {
        standingSince = now;
        servedSince = 0;
        fatalSince = now;
        mostWaitingSince = waiting;
    }

    private void adjustLimit() {
        // With so few waiting the delay is not our queue's, and to go on fighting it would starve a slow store for
        // good.
        ownDelay = limit == LOWEST_LIMIT ? quickest : Math.min(ownDelay, quickest);
        double factor = Math.clamp((SHORT_DELAY + 1.5 * ownDelay) / (quickest + 1), 0.7, refusedInRound ? 1.5 : 1);
        limit = Math.clamp(Math.round(limit * factor), LOWEST_LIMIT, OPEN - 1);
    }
}
