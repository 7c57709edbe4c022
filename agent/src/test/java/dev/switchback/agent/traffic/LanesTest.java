package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Lanes run only when the test says so, so each schedule is exact. */
class LanesTest {
    private static final DataReply DONE = new DataReply.Served(List.of());

    private final Deque<Runnable> opened = new ArrayDeque<>();
    private final List<String> groups = new ArrayList<>();
    private Predicate<Pending> answerLater = pending -> false;
    private Executor threads = opened::add;
    private Runnable duringNextGroup = () -> {};

    private Lanes lanes = lanesSharing(2);

    private Lanes lanesSharing(int mostGroups) {
        return new Lanes(() -> 2, mostGroups, Duration.ZERO, lane -> threads.execute(lane), this::run);
    }

    private void run(List<Pending> group) {
        groups.add(group.stream()
                .map(pending -> pending.keys().stream().map(List::getFirst).collect(Collectors.joining("+")))
                .collect(Collectors.joining(" ")));
        Runnable during = duringNextGroup;
        duringNextGroup = () -> {};
        during.run();
        group.stream().filter(answerLater.negate()).forEach(pending -> pending.answer(DONE));
    }

    private Pending write(String... keys) {
        Pending pending = Pending.of(Stream.of(keys)
                .map(key -> new Operation(Operation.Kind.PUT, List.of(key), new Epoch(1), "{}", null, null))
                .toList());
        lanes.submit(pending);
        return pending;
    }

    private void runLanes() {
        while (!opened.isEmpty()) {
            opened.removeFirst().run();
        }
    }

    @Test
    void waitingWritesCommitTogetherAndABatchAlone() {
        write("a");
        write("b");
        write("c", "d");
        write("e");
        runLanes();
        assertThat(groups).containsExactly("a b e", "c+d");
    }

    @Test
    void foldedWritesAllGoInOneGroupWhileTheirRepliesAreSmall() {
        assertThat(sizesOfFoldedGroups(100)).containsExactly(1, 600);
    }

    @Test
    void theyGoInSeveralWhereTheirRepliesWouldBeTooLargeTogether() {
        assertThat(sizesOfFoldedGroups(16 << 10)).hasSizeGreaterThan(10).allMatch(size -> size * (16 << 10) < 1 << 20);
    }

    private List<Integer> sizesOfFoldedGroups(int recordBytes) {
        List<Integer> sizes = new ArrayList<>();
        DataReply reply = new DataReply.Served(List.of(
                new RecordResult(RecordResult.Outcome.UPDATED, null, Version.parse("1.1"), "x".repeat(recordBytes))));
        lanes = new Lanes(() -> 2, () -> true, 2, Duration.ZERO, Tick.NONE, opened::add, group -> {
            for (int more = sizes.isEmpty() ? 600 : 0; more > 0; more--) {
                write("hot");
            }
            sizes.add(group.size());
            group.forEach(pending -> pending.answer(reply));
        });
        write("hot");
        runLanes();
        return sizes;
    }

    @Test
    void writesGoSinglyForAsLongAsTheyAreToldTo() {
        for (Duration time : List.of(Duration.ofHours(1), Duration.ZERO)) {
            lanes.goSingly(time);
            write("a");
            write("b");
            write("a");
            runLanes();
        }
        assertThat(groups).containsExactly("a", "b", "a", "a b a");
    }

    @Test
    void writesThatComeTogetherWakeOneLaneAndWhatItLeavesWakesAnother() {
        write("a");
        write("b");
        write("c", "d");
        assertThat(opened).hasSize(1);

        duringNextGroup = () -> {
            runLanes();
            groups.add("the first ends");
        };
        runLanes();
        assertThat(groups).containsExactly("a b", "c+d", "the first ends");
    }

    @Test
    void pastItsShareOfAServerWritesGatherBehindASlowGroupAndABatchGoesBesideIt() {
        lanes = lanesSharing(1);
        write("a");
        duringNextGroup = () -> {
            for (String keys : List.of("b", "c d", "e")) {
                write(keys.split(" "));
                runLanes();
            }
            groups.add("the first ends");
        };
        runLanes();
        assertThat(groups).containsExactly("a", "c+d", "the first ends", "b e");
    }

    @Test
    void aHotRecordDoesNotMakeAGroupLong() {
        for (int i = 0; i < 6; i++) {
            write("hot");
        }
        write("cold");
        runLanes();
        assertThat(groups).containsExactly("hot hot hot hot cold", "hot hot");
    }

    @Test
    void aRecordThatFallsBehindCatchesUpAloneButNotPastABatch() {
        write("hot");
        write("cold");
        for (int i = 0; i < 11; i++) {
            write("hot");
        }
        write("hot", "other");
        write("hot");
        runLanes();
        assertThat(groups).containsExactly("hot ".repeat(12).strip(), "cold", "hot+other", "hot");
    }

    @Test
    void aRecordIsNeverInTwoLanes() {
        write("a");
        duringNextGroup = () -> {
            write("a");
            write("b");
            runLanes();
        };
        runLanes();
        assertThat(groups).containsExactly("a", "b", "a");
    }

    @Test
    void aWriteThatWaitsApartHoldsUpOnlyItsOwnRecord() {
        Pending locked = write("a");
        answerLater = locked::equals;
        runLanes();
        Pending behind = write("a");
        Pending other = write("b");
        runLanes();
        assertThat(other.reply()).isDone();
        assertThat(behind.reply()).isNotDone();

        locked.answer(DONE);
        runLanes();
        assertThat(behind.reply()).isDone();
    }

    @Test
    void aRecordStaysTakenUntilTheLastOfItsWritesThatWaitApartHasEnded() {
        List<Pending> locked = List.of(write("a"), write("a"));
        answerLater = locked::contains;
        runLanes();
        Pending behind = write("a");

        locked.getFirst().answer(DONE);
        runLanes();
        assertThat(behind.reply()).isNotDone();

        locked.getLast().answer(DONE);
        runLanes();
        assertThat(behind.reply()).isDone();
    }

    @Test
    void aWriteThatAStoppingAgentRefusesIsNotSentByALaneThatStillRuns() {
        write("a");
        threads = _ -> {
            throw new RejectedExecutionException();
        };
        duringNextGroup = () -> assertThatThrownBy(() -> write("b")).isInstanceOf(RejectedExecutionException.class);
        runLanes();
        assertThat(groups).containsExactly("a");
    }

    @Test
    void aRequestThatWaitedTooLongIsRefusedAndNeverSent() {
        Pending old = new Pending(
                List.of(),
                List.of(),
                0,
                System.nanoTime() - Duration.ofMinutes(1).toNanos(),
                new CompletableFuture<>(),
                new CompletableFuture<>());
        lanes.submit(old);
        lanes.expire();
        runLanes();
        assertThat(groups).isEmpty();
        assertThat(((DataReply.Failed) old.reply().join()).problem().status()).isEqualTo(503);
    }
}
