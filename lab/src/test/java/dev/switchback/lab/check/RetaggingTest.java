package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetaggingTest {
    private static final List<Retagging> AT_EPOCH_5 = List.of(new Retagging(5, 100));
    private static final long WRITTEN = Story.content(2);
    private static final Exchange WRITE =
            exchange(Kind.PUT, Exchange.ALWAYS, 10, 200, PackedVersions.of(1, 1), WRITTEN);

    @Test
    void onlyTheDeclaredEpochWithTheSameCounterAndContentIsExcused() {
        assertThat(violations(AT_EPOCH_5, read(5, 1, WRITTEN))).isEmpty();

        assertThat(violations(List.of(), read(5, 1, WRITTEN))).isNotEmpty();
        assertThat(violations(AT_EPOCH_5, read(6, 1, WRITTEN))).isNotEmpty();
        assertThat(violations(AT_EPOCH_5, read(5, 2, WRITTEN))).isNotEmpty();
        assertThat(violations(AT_EPOCH_5, read(5, 1, Story.content(1)))).isNotEmpty();
        assertThat(violations(AT_EPOCH_5, read(5, 0, Story.content(1)))).isNotEmpty();
    }

    @Test
    void onceTheLaterTagHasBeenShownTheEarlierOneIsNeitherShownNorMatched() {
        long earlier = PackedVersions.of(1, 1);
        for (Exchange stale : List.of(
                exchange(Kind.GET, Exchange.ALWAYS, 300, 200, earlier, WRITTEN),
                exchange(Kind.PUT, earlier, 300, 200, PackedVersions.of(5, 2), Story.content(3)))) {
            List<Exchange> history = Retagging.takeOut(AT_EPOCH_5, List.of(WRITE, read(5, 1, WRITTEN), stale));

            assertThat(Register.check(1, Story.content(1), history, List.of())).isNotEmpty();
        }
    }

    @Test
    void onlyAnEarlierTagMayFailToMatchAndOnlyAfterTheChange() {
        assertThat(violations(AT_EPOCH_5, unmatched(1, 200))).isEmpty();

        assertThat(violations(AT_EPOCH_5, unmatched(1, 50))).isNotEmpty();
        assertThat(violations(AT_EPOCH_5, unmatched(5, 200))).isNotEmpty();
    }

    @Test
    void anEpochIsTakenFromTheHistoryOnlyIfItFirstShowsAfterAnAlteration() {
        List<Exchange> history = List.of(WRITE, read(5, 1, WRITTEN));

        assertThat(Retagging.after(List.of(100L), history)).isEqualTo(AT_EPOCH_5);
        assertThat(Retagging.after(List.of(300L), history)).isEmpty();
        assertThat(Retagging.after(List.of(100L), List.of(WRITE, read(5, 2, WRITTEN))))
                .isEmpty();
    }

    @Test
    void aCounterThatBeginsAgainAfterADeleteIsNoRetagging() {
        List<Exchange> history = List.of(
                WRITE,
                exchange(Kind.DELETE, Exchange.ALWAYS, 50, 204, PackedVersions.of(1, 2), 0),
                exchange(Kind.PUT, Exchange.ALWAYS, 150, 201, PackedVersions.of(5, 1), Story.content(3)),
                read(5, 1, Story.content(3)));

        assertThat(Retagging.after(List.of(100L), history)).isEmpty();
        assertThat(Retagging.takeOut(AT_EPOCH_5, history)).isEqualTo(history);
    }

    private static List<Violation> violations(List<Retagging> retaggings, Exchange later) {
        return Register.check(1, Story.content(1), Retagging.takeOut(retaggings, List.of(WRITE, later)), List.of());
    }

    private static Exchange read(long epoch, long counter, long content) {
        return exchange(Kind.GET, Exchange.ALWAYS, 200, 200, PackedVersions.of(epoch, counter), content);
    }

    private static Exchange unmatched(long epoch, long sent) {
        return exchange(Kind.PUT, PackedVersions.of(epoch, 1), sent, 412, PackedVersions.NONE, Story.content(3));
    }

    private static Exchange exchange(Kind kind, long condition, long sent, int status, long version, long content) {
        long written = kind == Kind.GET ? 0 : content;
        return new Exchange(
                kind, 1, condition, written, sent, sent, sent + 10, status, version, content, 1, "original");
    }
}
