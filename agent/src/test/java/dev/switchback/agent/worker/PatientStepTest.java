package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientStepTest {
    private static final LockHolder SLOW = new LockHolder(1, "3/1", "pid 1");

    /** A transaction that is seen running for so many looks, which are at least 10 ms apart. */
    private static final class Lingering implements Sessions {
        int looksLeft;

        @Override
        public List<LockHolder> stillRunning(List<LockHolder> holders) {
            return --looksLeft > 0 ? holders : List.of();
        }

        @Override
        public void cancel(LockHolder holder) {}
    }

    @Test
    void whereEveryTransactionIsSlowTheThirdTryWaitsLongEnough() throws InterruptedException {
        assertThat(patienceOfTries(30, 30)).last().matches(third -> third.toMillis() >= 600);
    }

    @Test
    void oneSlowTransactionMakesTheApplicationWaitLittleLonger() throws InterruptedException {
        assertThat(patienceOfTries(30)).containsExactly(Duration.ofMillis(25), Duration.ofMillis(50));
    }

    @Test
    void aTryThatTakesSecondsIsFollowedByOneThatWaitsAnEighthOfThat() {
        Duration first = Duration.ofMillis(25);
        assertThat(PatientStep.next(first, 0, Duration.ofSeconds(4), Duration.ZERO, Duration.ZERO))
                .hasMillis(500);
        assertThat(PatientStep.next(first, 0, Duration.ofMinutes(1), Duration.ZERO, Duration.ZERO))
                .hasMillis(800);
        assertThat(PatientStep.next(first, 0, Duration.ofSeconds(1), Duration.ZERO, Duration.ZERO))
                .isEqualTo(first);
    }

    @Test
    void onlyASlowMachineWhoseTransactionsSoonEndGetsMoreThanTheUsualLimit() {
        Duration limit = Duration.ofMillis(800);
        Duration second = Duration.ofSeconds(1);
        Duration slow = Duration.ofSeconds(4);
        assertThat(PatientStep.next(limit, 3, slow, second, second)).hasMillis(2_000);
        assertThat(PatientStep.next(limit, 3, second, second, second)).isEqualTo(limit);
        assertThat(PatientStep.next(limit, 3, slow, Duration.ofMinutes(1), second))
                .isEqualTo(limit);
    }

    @Test
    void aStepThatEndsAnOutageWaitsTwiceAsLongAsTheLastHoldersTook() throws InterruptedException {
        List<LockAttempt> tries = tries(30);
        assertThat(tries.getFirst().insisting().patience()).hasMillis(25);
        assertThat(tries.getLast().insisting().patience()).isGreaterThan(Duration.ofMillis(500));
        assertThat(PatientStep.toOutlast(Duration.ofSeconds(3))).hasSeconds(6);
        assertThat(PatientStep.toOutlast(Duration.ofSeconds(10))).hasSeconds(15);
        assertThat(PatientStep.toOutlast(Duration.ofMinutes(1))).isZero();
    }

    private static List<Duration> patienceOfTries(int... looks) throws InterruptedException {
        return tries(looks).stream().map(LockAttempt::patience).toList();
    }

    /** Each figure fails one try, with a holder that is seen for so many looks. */
    private static List<LockAttempt> tries(int... looks) throws InterruptedException {
        Lingering server = new Lingering();
        List<LockAttempt> tries = new ArrayList<>();
        new PatientStep(server, _ -> {}, () -> true, () -> false).run(attempt -> {
            tries.add(attempt);
            if (attempt.number() < looks.length) {
                server.looksLeft = looks[attempt.number()];
                throw new StoreException(StoreException.Kind.CONTENDED, "held_up", "", null).heldUpBy(List.of(SLOW));
            }
        });
        return tries;
    }
}
