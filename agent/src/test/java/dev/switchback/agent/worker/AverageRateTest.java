package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AverageRateTest {
    private long nanos;
    private long count;
    private final AverageRate rate = new AverageRate(() -> nanos);

    @Test
    void aStallLowersItByItsShareOfTheTimeAndAPauseNotAtAll() {
        pass(1, 1000, true);
        assertThat(rate.perSecond()).isZero();
        pass(30, 1000, true);
        pass(10, 1, true);
        assertThat(rate.perSecond()).isBetween(700L, 800L);

        pass(3600, 0, false);
        pass(2, 1000, true);

        assertThat(rate.perSecond()).isBetween(700L, 800L);
    }

    @Test
    void itFollowsALastingChangeAndBeginsAgainWithEachPass() {
        pass(3600, 1000, true);
        pass(1800, 100, true);
        assertThat(rate.perSecond()).isBetween(100L, 150L);

        count = 0;
        pass(5, 5000, true);

        assertThat(rate.perSecond()).isBetween(5000L, 5001L);
    }

    private void pass(int seconds, int perSecond, boolean working) {
        for (int second = 0; second < seconds; second++) {
            nanos += Duration.ofSeconds(1).toNanos();
            count += perSecond;
            rate.observe(count, working);
        }
    }
}
