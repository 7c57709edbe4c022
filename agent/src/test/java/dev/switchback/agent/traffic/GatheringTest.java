package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final long HEAD_START = Duration.ofMillis(3).toNanos();
    private static final long USUAL = Gathering.USUAL.toNanos();

    private final Gathering gathering = new Gathering(Duration.ofNanos(HEAD_START));

    @Test
    void aLoneClientNeverWaitsAndKeepsNoLaneWaiting() {
        gathering.began(0);
        gathering.ended(1, 0);

        assertThat(gathering.nanosLeft(0, 1)).isZero();
        assertThat(gathering.nanosLeft(1, 1)).isZero();
    }

    @Test
    void clientsThatAwaitTheirRepliesWaitOnlyUntilAllAreBack() {
        gathering.began(0);
        gathering.ended(2, 1);

        assertThat(gathering.nanosLeft(2, 100)).isEqualTo(USUAL - 100);
        assertThat(gathering.nanosLeft(3, 100)).isZero();
    }

    @Test
    void oneWhoseCompanyHasLeftWaitsOnce() {
        gathering.began(0);
        gathering.ended(5, 0);
        assertThat(gathering.nanosLeft(1, USUAL - 1)).isOne();
        assertThat(gathering.nanosLeft(1, USUAL)).isZero();

        gathering.began(USUAL);
        gathering.ended(1, 0);
        assertThat(gathering.nanosLeft(1, USUAL + 1)).isZero();
    }

    @Test
    void manyWaitNeitherForARunningGroupNorForAsManyAsItHad() {
        gathering.began(0);
        assertThat(gathering.nanosLeft(11, 100)).isEqualTo(HEAD_START - 100);
        assertThat(gathering.nanosLeft(12, 100)).isZero();

        gathering.ended(128, 0);
        assertThat(gathering.nanosLeft(12, 100)).isZero();
    }
}
