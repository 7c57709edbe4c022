package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.SearchRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A gate before a simulated queue, on a simulated clock. Rates are requests a second. */
class GateTest {
    private static final int ROOM = 4000;

    private Gate gate = new Gate(0, Gate.USUAL_PATIENCE);
    private final Deque<Long> queue = new ArrayDeque<>();
    private long now;
    private long storeDelayMillis = 2;

    private record Tally(int served, int refused, long longestMillis) {}

    @Test
    void nineTimesCapacityIsServedAtCapacityAfterAShortWait() {
        run(9000, 1000, 6);

        Tally settled = run(9000, 1000, 10);

        assertThat(settled.served()).isGreaterThan(9900);
        assertThat(settled.longestMillis()).isLessThan(200);
    }

    @Test
    void aQueueThatNeverFillsTheMemoryIsShedBeforeItsRequestsExpire() {
        assertThat(run(120, 100, 30).longestMillis()).isLessThan(5000);

        Tally settled = run(120, 100, 10);

        assertThat(settled.served()).isGreaterThan(980);
        assertThat(settled.longestMillis()).isLessThan(300);
    }

    @Test
    void nothingIsRefusedThroughAStallOrWhileItsBacklogDrains() {
        run(700, 1000, 2);

        assertThat(run(700, 0, 5).refused()).isZero();
        Tally draining = run(700, 1000, 15);

        assertThat(draining.longestMillis()).isGreaterThan(4000);
        assertThat(draining.refused()).isZero();
    }

    @Test
    void nothingIsRefusedThroughAColdStart() {
        for (int capacity : new int[] {5, 20, 50, 100, 200, 400, 800, 1600}) {
            assertThat(run(400, capacity, 1).refused()).isZero();
        }
    }

    @Test
    void aStallThatFillsTheMemoryDoesNotGoOnSheddingOnceItEnds() {
        assertThat(run(2000, 0, 3).refused()).isPositive();

        assertThat(run(2000, 3000, 10).refused()).isZero();
    }

    @Test
    void manySlowSearchesAreNoOverloadWhileTheyHaveTimeLeft() {
        gate = new Gate(0, SearchRequest.STALL_LIMIT);
        storeDelayMillis = 6000;
        assertThat(run(50, 1000, 30).refused()).isZero();
    }

    @Test
    void aFewSlowRequestsAreNoOverload() {
        storeDelayMillis = 3500;

        assertThat(run(5, 1000, 30).refused()).isZero();
    }

    @Test
    void afterAnOverloadItBearsStallsAgain() {
        run(9000, 1000, 10);
        run(500, 1000, 4);

        assertThat(run(500, 0, 2).refused()).isZero();
        assertThat(run(500, 1000, 5).refused()).isZero();
        assertThat(gate.isShedding()).isFalse();
    }

    @Test
    void aStoreThatIsSlowByNatureIsNotStarved() {
        storeDelayMillis = 500;
        run(9000, 1000, 30);

        assertThat(run(9000, 1000, 10).served()).isGreaterThan(9000);
        run(500, 1000, 2);
        assertThat(run(500, 1000, 10).refused()).isZero();
    }

    @Test
    void itFollowsACapacityThatChanges() {
        run(9000, 1000, 10);
        run(9000, 4000, 2);
        assertThat(run(9000, 4000, 5).served()).isGreaterThan(19_500);

        run(9000, 500, 4);
        assertThat(run(9000, 500, 5).longestMillis()).isLessThan(200);
    }

    private Tally run(int offered, int capacity, int seconds) {
        int served = 0;
        int refused = 0;
        long longest = 0;
        for (int milli = 0; milli < 1000 * seconds; milli++) {
            now += TimeUnit.MILLISECONDS.toNanos(1);
            for (long due = dueIn(milli, capacity); due > 0 && hasReply(); due--) {
                longest = Math.max(longest, now - queue.getFirst());
                gate.leaveServed(queue.removeFirst(), now);
                served++;
            }
            for (long due = dueIn(milli, offered); due > 0; due--) {
                refused += arrive() ? 0 : 1;
            }
        }
        return new Tally(served, refused, TimeUnit.NANOSECONDS.toMillis(longest));
    }

    private boolean hasReply() {
        return !queue.isEmpty() && now - queue.getFirst() >= TimeUnit.MILLISECONDS.toNanos(storeDelayMillis);
    }

    private boolean arrive() {
        if (gate.refuses(now)) {
            return false;
        }
        if (queue.size() == ROOM) {
            gate.noteNoRoom(now);
            return false;
        }
        gate.enter();
        return queue.add(now);
    }

    private static long dueIn(long milli, int rate) {
        return (milli + 1) * rate / 1000 - milli * rate / 1000;
    }
}
