package dev.switchback.lab.check;

import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Versions;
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

    /** The history as it would be had the records kept their tags. It excuses no change of content or of a counter. */
    public static List<Exchange> takeOut(List<Retagging> retaggings, List<Exchange> exchanges) {
        if (retaggings.isEmpty()) {
            return exchanges;
        }
        return exchanges.stream()
                .filter(exchange -> retaggings.stream().noneMatch(retagging -> retagging.outdated(exchange)))
                .collect(Collectors.groupingBy(Exchange::key))
                .values()
                .stream()
                .flatMap(ofKey -> withFirstTags(retaggings, ofKey).stream())
                .toList();
    }

    private boolean outdated(Exchange exchange) {
        return exchange.status() == 412
                && exchange.condition() >= Versions.FIRST
                && Versions.epoch(exchange.condition()) < epoch
                && exchange.done() - since >= 0;
    }

    private static List<Exchange> withFirstTags(List<Retagging> retaggings, List<Exchange> ofKey) {
        Map<Long, Long> firstByCounter = new HashMap<>();
        ofKey.stream()
                .flatMapToLong(exchange -> LongStream.of(exchange.version(), exchange.condition()))
                .filter(version -> version >= Versions.FIRST)
                .forEach(version -> firstByCounter.merge(Versions.counter(version), version, Math::min));
        LongUnaryOperator first = version -> version >= Versions.FIRST
                        && retaggings.stream().anyMatch(retagging -> retagging.epoch == Versions.epoch(version))
                ? firstByCounter.getOrDefault(Versions.counter(version), version)
                : version;
        return ofKey.stream().map(exchange -> exchange.withVersions(first)).toList();
    }
}
