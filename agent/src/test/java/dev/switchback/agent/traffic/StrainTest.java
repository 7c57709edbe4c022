package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StrainTest {
    private long nowNanos;
    private final Strain strain = new Strain(() -> nowNanos);
    private final Tick tick = new Tick(strain);

    @Test
    void theTickStretchesWhileManyShardsAreSlowerThanTheyWere() {
        keepBusy(8);
        calls(2);
        assertThat(tickMillis()).isEqualTo(8);

        calls(12);
        assertThat(strain.isHigh()).isTrue();
        assertThat(tickMillis()).isBetween(40L, 55L);

        calls(900);
        assertThat(tickMillis()).isEqualTo(128);

        calls(2);
        assertThat(tickMillis()).isEqualTo(8);
        nowNanos += Duration.ofSeconds(3).toNanos();
        assertThat(strain.isHigh()).isFalse();
    }

    @Test
    void aStoreThatIsAlwaysSlowIsNoStrain() {
        keepBusy(8);
        calls(30);

        assertThat(strain.isHigh()).isFalse();
    }

    @Test
    void norIsOneShardThatHangs() {
        keepBusy(8);
        calls(2);
        calls(2, 2, 2, 5000);

        assertThat(strain.isHigh()).isFalse();
    }

    @Test
    void norAreAFewSlowShards() {
        keepBusy(4);
        calls(2);
        calls(50);

        assertThat(strain.isHigh()).isFalse();
        assertThat(tickMillis()).isEqualTo(4);
    }

    private void keepBusy(int shards) {
        IntStream.range(0, shards).forEach(_ -> tick.noteBusy(true));
    }

    private void calls(long... millisInTurn) {
        for (int call = 0; call < 1000; call++) {
            nowNanos += 1_000_000;
            tick.noteCall(millisInTurn[call % millisInTurn.length] * 1_000_000);
        }
    }

    private long tickMillis() {
        return Duration.ofNanos(tick.nanos()).toMillis();
    }
}
