package dev.switchback.lab.check;

import static dev.switchback.lab.check.Violation.Promise.P1;
import static dev.switchback.lab.check.Violation.Promise.P2;
import static dev.switchback.lab.check.Violation.Promise.P3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.WalletCall;
import dev.switchback.lab.history.WalletCall.Outcome;
import dev.switchback.lab.history.WalletCall.Wallet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every write pays wallets 1 and 2, and each call takes from its time until five later. */
class WalletCheckerTest {
    private final List<WalletCall> calls = new ArrayList<>();
    private final List<WalletCall> readings = new ArrayList<>();

    @Test
    void aWriteInDoubtMayShowLateOrNever() {
        write(10, 1, Outcome.UNKNOWN);
        write(10, 2, Outcome.UNKNOWN);
        calls.add(read(20));
        write(30, 3, Outcome.ANSWERED, 3);
        readings.add(read(31, 2));
        calls.add(read(32));
        calls.add(read(40, 3, 1));
        assertThat(brokenIfItEndsWith(3, 1)).isEmpty();
    }

    @Test
    void anAcknowledgedWriteIsLostOrMissingFromAStore() {
        write(10, 1, Outcome.ANSWERED, 1);
        assertThat(brokenIfItEndsWith()).containsOnly(P1);
        readings.add(read(20));
        assertThat(brokenIfItEndsWith(1)).containsOnly(P1);
    }

    @Test
    void aWriteThatHadNoEffectIsSeenEvenForAMoment() {
        write(10, 1, Outcome.NO_EFFECT);
        readings.add(read(11, 1));
        assertThat(brokenIfItEndsWith()).containsOnly(P1);
    }

    @Test
    void aWriteIsAppliedTwice() {
        write(10, 1, Outcome.UNKNOWN);
        assertThat(brokenIfItEndsWith(1, 1)).containsOnly(P1);
    }

    @Test
    void aTransactionIsTornOrItsTriggersAreOff() {
        write(10, 1, Outcome.UNKNOWN);
        for (Wallet second : List.of(new Wallet(2, List.of(), true), new Wallet(2, List.of(1), false))) {
            readings.clear();
            readings.add(new WalletCall(
                    0, List.of(), "", 20, 25, Outcome.ANSWERED, List.of(new Wallet(1, List.of(1), true), second)));
            assertThat(brokenIfItEndsWith(1)).containsOnly(P1);
        }
    }

    @Test
    void aReadMissesAnAcknowledgedWrite() {
        write(10, 1, Outcome.ANSWERED, 1);
        calls.add(read(20));
        assertThat(brokenIfItEndsWith(1)).containsOnly(P2);
    }

    @Test
    void whatAReadShowedIsTakenBack() {
        write(10, 1, Outcome.UNKNOWN);
        calls.add(read(20, 1));
        assertThat(brokenIfItEndsWith()).containsOnly(P3);
        calls.add(read(30));
        assertThat(brokenIfItEndsWith(1)).containsOnly(P3);
    }

    private void write(long at, int ticket, Outcome outcome, Integer... left) {
        calls.add(new WalletCall(
                ticket, List.of(1L, 2L), "", at, at + 5, outcome, left.length == 0 ? List.of() : both(left)));
    }

    private static WalletCall read(long at, Integer... log) {
        return new WalletCall(0, List.of(), "", at, at + 5, Outcome.ANSWERED, both(log));
    }

    private static List<Wallet> both(Integer... log) {
        return List.of(new Wallet(1, List.of(log), true), new Wallet(2, List.of(log), true));
    }

    private List<Violation.Promise> brokenIfItEndsWith(Integer... log) {
        return WalletChecker.check(calls, readings, read(100, log)).stream()
                .map(Violation::promise)
                .toList();
    }
}
