package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.SearchRequest;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatienceTest {
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false"})
    void aSearchThatASwitchMadeRunAgainGetsTheStoresWholeLimitOnceMore(int runs, boolean goesOn) {
        long runNanos = SearchRequest.STORE_LIMIT.toNanos();
        Patience patience = new Patience(System.nanoTime() - runs * runNanos, Duration.ofSeconds(20));

        for (int run = 0; run < runs; run++) {
            patience.noteStoreWorked(System.nanoTime() - runNanos);
        }

        assertThat(patience.left().isPositive()).isEqualTo(goesOn);
    }
}
