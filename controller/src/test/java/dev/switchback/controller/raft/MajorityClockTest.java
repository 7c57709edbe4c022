package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
    private static final Instant NOW = Instant.parse("2027-01-06T12:00:00Z");

    private final AtomicLong nanos = new AtomicLong();

    private MajorityClock amongThree(Instant own) {
        MajorityClock clock = new MajorityClock("a", () -> own.plusNanos(nanos.get()), nanos::get);
        clock.keepOnly(Set.of("a", "b", "c"));
        return clock;
    }

    @ParameterizedTest
    @ValueSource(ints = {-365, 365})
    void oneWrongClockCountsForNothingAlsoOnceAnotherControllerIsSilent(int days) {
        Instant wrong = NOW.plus(Duration.ofDays(days));
        MajorityClock ofTheWrongOne = amongThree(wrong);
        ofTheWrongOne.heard("b", NOW);
        ofTheWrongOne.heard("c", NOW);
        MajorityClock ofAnother = amongThree(NOW);
        ofAnother.heard("b", wrong);
        ofAnother.heard("c", NOW);

        nanos.set(Duration.ofHours(1).toNanos());

        assertThat(ofTheWrongOne.instant()).isEqualTo(ofAnother.instant()).isEqualTo(NOW.plus(Duration.ofHours(1)));
    }

    @Test
    void aControllerHasOneVoiceAndItsOwnTimeUntilItHearsAnother() {
        Instant ahead = NOW.plus(Duration.ofDays(30));
        MajorityClock clock = amongThree(ahead);
        assertThat(clock.instant()).isEqualTo(ahead);

        clock.heard("a", ahead);
        clock.heard("b", NOW);
        assertThat(clock.instant()).isEqualTo(NOW);
    }
}
