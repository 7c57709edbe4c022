package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The test keeps the time. */
class RecordLinesTest {
    private final RecordLines lines = new RecordLines(0);
    private long nowNanos;

    private Pending write(String key) {
        List<Operation> put = List.of(new Operation(Operation.Kind.PUT, List.of(key), new Epoch(1), "{}", null, null));
        return new Pending(
                put, List.of(List.of(key)), 2, nowNanos, new CompletableFuture<>(), new CompletableFuture<>());
    }

    private List<Pending> queue(String key, int writes) {
        List<Pending> queued = Stream.generate(() -> write(key)).limit(writes).toList();
        queued.forEach(lines::join);
        return queued;
    }

    private void pass(long millis) {
        nowNanos += millis * 1_000_000;
    }

    private void serve(List<Pending> group, long millis) {
        lines.hold(group, nowNanos);
        pass(millis);
        group.forEach(write -> lines.release(write, nowNanos));
    }

    private void serveByTens(List<Pending> writes, long millisEach) {
        for (int from = 0; from < writes.size(); from += 10) {
            serve(writes.subList(from, from + 10), 10 * millisEach);
        }
    }

    @Test
    void aLineThatWouldOutlastItsWritersIsClosedUntilItIsShorter() {
        List<Pending> writes = queue("hot", 900);
        serveByTens(writes.subList(0, 200), 5);
        assertThat(lines.hasRoomFor(write("hot"))).isFalse();
        assertThat(lines.hasRoomFor(write("cold"))).isTrue();

        serveByTens(writes.subList(200, 600), 5);
        assertThat(lines.hasRoomFor(write("hot"))).isTrue();
    }

    @Test
    void oneWaitForALockClosesNoLine() {
        List<Pending> writes = queue("hot", 500);
        serve(writes.subList(0, 1), 2_000);
        assertThat(lines.hasRoomFor(write("hot"))).isTrue();
    }

    @Test
    void aLongLineThatStandsStillIsClosedOnlyOnceOtherRecordsAreServed() {
        lines.hold(queue("locked", 2_000).subList(0, 1), nowNanos);
        pass(1_000);
        assertThat(lines.hasRoomFor(write("locked"))).isTrue();

        serve(queue("other", 1), 1);
        assertThat(lines.hasRoomFor(write("locked"))).isFalse();
    }
}
