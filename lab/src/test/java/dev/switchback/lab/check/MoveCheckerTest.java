package dev.switchback.lab.check;

import static dev.switchback.lab.check.Story.content;
import static dev.switchback.lab.check.Violation.Promise.P1;
import static dev.switchback.lab.check.Violation.Promise.P2;
import static dev.switchback.lab.check.Violation.Promise.P4;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a history may show once the layouts are in two stores, and what it still may not. */
class MoveCheckerTest {
    private final Story story = new Story();

    @BeforeEach
    void move() {
        story.moving();
    }

    @Test
    void aWriteInFlightMayBeInOneStoreAndNotYetInTheOther() {
        story.put(2, 10, 50).answered(200, 1);
        story.storedUnderLoad(20, content(2));
        story.storedUnderLoad(30, content(1));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void anAcknowledgedWriteMustBeInEachStore() {
        story.put(2, 10, 20).answered(200, 1);
        story.storedUnderLoad(30, content(2));
        story.storedUnderLoad(30, content(1));
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void aSuspendedStoreMayLackOnlyWhatWasAcknowledgedSince() {
        story.put(2, 10, 20).answered(200, 1);
        story.put(3, 25, 40).answered(200, 2);
        story.storedUnderLoad(50, content(2));
        story.suspendedSince(30);
        assertThat(story.broken()).isEmpty();

        story.storedUnderLoad(50, content(1));
        story.suspendedSince(30);
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void whatAReadShowedMustBeInEachStore() {
        story.put(2, 10, 20);
        story.read(2, 1, 30, 40);
        story.storedUnderLoad(50, content(1));
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void aLaterDeleteDoesNotExcuseAMissingRecord() {
        story.storedUnderLoad(10, Content.ABSENT);
        story.delete(20, 30).answered(204, 1);
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void aWriteInDoubtMayShowInAStoreAndBeLostByADetach() {
        story.put(2, 10, 20);
        story.storedUnderLoad(30, content(2));
        story.read(1, 0, 40, 50);
        story.stored(60, content(1));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aWriteInDoubtMayTakeEffectMuchLater() {
        story.put(2, 10, 20);
        story.read(1, 0, 30, 40);
        story.read(2, 1, 9000, 9010);
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aWriteThatWasNotAppliedNeverShowsInTheOldStore() {
        story.put(2, 10, 50).answered(503);
        story.storedUnderLoad(20, content(2));
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void noStoreEverHoldsAWriteThatIsRefused() {
        story.put(2, 10, 50).answered(503);
        story.put(3, 10, 50).answered(422);
        assertThat(story.broken()).isEmpty();

        story.storedUnderLoad(20, content(2));
        story.storedUnderLoad(20, content(3));
        assertThat(story.broken()).containsExactly(P1, P1);
    }

    @Test
    void aWriteThatWasNotAppliedIsNeverRead() {
        story.put(2, 10, 50).answered(503);
        story.read(2, 1, 20, 30);
        assertThat(story.broken()).containsOnly(P1);
    }

    @Test
    void aMisfitUsesUpNoVersion() {
        story.put(2, 10, 20).answered(422);
        story.read(1, 2, 30, 40);
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void aMisfitIsGoneOnceItIsRefused() {
        story.put(2, 10, 20).answered(422);
        story.storedUnderLoad(30, content(2));
        assertThat(story.broken()).containsExactly(P1);
    }

    @Test
    void aMisfitIsNeverRead() {
        story.put(2, 10, 50).answered(422);
        story.read(2, 1, 20, 30);
        assertThat(story.broken()).containsOnly(P1);
    }

    @Test
    void aRefusedDeleteRemovesNothing() {
        story.delete(10, 20).answered(422);
        story.get(30, 40).answered(404);
        assertThat(story.broken()).containsExactly(P2);
    }

    @Test
    void storesOfDifferentSizesAreComparedKeyByKey() {
        long[] keysOneAndTwo = {0, content(1), content(2)};
        assertThat(Snapshot.disagreements(List.of(
                        new Snapshot("old", 0, 1, true, 0, 0, keysOneAndTwo, List.of()),
                        new Snapshot("new", 0, 2, true, 0, 0, new long[] {0, content(2), content(4)}, List.of()),
                        new Snapshot("new", 1, 2, true, 0, 0, new long[] {content(1)}, List.of()))))
                .containsExactly(4L);
    }

    /** From 3 shards to 5, keys 1 and 49 share their old slice but not their link. Key 241 shares both with key 1. */
    @Test
    void eachLinkIsFencedByItself() {
        Checker checker = new Checker(key -> content(1), 241, 3, 5);
        Exchange cutOver = read(1, 10, "moved", 3);
        assertThat(checker.check(List.of(cutOver, read(49, 20, "original", 2)), List.of()))
                .isEmpty();
        assertThat(checker.check(List.of(cutOver, read(241, 20, "original", 2)), List.of()))
                .extracting(Violation::promise)
                .containsExactly(P4);
    }

    private static Exchange read(int key, long at, String layout, int epoch) {
        return new Exchange(
                Kind.GET,
                key,
                Exchange.ALWAYS,
                0,
                at,
                at,
                at + 1,
                200,
                PackedVersions.FIRST,
                content(1),
                epoch,
                layout);
    }
}
