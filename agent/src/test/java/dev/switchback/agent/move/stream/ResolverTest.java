package dev.switchback.agent.move.stream;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Seals.State;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The old store has taken the transactions with odd numbers. Each look finds the next thing that the test has foreseen. */
class ResolverTest {
    private static final Epoch RUN = new Epoch(5);
    private static final Duration LONG = Duration.ofMinutes(1);

    private final Deque<Seals.InFlight> looks = new ArrayDeque<>();
    private final List<String> steps = new ArrayList<>();
    private StoreException ofRollForward;

    private final Decisions decisions = fake(
            Decisions.class,
            Map.of(
                    "decide",
                    given -> ((Seal) given[0]).transaction() % 2 == 1 ? Verdict.Yes.CONFIRMED : new Verdict.NotLanded(),
                    "recordsOf",
                    _ -> List.of()));
    private final Resolver resolver = new Resolver(0, "main-0", decisions, new Scripted(), new SealWatch());

    @Test
    void aLostCommitIsRolledForwardBeforeItsSlotIsReleased() {
        foresee(RUN, sealed(1, State.LOST, Duration.ZERO), sealed(2, State.LOST, Duration.ZERO));
        foresee(RUN);

        assertThat(resolver.drain(LONG)).isPresent();
        assertThat(steps).containsExactly("roll forward 1", "release 1 as a gap", "release 2");
    }

    @Test
    void aPreparedTransactionIsLeftToItsHolderAtFirst() {
        foresee(
                RUN,
                sealed(1, State.PREPARED, LONG),
                sealed(2, State.PREPARED, LONG),
                sealed(3, State.PREPARED, Duration.ZERO));
        foresee(RUN);

        assertThat(resolver.drain(LONG)).isPresent();
        assertThat(steps).containsExactly("commit 1", "roll back 2");
    }

    @Test
    void oneThatTheNewStoreRefusesKeepsItsSlotAndCallsForAReadmit() {
        ofRollForward = new StoreException(StoreException.Kind.REJECTED, "invalid_record", "it breaks a check", null);
        foresee(RUN, sealed(1, State.LOST, Duration.ZERO), sealed(3, State.PREPARED, LONG));

        assertThatThrownBy(() -> resolver.drain(LONG)).isSameAs(ofRollForward);
        assertThat(steps).containsExactly("roll forward 1", "readmit for 1", "commit 3");
        assertThat(resolver.trouble()).contains("it breaks a check");
    }

    @Test
    void aDrainWaitsForThoseThatWereSealedWhenItBeganAndForNoLaterOne() {
        foresee(RUN, sealed(1, State.OPEN, Duration.ZERO));
        foresee(RUN, sealed(1, State.OPEN, Duration.ZERO), sealed(2, State.OPEN, Duration.ZERO));
        foresee(RUN, sealed(2, State.OPEN, Duration.ZERO));

        assertThat(resolver.drain(LONG)).isPresent();
        assertThat(looks).isEmpty();
        assertThat(steps).isEmpty();
    }

    @Test
    void aDrainThatRunsOutOfPatienceSaysSo() {
        foresee(RUN, sealed(1, State.OPEN, Duration.ZERO));

        assertThat(resolver.drain(Duration.ZERO)).isEmpty();
    }

    @Test
    void theEmptySlotsOfAnotherRunEndNoDrain() {
        foresee(RUN, sealed(1, State.OPEN, Duration.ZERO));
        foresee(new Epoch(6));
        assertThatThrownBy(() -> resolver.drain(LONG)).hasMessageContaining("restarted");

        looks.add(new Seals.InFlight(RUN, List.of(), List.of(), 0));
        assertThatThrownBy(() -> resolver.drain(LONG)).hasMessageContaining("restarted");
    }

    private void foresee(Epoch admittedAt, Seals.Unfinished... transactions) {
        looks.add(new Seals.InFlight(admittedAt, List.of(admittedAt), List.of(transactions), 0));
    }

    private static Seals.Unfinished sealed(long number, State state, Duration age) {
        return new Seals.Unfinished(new Seal(RUN, number, List.of()), state, age, "");
    }

    private final class Scripted implements Seals {
        @Override
        public String pass() {
            throw new AssertionError("a resolver seals nothing");
        }

        @Override
        public InFlight look() {
            return looks.remove();
        }

        @Override
        public List<InFlight> lookAt(List<Integer> links) {
            throw new AssertionError("a drain asks about its own link");
        }

        @Override
        public void finish(Unfinished prepared, boolean landed) {
            steps.add((landed ? "commit " : "roll back ") + prepared.seal().transaction());
        }

        @Override
        public void rollForward(Unfinished lost, Iterable<Parcel> records) {
            steps.add("roll forward " + lost.seal().transaction());
            if (ofRollForward != null) {
                throw ofRollForward;
            }
        }

        @Override
        public void release(Unfinished lost, boolean rolledForward) {
            steps.add("release " + lost.seal().transaction() + (rolledForward ? " as a gap" : ""));
        }

        @Override
        public void askForReadmit(Unfinished lost) {
            steps.add("readmit for " + lost.seal().transaction());
        }
    }
}
