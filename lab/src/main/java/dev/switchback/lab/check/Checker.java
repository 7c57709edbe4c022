package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.data.RecordKeys;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.SliceId;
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
 * @param newShards those of the store that the dataset moves to, or 0. Each link then has slices of its own.
 */
public record Checker(IntToLongFunction firstContent, int records, int shards, int newShards, RecordKeys keys) {
    public Checker(IntToLongFunction firstContent, int records, int shards, int newShards) {
        this(firstContent, records, shards, newShards, RecordKeys.NUMBERS);
    }

    /** For a dataset that stays in its store. */
    public Checker(IntToLongFunction firstContent, int records, int shards) {
        this(firstContent, records, shards, 0);
    }

    public List<Violation> check(List<Exchange> exchanges, List<Snapshot> snapshots) {
        Map<Integer, List<Exchange>> byKey = exchanges.stream().collect(Collectors.groupingBy(Exchange::key));
        int lastKey = Stream.of(
                        Stream.of(records),
                        byKey.keySet().stream(),
                        snapshots.stream().map(Snapshot::lastKey))
                .flatMap(Function.identity())
                .reduce(0, Math::max);

        List<Violation> violations = new ArrayList<>(unequalLayouts(snapshots).toList());
        violations.addAll(IntStream.rangeClosed(1, lastKey)
                .parallel()
                .mapToObj(key -> Register.check(
                        key,
                        firstContent.applyAsLong(key),
                        byKey.getOrDefault(key, List.of()),
                        snapshots.stream()
                                .filter(snapshot -> snapshot.covers(key))
                                .toList()))
                .flatMap(List::stream)
                .toList());

        Slicing slicing = slicing();
        Map<SliceId, List<Exchange>> bySlice = new HashMap<>();
        byKey.forEach((key, ofKey) -> ofKey.stream()
                .filter(Exchange::succeeded)
                .forEach(
                        bySlice.computeIfAbsent(slicing.sliceOf(List.of(keys.of(key))), slice -> new ArrayList<>())
                                ::add));
        violations.addAll(bySlice.values().parallelStream()
                .map(Fencing::check)
                .flatMap(List::stream)
                .toList());
        return violations;
    }

    static Stream<Violation> unequalLayouts(List<Snapshot> snapshots) {
        return snapshots.stream()
                .flatMap(snapshot -> snapshot.unequalKeys().stream()
                        .map(key -> Violation.ofKey(
                                Promise.P1,
                                key,
                                "at '" + snapshot.step() + "' its layouts differed, or it had a stray row")));
    }

    /** In a move, that of the links. */
    public Slicing slicing() {
        return keys.slicing(shards).towards(newShards > 0 ? keys.slicing(newShards) : null);
    }
}
