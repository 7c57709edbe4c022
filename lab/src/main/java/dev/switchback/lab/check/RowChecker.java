package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a history of plain statements. The versions give a key's writes their order, as the server's clock does while
 * each held the row's lock. A statement that failed must have had no effect.
 */
public final class RowChecker {
    /** The longest time for which a key may have had some content. */
    private record Span(long from, long to) {}

    private final int key;
    private final Map<Long, List<Span>> spansByContent = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private RowChecker(int key) {
        this.key = key;
    }

    public static List<Violation> check(
            IntToLongFunction firstContent, int records, List<Exchange> exchanges, List<Snapshot> snapshots) {
        Map<Integer, List<Exchange>> byKey = exchanges.stream().collect(Collectors.groupingBy(Exchange::key));
        Stream<Violation> ofKeys = IntStream.rangeClosed(
                        1, byKey.keySet().stream().reduce(records, Math::max))
                .parallel()
                .mapToObj(key -> new RowChecker(key)
                        .check(firstContent.applyAsLong(key), byKey.getOrDefault(key, List.of()), snapshots))
                .flatMap(List::stream);
        return Stream.concat(Checker.unequalLayouts(snapshots), ofKeys).toList();
    }

    private List<Violation> check(long firstContent, List<Exchange> exchanges, List<Snapshot> snapshots) {
        replay(
                firstContent,
                exchanges.stream()
                        .filter(Exchange::acknowledgedWrite)
                        .sorted(Comparator.comparingLong(Exchange::version))
                        .toList());
        for (Exchange read : exchanges) {
            if (!read.acknowledgedWrite() && !read.failed() && !had(read.seen(), read.sent(), read.done())) {
                report(Promise.P2, read + " saw what the row did not hold then");
            }
        }
        for (Snapshot snapshot : snapshots) {
            if (snapshot.covers(key) && !had(snapshot.content(key), snapshot.from(), snapshot.to())) {
                report(Promise.P1, "at '" + snapshot.step() + "' it did not hold its last write");
            }
        }
        return violations;
    }

    private void replay(long firstContent, List<Exchange> writes) {
        long content = firstContent;
        long since = Long.MIN_VALUE;
        for (Exchange write : writes) {
            if (write.seen() != outcome(content, write.written())) {
                report(Promise.P1, write + " does not follow from the write before it");
            }
            spansOf(content).add(new Span(since, write.done()));
            content = write.seen();
            since = Math.max(since, write.sent());
        }
        spansOf(content).add(new Span(since, Long.MAX_VALUE));
    }

    private static long outcome(long before, long written) {
        long after = Content.ABSENT;
        for (Content.Part part : Content.Part.values()) {
            after |= part.of(part.of(written) == 0 ? before : written);
        }
        return written == Content.ABSENT ? Content.ABSENT : after;
    }

    private boolean had(long content, long from, long to) {
        return spansOf(content).stream().anyMatch(span -> span.from() <= to && from <= span.to());
    }

    private List<Span> spansOf(long content) {
        return spansByContent.computeIfAbsent(content, _ -> new ArrayList<>());
    }

    private void report(Promise promise, String evidence) {
        violations.add(Violation.ofKey(promise, key, evidence));
    }
}
