package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds requests and snapshots against P1 to P4.
 *
 * @param firstContent each key's {@link Content} before the load
 * @param records keys up to this one were loaded; the load inserts those above
 */
public record Checker(IntToLongFunction firstContent, int records, int shards) {
    public List<Violation> check(List<Exchange> exchanges, List<Snapshot> snapshots) {
        Map<Integer, List<Exchange>> byKey = exchanges.stream().collect(Collectors.groupingBy(Exchange::key));
        Map<Integer, List<Snapshot>> byShard = snapshots.stream().collect(Collectors.groupingBy(Snapshot::shard));
        int lastKey = Stream.of(
                        Stream.of(records),
                        byKey.keySet().stream(),
                        snapshots.stream().map(snapshot -> snapshot.contents().length * shards))
                .flatMap(Function.identity())
                .reduce(0, Math::max);

        List<Violation> violations = new ArrayList<>();
        for (Snapshot snapshot : snapshots) {
            for (long key : snapshot.unequalKeys()) {
                violations.add(Violation.ofKey(
                        Promise.P1, key, "at '" + snapshot.step() + "' its layouts differed, or it had a stray row"));
            }
        }
        violations.addAll(IntStream.rangeClosed(1, lastKey)
                .parallel()
                .mapToObj(key -> checkKey(
                        key, byKey.getOrDefault(key, List.of()), byShard.getOrDefault(key % shards, List.of())))
                .flatMap(List::stream)
                .toList());

        Slicing slicing = new Slicing(
                List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, null);
        Map<SliceId, List<Exchange>> bySlice = new HashMap<>();
        byKey.forEach((key, ofKey) -> ofKey.stream()
                .filter(Exchange::succeeded)
                .forEach(
                        bySlice.computeIfAbsent(slicing.sliceOf(List.of(key.toString())), slice -> new ArrayList<>())
                                ::add));
        violations.addAll(bySlice.values().parallelStream()
                .map(Fencing::check)
                .flatMap(List::stream)
                .toList());
        return violations;
    }

    private List<Violation> checkKey(int key, List<Exchange> exchanges, List<Snapshot> snapshots) {
        List<Glimpse> stored = snapshots.stream()
                .<Glimpse>map(snapshot -> new Glimpse.Stored(
                        snapshot.step(), snapshot.from(), snapshot.to(), snapshot.content(key / shards)))
                .toList();
        return Register.check(key, firstContent.applyAsLong(key), exchanges, stored);
    }
}
