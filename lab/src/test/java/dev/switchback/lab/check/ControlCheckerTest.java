package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.ControlCall;
import dev.switchback.lab.history.ControlCall.Outcome;
import dev.switchback.lab.history.ControlCall.Read;
import dev.switchback.lab.history.ControlCall.Write;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ControlCheckerTest {
    @Test
    void aReadThatOverlapsAWriteMayShowEitherValue() {
        assertThat(check(new Write(2, Outcome.COMMITTED, 10, 20), new Read(1, 11, 12), new Read(2, 13, 14)))
                .isEmpty();
    }

    @Test
    void aReadAfterACommitMustShowIt() {
        assertThat(check(new Write(2, Outcome.COMMITTED, 10, 20), new Read(1, 21, 22)))
                .hasSize(1);
    }

    @Test
    void aCommandInDoubtMayTakeEffectLateButOnlyOnce() {
        Write inDoubt = new Write(2, Outcome.UNKNOWN, 10, 20);
        Write later = new Write(3, Outcome.COMMITTED, 30, 40);

        assertThat(check(inDoubt, later, new Read(2, 50, 51))).isEmpty();
        assertThat(check(inDoubt, new Read(2, 21, 22), later, new Read(2, 50, 51)))
                .hasSize(1);
    }

    @Test
    void aCommandThatWasNotCommittedNeverShows() {
        assertThat(check(new Write(2, Outcome.NOT_COMMITTED, 10, 20), new Read(2, 21, 22)))
                .hasSize(1);
    }

    private static List<Violation> check(ControlCall... calls) {
        return ControlChecker.check(Stream.concat(Stream.of(new Write(1, Outcome.COMMITTED, 0, 1)), Stream.of(calls))
                .toList());
    }
}
