package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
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
        LookPace pace = new LookPace(new LookBudget(() -> 0));
        pace.took(Duration.ofMillis(first));
        pace.took(Duration.ofMillis(second));
        assertThat(pace.rest()).hasMillis(rest);
    }

    @ParameterizedTest
    @CsvSource({"4, 200", "16, 800", "64, 1980"})
    void workersThatLookTogetherShareTheBudget(int workers, long restOfTheLast) {
        LookBudget budget = new LookBudget(() -> 0);
        LookPace last = new LookPace(budget);
        IntStream.range(1, workers).forEach(_ -> new LookPace(budget).took(Duration.ofMillis(20)));

        last.took(Duration.ofMillis(20));

        assertThat(last.rest()).hasMillis(restOfTheLast);
    }
}
