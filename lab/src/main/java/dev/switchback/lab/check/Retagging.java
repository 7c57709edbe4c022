package dev.switchback.lab.check;

import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * DDL has changed how every record reads, so each is shown under a fresh epoch with the counter that it had.
 *
 * @param since when the DDL began, by {@link System#nanoTime}. From then on an earlier tag may fail to match.
 */
public record Retagging(long epoch, long since) {

    /** The history as it would be had the records kept their tags. It excuses no change of content or of a counter, and no tag that goes back. */
    public static List<Exchange> takeOut(List<Retagging> retaggings, List<Exchange> exchanges) {
        if (retaggings.isEmpty()) {
            return exchanges;
        }
        List<Exchange> judged = exchanges.stream()
                .filter(exchange -> retaggings.stream().noneMatch(retagging -> retagging.outdated(exchange)))
                .toList();
        return byKey(judged).stream()
                .flatMap(ofKey -> withFirstTags(retaggings, ofKey).stream())
                .toList();
    }

    /**
     * For a caller that knows only when each DDL began, since faults keep it from asking the stores. A DDL's epochs are
     * those that records first show before the next one begins, or else the first that they show afterwards.
     */
    public static List<Retagging> after(List<Long> alterations, List<Exchange> exchanges) {
        Map<Long, Long> firstShown = firstShown(exchanges);
        List<Retagging> found = new ArrayList<>();
        for (long since : alterations) {
            long next = alterations.stream()
                    .filter(other -> other > since)
                    .min(Long::compare)
                    .orElse(Long.MAX_VALUE);
            List<Map.Entry<Long, Long>> later = firstShown.entrySet().stream()
                    .filter(shown -> shown.getValue() >= since)
                    .sorted(Map.Entry.comparingByValue())
                    .toList();
            later.stream()
                    .filter(shown -> shown.equals(later.getFirst()) || shown.getValue() < next)
                    .forEach(shown -> found.add(new Retagging(shown.getKey(), since)));
        }
        return found;
    }

    /** When each epoch was first seen on a record that had had the same counter under an earlier one. */
    private static Map<Long, Long> firstShown(List<Exchange> exchanges) {
        Map<Long, Long> shown = new HashMap<>();
        for (List<Exchange> ofKey : byKey(exchanges)) {
            Map<Long, Long> firstTags = firstTags(ofKey);
            ofKey.stream()
                    .filter(exchange -> !exchange.isWrite() && exchange.version() >= PackedVersions.FIRST)
                    .filter(read -> firstTags.getOrDefault(read.version(), read.version()) < read.version())
                    .forEach(read -> shown.merge(PackedVersions.epoch(read.version()), read.done(), Math::min));
        }
        return shown;
    }

    private static Collection<List<Exchange>> byKey(List<Exchange> exchanges) {
        return exchanges.stream().collect(Collectors.groupingBy(Exchange::key)).values();
    }

    /**
     * The first tag of each version that may be another's under a later epoch. A counter begins again once its tombstone has been
     * collected, so only neighbours count, and neither a write's own version nor one that follows a delete.
     */
    private static Map<Long, Long> firstTags(List<Exchange> ofKey) {
        Map<Long, Kind> written = new HashMap<>();
        ofKey.stream()
                .filter(exchange -> exchange.isWrite() && exchange.status() / 100 == 2)
                .forEach(write -> written.put(write.version(), write.kind()));
        long[] versions = ofKey.stream()
                .flatMapToLong(exchange -> LongStream.of(exchange.version(), exchange.condition()))
                .filter(version -> version >= PackedVersions.FIRST)
                .distinct()
                .sorted()
                .toArray();
        Map<Long, Long> first = new HashMap<>();
        for (int i = 1; i < versions.length; i++) {
            long earlier = versions[i - 1];
            if (PackedVersions.counter(earlier) == PackedVersions.counter(versions[i])
                    && !written.containsKey(versions[i])
                    && written.get(earlier) != Kind.DELETE) {
                first.put(versions[i], first.getOrDefault(earlier, earlier));
            }
        }
        return first;
    }

    /** Whether the earlier tag was shown or matched for a request that was sent once the later one had been shown. */
    private static boolean wentBack(List<Exchange> ofKey, long later, long earlier) {
        long shown = ofKey.stream()
                .filter(exchange -> exchange.version() == later)
                .mapToLong(Exchange::done)
                .min()
                .orElse(Long.MAX_VALUE);
        return ofKey.stream()
                .filter(exchange -> exchange.sent() > shown && exchange.status() / 100 == 2)
                .anyMatch(exchange -> exchange.version() == earlier || exchange.condition() == earlier);
    }

    private boolean outdated(Exchange exchange) {
        return exchange.status() == 412
                && exchange.condition() >= PackedVersions.FIRST
                && PackedVersions.epoch(exchange.condition()) < epoch
                && exchange.done() - since >= 0;
    }

    private static List<Exchange> withFirstTags(List<Retagging> retaggings, List<Exchange> ofKey) {
        Map<Long, Long> firstTags = firstTags(ofKey);
        firstTags.entrySet().removeIf(tags -> wentBack(ofKey, tags.getKey(), tags.getValue()));
        LongUnaryOperator first = version -> version >= PackedVersions.FIRST
                        && retaggings.stream().anyMatch(retagging -> retagging.epoch == PackedVersions.epoch(version))
                ? firstTags.getOrDefault(version, version)
                : version;
        return ofKey.stream().map(exchange -> exchange.withVersions(first)).toList();
    }
}
