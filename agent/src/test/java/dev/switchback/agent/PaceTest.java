package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Pace pace = new Pace();

    private void intervals(int count, double medianMillis, double p99Millis) {
        for (int i = 0; i < count; i++) {
            pace.observe(new WriteLatency.Interval(200, medianMillis, p99Millis), false, Duration.ZERO);
        }
    }

    private void idleAt(double medianMillis) {
        for (int i = 0; i < 100; i++) {
            pace.observeIdle(new WriteLatency.Interval(200, medianMillis, 3 * medianMillis));
        }
    }

    @Test
    void takesEveryStreamWhileWritesAreUnharmed() {
        idleAt(1);
        intervals(10, 1, 12);
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
        assertThat(pace.slowed()).isEmpty();
    }

    @Test
    void backsOffToAFractionOfOneStreamButNeverStops() {
        idleAt(1);
        intervals(10, 1, 3);
        intervals(20, 1, 50);
        assertThat(pace.streams()).isEqualTo(1);
        assertThat(pace.restAfter(Duration.ofMillis(10))).isBetween(Duration.ofMillis(30), Duration.ofMillis(50));
        assertThat(pace.slowed()).contains("write p99 50 ms");

        intervals(10, 1, 3);
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
    }

    @Test
    void backsOffWhenWritesQueueBeforeTheP99ShowsIt() {
        idleAt(1);
        intervals(10, 1, 3);
        intervals(3, 3, 8);
        assertThat(pace.streams()).isLessThan(Pace.STREAMS);
        assertThat(pace.slowed().orElseThrow()).contains("queueing");
    }

    @Test
    void givesTheProbeMoreRoomThanRoutedWrites() {
        for (int i = 0; i < 15; i++) {
            pace.observe(new WriteLatency.Interval(10, 1.5, 4), true, Duration.ZERO);
        }
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
    }

    @Test
    void learnsThatAServerIsSlowWithoutIt() {
        intervals(60, 6, 9);
        assertThat(pace.streams()).isGreaterThan(1);
    }

    @Test
    void backsOffForAReplicaThatLags() {
        for (int i = 0; i < 10; i++) {
            pace.observe(new WriteLatency.Interval(0, 0, 0), false, Duration.ofSeconds(30));
        }
        assertThat(pace.restAfter(Duration.ofMillis(10))).isPositive();
        assertThat(pace.slowed()).contains("replica lag 30 s");
    }

    @Test
    void startsSmallWhenACapIsLifted() {
        pace.limit(new Throttle(20, 1000));
        intervals(20, 0, 1);
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
        pace.limit(Throttle.DEFAULT);
        assertThat(pace.streams()).isEqualTo(1);
    }

    @Test
    void ignoresEverythingWhenOff() {
        pace.limit(new Throttle(0, 0));
        intervals(20, 50, 500);
        assertThat(pace.streams()).isEqualTo(Pace.STREAMS);
        assertThat(pace.restAfter(Duration.ofSeconds(1))).isZero();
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
}
