package dev.switchback.agent.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final Duration CHUNK = Duration.ofMillis(10);

    private final Pace pace = new Pace(new SharedPace());

    /** A tenth of a second with 100 writes, of which some met a stall of 50 ms. */
    private static WriteLatency.Interval writes(double usualMillis, int stalled) {
        Histogram micros = new Histogram(2);
        micros.recordValueWithCount((long) (usualMillis * 1000), 100 - stalled);
        micros.recordValueWithCount(50_000, stalled);
        return new WriteLatency.Interval(micros, 0.1);
    }

    private void work(int intervals, double usualMillis, int stalled) {
        for (int i = 0; i < intervals; i++) {
            pace.observe(writes(usualMillis, stalled), Duration.ZERO);
        }
    }

    private void idleAt(double usualMillis) {
        for (int i = 0; i < 200; i++) {
            pace.observeIdle(writes(usualMillis, 0));
        }
    }

    private double share() {
        return (double) pace.streams()
                * CHUNK.toNanos()
                / CHUNK.plus(pace.restAfter(CHUNK)).toNanos();
    }

    @Test
    void takesEveryStreamWithinASecondWhileWritesAreUnharmed() {
        idleAt(1);
        work(10, 2, 0);
        assertThat(share()).isEqualTo(Pace.STREAMS);
        assertThat(pace.slowed()).isEmpty();
    }

    @Test
    void backsOffWhenWritesQueueBeforeAnyIsSlowAndComesBackAsReadily() {
        idleAt(1);
        work(10, 1, 0);
        work(6, 16, 0);
        assertThat(share()).isLessThan(2);
        assertThat(pace.slowed().orElseThrow()).contains("queueing");

        work(6, 1, 0);
        assertThat(share()).isEqualTo(Pace.STREAMS);
    }

    /** As when a server makes a new WAL file for each so many copied records. No interval's p90 shows it. */
    @Test
    void keepsRareStallsThatTheWorkCausesUnderOnePercentOfEveryWindow() {
        idleAt(1);
        double worked = 0;
        double untilStall = 1;
        for (int window = 0; window < 12; window++) {
            int slow = 0;
            for (int interval = 0; interval < 100; interval++) {
                worked += share();
                untilStall -= share() / 8;
                int stalled = untilStall <= 0 ? 9 : 0;
                untilStall += untilStall <= 0 ? 1 : 0;
                slow += stalled;
                work(1, 1, stalled);
            }
            assertThat(slow).as("slow writes of 10,000 in window %d", window).isLessThan(100);
        }
        // 0.2 slow writes an interval, at 9 for each 8 of share, afford 0.18.
        assertThat(worked / 1200).as("the mean share").isGreaterThan(0.17);
        assertThat(pace.slowed().orElseThrow()).contains("20 ms");
    }

    @Test
    void doesNotBlameItsOwnSlowWritesOnAColdStart() {
        idleAt(1);
        work(20, 1, 40);
        int slow = 0;
        for (int interval = 0; interval < 200; interval++) {
            int stalled = share() > 1 ? 9 : 0;
            slow += interval < 100 ? 0 : stalled;
            work(1, 1, stalled);
        }
        assertThat(slow).as("slow writes of the second 10,000").isLessThan(100);
    }

    @Test
    void shrugsOffALoneStall() {
        idleAt(1);
        work(10, 1, 0);
        work(1, 1, 80);
        work(5, 1, 0);
        assertThat(share()).isGreaterThan(4);
    }

    @Test
    void learnsThatAServerIsSlowWithoutIt() {
        work(60, 12, 0);
        assertThat(share()).isGreaterThan(1);
    }

    @Test
    void learnsThatAServerStallsWithoutIt() {
        work(300, 1, 5);
        assertThat(share()).isGreaterThan(1);
    }

    @Test
    void goesOnWhenEveryWriteMissesTheTargetForReasonsOfItsOwn() {
        work(5, 40, 0);
        assertThat(share()).isBetween(0.02, 0.2);
        work(300, 40, 0);
        assertThat(share()).isGreaterThan(1);
    }

    /** As when the shards beside it copy on the same cores. */
    @Test
    void neverLearnsToExcuseWritesThatTakeSeconds() {
        idleAt(3);
        for (int interval = 0; interval < 600; interval++) {
            work(1, 2_000, 0);
            pace.observe(new WriteLatency.Interval(new Histogram(2), 0.1), Duration.ZERO);
            assertThat(share()).as("the share in interval %d", interval).isLessThan(0.16);
        }
        assertThat(pace.slowed()).contains("writes are queueing for over 100 ms");
        work(100, 3, 0);
        assertThat(share()).isEqualTo(Pace.STREAMS);
    }

    @Test
    void goesOnWhenWritesWereAsSlowBeforeTheWork() {
        idleAt(300);
        work(300, 300, 0);
        assertThat(share()).isGreaterThan(1);
    }

    @Test
    void forgetsABadMomentBeforeTheWork() {
        idleAt(30);
        work(300, 1, 0);
        work(6, 16, 0);
        assertThat(share()).isLessThan(2);
    }

    @Test
    void backsOffForAReplicaThatLags() {
        for (int i = 0; i < 10; i++) {
            pace.observe(new WriteLatency.Interval(new Histogram(2), 0.1), Duration.ofSeconds(30));
        }
        assertThat(share()).isLessThan(0.2);
        assertThat(pace.slowed()).contains("replica lag 30 s");
    }

    @Test
    void startsSmallWhenACapIsLifted() {
        pace.limit(new Throttle(20, 1000));
        work(20, 1, 0);
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
        pace.limit(Throttle.DEFAULT);
        assertThat(pace.streams()).isEqualTo(1);
    }

    @Test
    void ignoresEverythingWhenOff() {
        pace.limit(new Throttle(0, 0));
        work(20, 50, 50);
        assertThat(share()).isEqualTo(Pace.STREAMS);
    }

    @Test
    void sizesAChunkOfTheCopySoThatAWriteCanWaitForIt() {
        Duration perRecord = Duration.ofNanos(25_000);
        for (int i = 0; i < 50; i++) {
            int size = pace.chunkSize(0);
            pace.chunkTook(size, size, perRecord.multipliedBy(size));
        }
        assertThat(perRecord.multipliedBy(pace.chunkSize(0))).isBetween(Duration.ofMillis(5), Duration.ofMillis(10));
        assertThat(pace.chunkSize(30)).isEqualTo(3);
    }

    @Test
    void underACapChunksGrowWhileTheirRoundTripsAreSlow() {
        pace.limit(new Throttle(0, 300));

        pace.chunkTook(30, 30, Duration.ofSeconds(3));
        assertThat(pace.chunkSize(300)).isEqualTo(450);
        pace.chunkTook(450, 450, Duration.ofMinutes(1));
        assertThat(pace.chunkSize(300)).isEqualTo(600);
        pace.chunkTook(600, 600, CHUNK);
        assertThat(pace.chunkSize(300)).isEqualTo(30);
    }
}
