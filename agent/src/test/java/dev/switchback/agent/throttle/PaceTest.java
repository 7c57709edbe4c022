package dev.switchback.agent.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final double TARGET_MILLIS = 20;
    private static final double FIXED_MILLIS = 1;
    private static final double ROUNDING_MILLIS = 1e-9;

    private final Pace pace = new Pace(Pace.Work.COPY);

    @Test
    void aWriteCanWaitForAChunkOfTheCopy() {
        assertThat(longestOnceSettled(0.03)).isBetween(TARGET_MILLIS / 4, mostMillis(0.03));
    }

    @Test
    void chunksShrinkWhenRecordsBecomeDearer() {
        longestOnceSettled(0.01);

        assertThat(longestOnceSettled(0.2)).isLessThanOrEqualTo(mostMillis(0.2));
    }

    /** Half of the target, beyond what a tiny chunk takes. */
    private static double mostMillis(double recordMillis) {
        return FIXED_MILLIS + Pace.TINY_CHUNK * recordMillis + TARGET_MILLIS / 2 + ROUNDING_MILLIS;
    }

    private double longestOnceSettled(double recordMillis) {
        return DoubleStream.generate(() -> runChunk(recordMillis))
                .skip(20)
                .limit(100)
                .max()
                .orElseThrow();
    }

    private double runChunk(double recordMillis) {
        int records = pace.nextSize();
        double millis = FIXED_MILLIS + records * recordMillis;
        pace.chunkTook(records, millis, TARGET_MILLIS);
        return millis;
    }
}
