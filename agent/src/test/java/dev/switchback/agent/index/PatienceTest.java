package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.SearchRequest;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatienceTest {

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false"})
    void aSearchThatASwitchMadeRunAgainGetsTheStoresWholeLimitOnceMore(int runs, boolean goesOn) {
        AtomicLong clock = new AtomicLong();
        Patience patience = new Patience(clock::get);
        for (int run = 0; run < runs; run++) {
            clock.addAndGet(SearchRequest.STORE_LIMIT.toNanos());
            patience.noteProgress();
        }
        assertThat(patience.left().isPositive()).isEqualTo(goesOn);
    }
}
