package dev.switchback.agent.move.stream;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How a holder ends its transaction, for each thing that the two stores may say. */
class RoutedHolderTest {
    private static final Epoch EPOCH = new Epoch(5);
    private static final Sealed SEALED = new Sealed(new Seal(EPOCH, 77, List.of(EPOCH)), List.of());
    private static final Verdict MISFIT = new Verdict.No(Verdict.Cause.MISFIT, "23514", "salary 900 is too high");

    private final StoreException silence = new StoreException(Kind.LOST, "outcome_unknown", "it broke", null);
    private final Map<String, Object> answers = new HashMap<>();
    private final List<String> calls = new ArrayList<>();
    private final Commit commit = new Commit(
            "main-0",
            fake(Decisions.class, scripted("land", "decide")),
            fake(Fences.class, scripted("mirrorEpochs")),
            null,
            () -> {},
            Thread::startVirtualThread);

    @Test
    void itCommitsOnlyAfterAYes() {
        assertThat(outcome(Map.of("land", Verdict.Yes.CONFIRMED))).isNull();
        assertThat(calls).containsExactly("land", "commit");
    }

    @Test
    void aCommitThatFailsAfterAYesHasAnUnknownOutcome() {
        StoreException refused = new StoreException(Kind.CONTENDED, "contended", "it is busy", null);

        assertThat(outcome(Map.of("land", Verdict.Yes.CONFIRMED, "commit", refused))
                        .kind())
                .isEqualTo(Kind.LOST);
    }

    @Test
    void aYesThatAnotherMoveHasNotConfirmedIsCommittedButNotAcknowledged() {
        assertThat(outcome(Map.of("land", new Verdict.Yes("payroll is behind"))).kind())
                .isEqualTo(Kind.LOST);
        assertThat(calls).containsExactly("land", "commit");
    }

    @Test
    void aRefusalIsFinalThoughTheRollbackFailsAndOnlyItsWriterHearsTheReason() {
        StoreException refusal = outcome(Map.of("land", MISFIT, "rollBack", silence));

        assertThat(refusal.kind()).isEqualTo(Kind.REJECTED);
        assertThat(refusal.writersMessage()).contains("salary 900");
        assertThat(refusal.getMessage()).doesNotContain("salary 900");
        assertThat(calls).containsExactly("land", "rollBack");
        assertThat(commit.trouble()).isEmpty();
    }

    @Test
    void afterSilenceItAsksForTheDecisionAndNeverLandsAgain() {
        assertThat(outcome(Map.of("land", silence, "decide", Verdict.Yes.CONFIRMED)))
                .isNull();
        assertThat(calls).containsExactly("land", "decide", "commit");
    }

    @Test
    void theNoThatFollowsSilenceCountsOnlyIfTheTransactionWasStillOpen() {
        assertThat(outcome(Map.of("land", silence, "decide", new Verdict.NotLanded()))
                        .kind())
                .isEqualTo(Kind.UNREACHABLE);
        assertThat(outcome(Map.of("rollBack", silence)).kind()).isEqualTo(Kind.LOST);
    }

    @Test
    void withNoDecisionItLeavesTheSlotToTheResolver() {
        assertThat(outcome(Map.of("land", silence, "decide", silence)).kind()).isEqualTo(Kind.LOST);
        assertThat(calls).containsExactly("land", "decide", "leaveInDoubt");
    }

    @Test
    void anOldStoreThatTakesNoWritesIsInTroubleUntilItTakesOne() {
        StoreException full = new StoreException(Kind.FAILED, StoreException.REFUSES_WRITES, "it is full", null);

        assertThat(outcome(Map.of("land", full)).kind()).isEqualTo(Kind.UNREACHABLE);
        assertThat(commit.trouble()).contains("main-0: it is full");
        assertThat(outcome(Map.of("land", Verdict.Yes.CONFIRMED))).isNull();
        assertThat(commit.trouble()).isEmpty();
    }

    @Test
    void theOldStoreVouchesOnlyForTheSlicesThatItMirrorsAtThoseEpochs() {
        answers.put("mirrorEpochs", List.of(EPOCH, Epoch.NONE));
        assertThat(commit.vouch(List.of(EPOCH, Epoch.NONE)).join()).isTrue();
        assertThat(commit.vouch(List.of(EPOCH, EPOCH)).join()).isFalse();
        assertThat(commit.vouch(List.of(new Epoch(4), Epoch.NONE)).join()).isFalse();

        answers.put("mirrorEpochs", silence);
        assertThat(commit.vouch(List.of(EPOCH, Epoch.NONE)).join()).isFalse();
    }

    /** Null if it may be acknowledged. */
    private StoreException outcome(Map<String, Object> given) {
        answers.putAll(given);
        Map<String, Function<Object[], Object>> ofHeld = new HashMap<>(scripted("commit", "rollBack", "leaveInDoubt"));
        ofHeld.put("sealed", _ -> SEALED);
        ofHeld.put("awaiting", landing -> ((Supplier<?>) landing[0]).get());
        try {
            new RoutedHolder(commit, new Distance(1)).commit(fake(Held.class, ofHeld));
            return null;
        } catch (StoreException e) {
            return e;
        }
    }

    private Map<String, Function<Object[], Object>> scripted(String... names) {
        return Stream.of(names).collect(Collectors.toMap(name -> name, name -> _ -> {
            calls.add(name);
            if (answers.get(name) instanceof StoreException failure) {
                throw failure;
            }
            return answers.get(name);
        }));
    }
}
