package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturnOutlookTest {

    @ParameterizedTest
    @CsvSource({"false, 11", "true, 46"})
    void searchesSitOutALayoutThatIsWellForLongerThanOneThatIsNot(boolean well, int refusedAfterSeconds) {
        AtomicLong clock = new AtomicLong();
        ReturnOutlook outlook = new ReturnOutlook(clock::get);
        while (outlook.isGood(() -> CompletableFuture.completedFuture(well))) {
            clock.addAndGet(Duration.ofSeconds(1).toNanos());
        }
        assertThat(Duration.ofNanos(clock.get())).hasSeconds(refusedAfterSeconds);
    }
}
