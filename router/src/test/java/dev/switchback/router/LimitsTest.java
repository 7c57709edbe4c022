package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    @ParameterizedTest
    @CsvSource({"0, 2500", "600, 2500", "2500, 5500", "3100, 4900", "5000, 3000", "7000, 2500"})
    void onlyAReadsLastAttemptWaitsAsLongAsAWriteMayTake(long elapsedMillis, long timeoutMillis) {
        assertThat(Limits.DEFAULT.readTimeoutAfter(Duration.ofMillis(elapsedMillis)))
                .hasMillis(timeoutMillis);
    }
}
