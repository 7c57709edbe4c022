package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VitalsTest {
    private static final Duration LIMIT = Duration.ofSeconds(2);
    private static final Duration STEP = Duration.ofMillis(200);
    private static final Duration LONG = Duration.ofSeconds(15);

    private long nowNanos;
    private final Pinged store = new Pinged();
    private final Pinged shard = new Pinged();
    private final Outage writes = new Outage("leave-0", () -> nowNanos);
    private final Outage looks = new Outage("leave-0", () -> nowNanos);
    private final Vitals vitals = new Vitals(store, shard, new SlowStoreLimit(() -> nowNanos), () -> nowNanos);

    @Test
    void aStoreThatAnswersNothingIsLostAtTheLimitWithOrWithoutWrites() {
        fallSilent();

        assertThat(timeUntilLostInACall(writes)).contains(LIMIT);
        assertThat(timeUntilLostInACall(looks)).contains(LIMIT.plus(STEP));
    }

    @Test
    void aFirstCallThatIsSlowIsNoSilence() {
        store.answering = false;

        assertThat(timeUntilLostInACall(looks)).contains(Duration.ofSeconds(10));
    }

    @Test
    void noWriterWaitsLongerForAFirstCall() {
        store.answering = false;

        assertThat(timeUntilLostInACall(writes)).contains(Pending.PATIENCE);
    }

    @Test
    void aStoreThatAnswersPingsMayHoldAWriteForAsLongAsTheWriterWaitsAndALookForLonger() {
        assertThat(timeUntilLostInACall(writes)).contains(Pending.PATIENCE);
        assertThat(timeUntilLostInACall(looks)).isEmpty();
    }

    @Test
    void silenceDoesNotCountWhileTheShardIsSilentToo() {
        fallSilent();
        shard.answering = false;

        writes.during(() -> {
            assertThat(timeUntilLost()).isEmpty();
            shard.answering = true;
            // Two steps had counted before the call was overdue.
            return assertThat(timeUntilLost()).contains(LIMIT.minus(STEP.multipliedBy(2)));
        });
    }

    @Test
    void aCallThatWasUnderWayWhileThisProcessStoodStillHasNotHung() {
        fallSilent();

        writes.during(() -> {
            nowNanos += LONG.toNanos();
            return assertThat(timeUntilLost()).contains(LIMIT.minus(STEP));
        });
    }

    @Test
    void aStoreThatAnswersPingsAndRefusesEveryWriteIsLostAtTheLimit() {
        assertThat(timeUntilLost(() -> fail(Kind.FAILED))).contains(LIMIT);
        assertThat(vitals.loss(LIMIT, writes, looks)).contains("leave-0: no");
    }

    @Test
    void neitherALockNorAFewFailuresBeforeASlowWriteAreARefusal() {
        assertThat(timeUntilLost(() -> fail(Kind.CONTENDED))).contains(Pending.PATIENCE);
        writes.end();

        for (int i = 0; i < 5; i++) {
            fail(Kind.LOST);
        }
        assertThat(timeUntilLostInACall(writes)).contains(Pending.PATIENCE);
    }

    @Test
    void nothingIsPingedWhileCallsAreQuick() {
        writes.during(() -> {
            nowNanos += STEP.toNanos();
            return assertThat(vitals.loss(LIMIT, writes, looks)).isEmpty();
        });

        assertThat(store.wanted || shard.wanted).isFalse();
    }

    private void fallSilent() {
        store.answers++;
        assertThat(vitals.loss(LIMIT, writes, looks)).isEmpty();
        store.answering = false;
    }

    private void fail(Kind kind) {
        assertThatThrownBy(() -> writes.during(() -> {
                    throw new StoreException(kind, "no", "no", null);
                }))
                .isInstanceOf(StoreException.class);
    }

    private Optional<Duration> timeUntilLostInACall(Outage calls) {
        return calls.during(this::timeUntilLost);
    }

    private Optional<Duration> timeUntilLost() {
        return timeUntilLost(() -> {});
    }

    private Optional<Duration> timeUntilLost(Runnable eachStep) {
        for (Duration time = STEP; time.compareTo(LONG) < 0; time = time.plus(STEP)) {
            eachStep.run();
            nowNanos += STEP.toNanos();
            store.step();
            shard.step();
            if (vitals.loss(LIMIT, writes, looks).isPresent()) {
                return Optional.of(time);
            }
        }
        return Optional.empty();
    }

    private static final class Pinged implements Vitals.Pings {
        boolean answering = true;
        boolean wanted;
        private long answers;
        private long lateNanos;

        void step() {
            if (wanted && answering) {
                answers++;
            } else if (wanted) {
                lateNanos += STEP.toNanos();
            }
        }

        @Override
        public void keepGoing() {
            wanted = true;
        }

        @Override
        public long answers() {
            return answers;
        }

        @Override
        public long lateNanos() {
            return lateNanos;
        }
    }
}
