package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeewayTest {
    private long nowNanos;
    private final Leeway leeway = new Leeway(() -> nowNanos);

    @Test
    void aSlowStoreGetsLongerEachTimeButTheFirstUntilItHasStayedUp() {
        calls(32, Duration.ofMillis(500));

        assertThat(Stream.generate(this::secondsUntilSuspended).limit(6)).containsExactly(2, 4, 8, 16, 20, 20);

        nowNanos += Duration.ofMinutes(4).toNanos();
        leeway.noteSuspended(false);
        assertThat(secondsUntilSuspended()).isEqualTo(2);
    }

    @Test
    void aQuickStoreThatIsPausedAgainAndAgainCostsWritersNoMore() {
        calls(32, Duration.ofMillis(20));
        calls(2, Duration.ofSeconds(9));

        assertThat(Stream.generate(this::secondsUntilSuspended).limit(4)).containsExactly(2, 2, 2, 2);
    }

    @Test
    void aTroubleThatEndsIsNotAddedToTheNext() {
        calls(32, Duration.ofMillis(500));
        secondsUntilSuspended();
        leeway.isUsedUp(true);
        nowNanos += Duration.ofSeconds(1).toNanos();
        leeway.isUsedUp(false);

        assertThat(secondsUntilSuspended()).isEqualTo(4);
    }

    private void calls(int count, Duration each) {
        for (int i = 0; i < count; i++) {
            leeway.noteCall(nowNanos - each.toNanos());
        }
    }

    private int secondsUntilSuspended() {
        int seconds = 2;
        for (; !leeway.isUsedUp(true); seconds++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
        }
        leeway.isUsedUp(false);
        leeway.noteSuspended(true);
        leeway.noteSuspended(true);
        leeway.noteSuspended(false);
        return seconds;
    }
}
