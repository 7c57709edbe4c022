package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final long HEAD_START = Duration.ofMillis(3).toNanos();
    private static final long USUAL = Gathering.USUAL.toNanos();

    private final Tick tick = new Tick();
    private final Gathering gathering = new Gathering(Duration.ofNanos(HEAD_START), tick);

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
    void theMoreShardsAreBusyTheFurtherApartGroupsStart() {
        gathering.began(0);
        gathering.ended(1, 0);
        List<Long> waits = new ArrayList<>();
        for (int busy = 1; busy <= 8; busy++) {
            tick.noteBusy(true);
            waits.add(gathering.nanosLeft(1, 0) / 100_000);
        }

        assertThat(waits).containsExactly(0L, 0L, 36L, 48L, 60L, 72L, 80L, 80L);
        assertThat(gathering.nanosLeft(64, 0)).as("a large group").isZero();
        assertThat(gathering.nanosLeft(1, 8_000_000)).as("on an idle shard").isZero();
    }

    @Test
    void withATickOnlyAGroupThatHangsHasAnotherStartBesideIt() {
        IntStream.range(0, 8).forEach(_ -> tick.noteBusy(true));
        gathering.began(0);
        gathering.await(Pending.of(List.of()));
        assertThat(gathering.nanosLeft(12, 0)).isEqualTo(Gathering.HANGING.toNanos());

        gathering.began(Gathering.HANGING.toNanos());
        Pending second = Pending.of(List.of());
        gathering.await(second);
        gathering.ended(12, 1);
        gathering.stopAwaiting(second);
        assertThat(gathering.nanosLeft(1, Gathering.HANGING.toNanos()))
                .as("while the first still hangs")
                .isEqualTo(tick.nanos());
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
