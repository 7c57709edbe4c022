package dev.switchback.agent.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One agent copies on 64 shards. */
class SharedPaceTest {
    private static final Duration CHUNK = Duration.ofMillis(100);

    private final SharedPace shared = new SharedPace();
    private final List<Pace> shards =
            Stream.generate(() -> new Pace(shared)).limit(64).toList();

    @BeforeEach
    void begin() {
        shards.forEach(pace -> pace.begin(Pace.Work.COPY));
    }

    @Test
    void theyStartSmallAndAnOverloadLeavesThemOneStreamInAll() {
        assertThat(busyStreams()).isLessThan(2.1);

        pass(30, _ -> 2);
        pass(20, _ -> 500);
        assertThat(busyStreams()).isBetween(0.1, 1.1);
    }

    @Test
    void aFewSlowShardsDoNotHoldTheOthersBack() {
        pass(400, shard -> shard < 2 ? 500 : 2);

        assertThat(busyStreams()).isGreaterThan(400);
    }

    private void pass(int intervals, IntUnaryOperator writeMillisOfShard) {
        for (int interval = 0; interval < intervals; interval++) {
            for (int shard = 0; shard < shards.size(); shard++) {
                Histogram micros = new Histogram(2);
                micros.recordValueWithCount(writeMillisOfShard.applyAsInt(shard) * 1000L, 20);
                shards.get(shard).observe(new WriteLatency.Interval(micros, 0.1), Duration.ZERO);
            }
        }
    }

    private double busyStreams() {
        return shards.stream()
                .mapToDouble(pace -> (double) pace.streams()
                        * CHUNK.toNanos()
                        / CHUNK.plus(pace.restAfter(CHUNK)).toNanos())
                .sum();
    }
}
