package dev.switchback.simulator;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** What happened in a run, in order. Its words are made only if somebody asks for them. */
final class Timeline {
    static final int NO_KEY = -1;

    private final LongSupplier clockNanos;
    private final List<Entry> entries = new ArrayList<>();

    private record Entry(long nanos, String who, int key, List<Object> words) {
        String line() {
            return String.format(Locale.ROOT, "%8.4f %-10s %s", nanos / 1e9, who, brief(words));
        }
    }

    Timeline(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    void note(Object... words) {
        noteOn(NO_KEY, words);
    }

    void noteOn(int key, Object... words) {
        entries.add(new Entry(clockNanos.getAsLong(), Scheduler.node().name(), key, Arrays.asList(words)));
    }

    List<String> lines() {
        return entries.stream().map(Entry::line).toList();
    }

    /** Leaves out the traffic of the other records. */
    List<String> lines(int key) {
        return entries.stream()
                .filter(entry -> entry.key() == NO_KEY || entry.key() == key)
                .map(Entry::line)
                .toList();
    }

    private static String brief(Object value) {
        return switch (value) {
            case null -> "-";
            case Collection<?> items
            when items.size() > 4 && items.stream().allMatch(Timeline::isOfSlice) ->
                items.stream().map(Timeline::brief).distinct().collect(Collectors.joining("|"));
            case Collection<?> items ->
                items.stream()
                        .map(Timeline::brief)
                        .filter(word -> !word.isEmpty())
                        .collect(Collectors.joining(" "));
            case Optional<?> maybe -> brief(maybe.orElse(null));
            case LockAttempt _, Duration _ -> "";
            case DatasetOrders orders ->
                "orders of "
                        + brief(orders.shards().stream()
                                .map(shard -> shard.epoch())
                                .toList());
            case Standing.Fence fence ->
                fence.epoch() + ":" + (fence.alone() ? "alone" : fence.authority() ? "authority" : "mirror");
            case Standing standing ->
                brief(standing.fences())
                        + (standing.valid() ? "" : ", not valid")
                        + (standing.reconciling() ? ", reconciling" : "");
            case Parcel parcel -> parcel.size() + " records";
            case Outbox.Taken taken -> brief(taken.parcel()) + " at " + brief(taken.epochs());
            case Sealed sealed -> "transaction " + sealed.seal().transaction();
            case Ranges.Range range -> "(" + brief(range.from()) + ", " + brief(range.upto()) + "]";
            case Ranges.Chunk chunk -> brief(chunk.parcel());
            case Contents.Digest digest -> digest.size() + " records";
            case Operation operation ->
                operation.kind() + " " + brief(operation.body() == null ? operation.key() : operation.body()) + " at "
                        + operation.epoch();
            case Answers answers -> brief(answers.replies());
            case DataReply.Served served -> "ok " + brief(served.results());
            case DataReply.Stale _ -> "stale";
            case DataReply.Failed(Problem problem) -> problem.status() + " " + problem.code();
            case RecordResult result -> brief(result.record()) + " version " + result.version();
            case Throwable failure -> String.valueOf(failure.getMessage());
            default -> value.toString();
        };
    }

    private static boolean isOfSlice(Object item) {
        return item instanceof Epoch || item instanceof Standing.Fence;
    }
}
