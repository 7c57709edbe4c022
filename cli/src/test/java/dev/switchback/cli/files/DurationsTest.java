package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.switchback.protocol.DurationText;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            14d | P14D
            14D | P14D
            2 weeks | P14D
            2 Weeks | P14D
            P2W | P14D
            p14d | P14D
            1 week, 2 days and 3 hours | P9DT3H
            90 min | PT90M
            1h30m | PT90M
            1H 30M | PT90M
            1.5h | PT90M
            PT90M | PT90M
            20ms | PT0.02S
            0s | PT0S
            0 | PT0S
            """)
    void readsWhatPeopleType(String typed, Duration meant) {
        assertThat(Durations.parse(typed)).isEqualTo(meant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            14 | without a unit
            1M | minutes or months
            1 month | differ in length
            P1M | differ in length
            1h30 | not a length of time
            1,5h | not a length of time
            -1d | not a length of time
            PT-1H | not a length of time
            soon | not a length of time
            '' | not a length of time
            999999999999 weeks | over the limit
            P9999D | over the limit
            """)
    void refusesWhatIsAmbiguousOrWrong(String typed, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Durations.parse(typed))
                .withMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({"PT0S,0s", "PT59S,59s", "PT3M,3m", "PT200S,3m 20s", "PT2H5M9S,2h 5m", "P14D,14d"})
    void printsTheTwoLargestUnits(Duration duration, String brief) {
        assertThat(DurationText.brief(duration)).isEqualTo(brief);
    }
}
