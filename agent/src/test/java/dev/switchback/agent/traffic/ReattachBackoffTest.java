package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReattachBackoffTest {
    private long nowNanos;
    private Epoch epoch = Epoch.NONE;
    private final ReattachBackoff reattachBackoff =
            new ReattachBackoff(Duration.ZERO, Duration.ofSeconds(2), () -> nowNanos);

    @Test
    void aStoreThatFlapsWaitsLongerEachTimeUntilItHasStayedUp() {
        assertThat(Stream.generate(this::secondsUntilAttached).limit(7)).containsExactly(0, 2, 4, 8, 16, 30, 30);

        nowNanos += Duration.ofMinutes(2).toNanos();
        assertThat(secondsUntilAttached()).isZero();
    }

    private int secondsUntilAttached() {
        epoch = epoch.next();
        int seconds = 0;
        for (; !reattachBackoff.isOver(epoch); seconds++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
        }
        reattachBackoff.noteAttached();
        return seconds;
    }
}
