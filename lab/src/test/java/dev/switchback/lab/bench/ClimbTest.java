package dev.switchback.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClimbTest {
    @Test
    void aRateThatIsCarriedIsKept() {
        assertThat(Climb.settle(16_000, _ -> true)).isEqualTo(16_000);
    }

    @Test
    void otherwiseItTakesHalfOfTheLastRungThatWas() {
        assertThat(Climb.settle(16_000, rate -> rate <= 9_000)).isEqualTo(4_000);
    }

    @Test
    void itNeverGoesBelowTheFirstRung() {
        assertThat(Climb.settle(16_000, _ -> false)).isEqualTo(1_000);
    }
}
