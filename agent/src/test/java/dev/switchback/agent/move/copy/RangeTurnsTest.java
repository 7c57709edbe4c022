package dev.switchback.agent.move.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Ranges.Range;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeTurnsTest {
    private long nanos;
    private final RangeTurns turns = new RangeTurns(1, 3, () -> nanos);

    @Test
    void aWorkerTakesItsOwnRangesAndThenThoseThatStandStill() {
        List<Range> untouched =
                IntStream.rangeClosed(1, 6).mapToObj(id -> range(id, 0)).toList();
        assertThat(turns.due(untouched)).extracting(Range::id).containsExactly(1, 4);

        nanos += Duration.ofSeconds(1).toNanos();

        assertThat(turns.due(untouched)).extracting(Range::id).containsExactly(1, 4, 6, 3, 5, 2);
    }

    @Test
    void itLeavesEvenItsOwnForAsLongAsAnotherAdvancesIt() {
        for (int done = 1; done < 5; done++) {
            assertThat(turns.due(List.of(range(1, done)))).isEmpty();
            nanos += Duration.ofSeconds(1).toNanos();
        }

        assertThat(turns.due(List.of(range(1, 4)))).hasSize(1);
    }

    private static Range range(int id, long done) {
        return new Range(id, List.of(String.valueOf(done)), null, done, 1, Epoch.NONE);
    }
}
