package dev.switchback.agent.traffic;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long requests wait for each other before they go to the store as a group. A call costs the store and both nodes
 * far more than a record in it. A lone client never waits, and clients that each await their reply wait only until all
 * of them are back. That gives way to the {@link Tick}, while there is one. Its owner guards it.
 */
final class Gathering {
    /** The longest from one group's start to the next, while the store is idle and a request waits. */
    static final Duration USUAL = Duration.ofMillis(1).plusNanos(500_000);

    private static final int ENOUGH_FOR_A_GROUP = 12;

    /** The call is then a small part of what a request costs. */
    private static final int ENOUGH_BEFORE_THE_TICK = 64;

    /**
     * While there is a tick, a group must hang so long before another starts beside it. Where many shards are slow at once, as after
     * a step, a further call would only have a further session plan the same functions.
     */
    static final Duration HANGING = Duration.ofMillis(100);

    private final long headStartNanos;
    private final Tick tick;
    private int groupsInStore;
    private long lastBeganNanos;

    /** The head of the group that began last, while that is in the store and is no request that goes alone. */
    private @Nullable Pending awaited;

    /** How many requests were about when the last group ended, in it or waiting. */
    private int company = 1;

    /** @param headStart how long a running group has the store to itself, unless many are waiting */
    Gathering(Duration headStart, Tick tick) {
        this.tick = tick;
        this.headStartNanos = headStart.toNanos();
    }

    int groupsInStore() {
        return groupsInStore;
    }

    void began(long nowNanos) {
        groupsInStore++;
        lastBeganNanos = nowNanos;
    }

    void await(@Nullable Pending head) {
        awaited = head;
    }

    @SuppressWarnings("ReferenceEquality") // Two requests may be alike.
    void stopAwaiting(Pending head) {
        if (awaited == head) {
            awaited = null;
        }
    }

    void ended(int requests, int waiting) {
        groupsInStore--;
        company = Math.min(requests + waiting, ENOUGH_FOR_A_GROUP);
    }

    /** Whether groups are in the store, and none has begun for so long. */
    boolean hasStoodFor(Duration time, long nowNanos) {
        return groupsInStore > 0 && nowNanos - lastBeganNanos >= time.toNanos();
    }

    boolean isEnough(int waiting) {
        if (tick.nanos() > 0) {
            return waiting >= ENOUGH_BEFORE_THE_TICK;
        }
        return waiting >= (groupsInStore > 0 ? ENOUGH_FOR_A_GROUP : company);
    }

    /** How much longer a free lane should wait. With nobody waiting, it stays only if others are likely to come. */
    long nanosLeft(int waiting, long nowNanos) {
        long tickNanos = tick.nanos();
        if (isEnough(waiting) || (waiting == 0 && (groupsInStore > 0 || company == 1 || tickNanos > 0))) {
            return 0;
        }
        long longest = groupsInStore > 0 ? headStartNanos : Math.min(headStartNanos, USUAL.toNanos());
        if (tickNanos > 0) {
            longest = awaited != null ? HANGING.toNanos() + tick.stretchNanos() : tickNanos;
        }
        return Math.max(0, lastBeganNanos + longest - nowNanos);
    }
}
