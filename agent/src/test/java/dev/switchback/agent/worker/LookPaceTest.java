package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookPaceTest {
    @ParameterizedTest
    @CsvSource({
        "20, 20, 200",
        "100, 100, 600",
        "500, 500, 1000",
        "20, 500, 200",
        "500, 20, 200",
        "1500, 1500, 500",
        "9000, 9000, 200"
    })
    void onlySlowLooksInARowAreSpacedOutAndNeverPastWhatContractWaits(long first, long second, long rest) {
        LookPace pace = new LookPace();
        pace.took(Duration.ofMillis(first));
        pace.took(Duration.ofMillis(second));
        assertThat(pace.rest()).hasMillis(rest);
    }
}
