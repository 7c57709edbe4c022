package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefreshPaceTest {
    @Test
    void refreshesThatFoundNothingToDoAreFollowedByNoRestToSpeakOf() {
        assertThat(restMillisAfter(1, 2, 2, 2, 2, 2)).isOne();
    }

    @Test
    void oneSlowRefreshLengthensNoRest() {
        assertThat(restMillisAfter(1, 50, 50, 50, 50, 900)).isEqualTo(10);
    }

    @Test
    void aSlowClusterRestsAsLongAsItRefreshesUpToASecond() {
        assertThat(restMillisAfter(1, 400, 400, 400)).isEqualTo(400);
        assertThat(restMillisAfter(1, 5000, 5000, 5000)).isEqualTo(1000);
    }

    @Test
    void manyShardsAreAskedLessOften() {
        assertThat(restMillisAfter(16, 2, 2, 2)).isEqualTo(16);
        assertThat(restMillisAfter(64, 2, 2, 2)).isEqualTo(160);
    }

    private static long restMillisAfter(int shards, long... refreshesMillis) {
        RefreshPace pace = new RefreshPace(shards);
        Duration rest = Duration.ZERO;
        for (long millis : refreshesMillis) {
            rest = pace.restAfter(Duration.ofMillis(millis));
        }
        return rest.toMillis();
    }
}
