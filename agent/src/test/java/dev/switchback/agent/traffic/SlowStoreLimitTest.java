package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowStoreLimitTest {
    private long nowNanos;
    private final SlowStoreLimit slowStoreLimit = new SlowStoreLimit(() -> nowNanos);

    @Test
    void aSlowStoreGetsLongerEachTimeUntilItHasStayedUp() {
        calls(32, Duration.ofMillis(750));

        assertThat(Stream.generate(this::secondsUntilSuspended).limit(4)).containsExactly(6L, 12L, 20L, 20L);

        nowNanos += Duration.ofMinutes(4).toNanos();
        slowStoreLimit.noteSuspended(false);
        assertThat(secondsUntilSuspended()).isEqualTo(6);
    }

    @Test
    void aQuickStoreThatIsStuckAgainAndAgainCostsWritersNoMore() {
        calls(32, Duration.ofMillis(20));
        calls(2, Duration.ofSeconds(9));

        assertThat(Stream.generate(this::secondsUntilSuspended).limit(4)).containsExactly(4L, 4L, 4L, 4L);
    }

    private void calls(int count, Duration each) {
        for (int i = 0; i < count; i++) {
            slowStoreLimit.noteCall(nowNanos - each.toNanos());
        }
    }

    private long secondsUntilSuspended() {
        Duration patience = slowStoreLimit.patience();
        slowStoreLimit.noteSuspended(true);
        slowStoreLimit.noteSuspended(true);
        slowStoreLimit.noteSuspended(false);
        return patience.toSeconds();
    }
}
