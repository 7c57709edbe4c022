package dev.switchback.lab.check;

import static dev.switchback.lab.check.Story.content;
import static dev.switchback.lab.check.Violation.Promise.P1;
import static dev.switchback.lab.check.Violation.Promise.P2;
import static dev.switchback.lab.check.Violation.Promise.P3;
import static dev.switchback.lab.check.Violation.Promise.P4;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import org.junit.jupiter.api.Test;

class SearchCheckerTest {
    private final Story story = new Story();

    @Test
    void aSuspendedIndexMayLackOnlyWhatWasAcknowledgedSinceAndMayNotAnswerWithoutIt() {
        story.put(2, 10, 20).answered(200, 1);
        story.put(3, 25, 40).answered(200, 2);
        story.stored(50, content(2));
        story.suspendedSince(30);
        assertThat(story.brokenBySearches()).isEmpty();

        story.search(content(2), 50, 60);
        story.stored(50, content(1));
        story.suspendedSince(30);
        assertThat(story.brokenBySearches()).containsExactly(P2, P1);
    }

    @Test
    void aWriteInFlightMayShowOrNot() {
        story.put(2, 10, 40).answered(200, 1);
        story.search(content(1), 11, 15);
        story.search(content(2), 16, 30);
        story.search(content(1), 20, 35);
        story.search(content(2), 41, 45);
        story.stored(50, content(2));
        assertThat(story.brokenBySearches()).isEmpty();
    }

    @Test
    void aReadByKeyMayBeAheadOfTheIndex() {
        story.put(2, 10, 40).answered(200, 1);
        story.read(2, 1, 11, 15);
        story.search(content(1), 20, 25);
        assertThat(story.brokenBySearches()).isEmpty();
    }

    @Test
    void aSearchMissesAnAcknowledgedWrite() {
        story.put(2, 10, 20).answered(200, 1);
        story.search(content(1), 21, 30);
        assertThat(story.brokenBySearches()).containsExactly(P2);
    }

    @Test
    void aSearchShowsADeletedRecord() {
        story.delete(10, 20).answered(204, 1);
        story.search(content(1), 21, 30);
        assertThat(story.brokenBySearches()).containsExactly(P2);
    }

    @Test
    void aSearchMissesARecordThatWasMadeAgain() {
        story.delete(10, 20).answered(204, 1);
        story.put(2, 30, 40).answered(201, 2);
        story.search(Content.ABSENT, 25, 35);
        story.search(Content.ABSENT, 41, 50);
        assertThat(story.brokenBySearches()).containsExactly(P2);
    }

    @Test
    void theOldLayoutShowsLessThanTheNewOneDid() {
        story.put(2, 10, 90).answered(200, 1);
        story.search(content(2), 20, 30).servedBy("new", 2);
        story.search(content(1), 40, 50).servedBy("original", 3);
        assertThat(story.brokenBySearches()).containsExactly(P3);
    }

    @Test
    void aSearchShowsAWriteThatWasRefusedOrNotYetSent() {
        story.put(2, 10, 20).answered(503);
        story.put(3, 50, 60).answered(200, 1);
        story.search(content(2), 21, 30);
        story.search(content(3), 31, 40);
        assertThat(story.brokenBySearches()).containsExactly(P1, P1);
    }

    @Test
    void writesInDoubtMayShowLate() {
        story.patchName(2, 10, 20);
        story.delete(10, 20);
        story.put(3, 30, 40).answered(200, 1);
        story.search(content(2, 3), 50, 60);
        story.search(Content.ABSENT, 70, 80);
        assertThat(story.brokenBySearches()).isEmpty();
    }

    @Test
    void aWriteInDoubtThatWasOverwrittenExcusesNothing() {
        story.put(2, 10, 20);
        story.read(2, 1, 21, 25);
        story.put(3, 30, 40).answered(200, 2);
        story.search(content(2), 50, 60);
        assertThat(story.brokenBySearches()).containsExactly(P2);
    }

    @Test
    void aFailedSearchShowsNothing() {
        story.search(Content.ABSENT, 10, 20).answered(503);
        assertThat(story.brokenBySearches()).isEmpty();
    }

    @Test
    void aSearchIsServedAtAnOldEpoch() {
        story.search(content(1), 10, 20).servedBy("new", 2);
        story.search(content(1), 30, 40).servedBy("original", 1);
        assertThat(story.brokenBySearches()).containsExactly(P4);
    }

    @Test
    void anIndexAtRestIsBehindLacksADocumentOrHasOneTooMany() {
        story.put(2, 10, 20).answered(200, 1);
        story.stored(30, content(1));
        story.stored(30, Content.ABSENT);
        story.stored(30, content(2), content(7));
        assertThat(story.brokenBySearches()).containsExactly(P1, P1, P1);
    }
}
